package attendance

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

func TestDatesKeepTheirDistancesThroughStepsBack(t *testing.T) {
	const start, periodDuration = 1_800_000_000, 100 * time.Second
	// Each case has the errors of the wall clock in consecutive periods of a running class.
	for _, errorSeconds := range [][]int64{
		{0, -600}, {0, -600, -300}, {0, -600, -1200}, {0, -600, -300, -900, 0}, {0, -600, 0, -600},
		{0, 600, 0}, {600, 0}, {0, 600, 1200, 300, 0}, {0, 600, -600, 0},
	} {
		var periods []DatedPeriod
		for index, offset := range errorSeconds {
			from := timeline.ClassOrigin.Add(time.Duration(index) * periodDuration)
			periods = append(periods, DatedPeriod{Start: from + 1, End: from.Add(periodDuration), OriginUnixSeconds: start + offset})
		}
		for _, period := range periods {
			if corrected := CorrectTime(period.End, periods, start); corrected != period.End {
				t.Errorf("with the errors %v, the time %d moves by %v, expected 0", errorSeconds, period.End, corrected.Sub(period.End))
			}
		}
	}
}
