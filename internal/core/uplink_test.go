package core

import (
	"testing"
	"time"
)

func TestUplinkMeterCountsOnlyFirstCopies(t *testing.T) {
	var meter uplinkMeter
	meter.addFrame(1e6, 20e6, 50*time.Millisecond)
	meter.addFrame(1e6, 20e6, 400*time.Millisecond)
	if age := meter.getPeakAge(1e6); age != 50*time.Millisecond {
		t.Errorf("peak age after a repeat = %v, expected 50ms", age)
	}
	meter.addFrame(2e6, 21e6, 200*time.Millisecond)
	if age, faded := meter.getPeakAge(2e6), meter.getPeakAge(200e6); age != 200*time.Millisecond || faded != 0 {
		t.Errorf("peak age = %v and later %v, expected 200ms and 0s", age, faded)
	}
}
