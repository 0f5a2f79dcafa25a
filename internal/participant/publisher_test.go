package participant

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestLateAudioGetsTheSameTimeToBeForwarded(t *testing.T) {
	const expected = forwardingAllowance - wire.AudioFrameDuration
	now := timeline.Instant(0).Add(time.Minute)
	for _, lag := range []time.Duration{0, 30 * time.Millisecond, 350 * time.Millisecond} {
		b := publisher{newestAudioCapture: now.Add(-wire.AudioFrameDuration - lag)}
		if margin := b.newestAudioCapture.Sub(b.getForwardedCapture(now)); margin != expected {
			t.Errorf("with a lag of %v the last %v of audio count as not forwarded, expected %v", lag, margin, expected)
		}
	}
}
