package class

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

func TestHoldProlongsOnlyTheRemovalsThatItsStepsHaveShortened(t *testing.T) {
	getTime := func(seconds int) timeline.ClassTime {
		return timeline.ClassOrigin.Add(time.Duration(seconds) * time.Second)
	}
	inactive, first := NewRemovalHold(getTime(0), getTime(10)), NewRemovalHold(getTime(100), getTime(1000))
	second := NewRemovalHold(getTime(1030), getTime(2000))
	for name, test := range map[string]struct {
		hold         RemovalHold
		sinceSeconds int
		expected     bool
	}{
		"in force at the step":          {first, 50, true},
		"stamped by a later clock":      {first, 101, true},
		"over before the step":          {first, 40, false},
		"stamped in the supposed step":  {first, 500, false},
		"in force at an earlier hold":   {first.Merge(inactive), 5, false},
		"in force at the first of two":  {first.Merge(second), 50, true},
		"in force at the second of two": {second.Merge(first), 1020, true},
	} {
		exclusion, end := Exclusion{Since: getTime(test.sinceSeconds)}, test.hold.To.Add(RemovalDuration)
		if isExcluded := test.hold.IsExcluded(exclusion, end-1); isExcluded != test.expected || test.hold.IsExcluded(exclusion, end) {
			t.Errorf("%s: isExcluded = %t at the end of the hold, expected %t, and false after it", name, isExcluded, test.expected)
		}
	}
}
