package directory

import (
	"slices"
	"testing"
)

func TestStepsOfAMajoritysClocksExpireNoClassEarly(t *testing.T) {
	const hour, day, retention = 3600, 24 * 3600, 10 * 24 * 3600
	// Each case has the errors of the agreed time in consecutive periods of two days. A class ends in the middle of each.
	for name, clockErrors := range map[string][]int64{
		"right":                  {0, 0},
		"slow for years":         {0, -1000 * day, 0},
		"slow for hours":         {0, -13 * hour, -13 * hour, 0},
		"corrected in two steps": {0, -100 * day, -40 * day, 0},
		"slow twice":             {0, -100 * day, 0, -30 * day, 0},
		"fast, then slow":        {0, 5 * day, 0, -30 * day, 0},
	} {
		d := newFencedDirectory(t)
		start, endTimes := int64(1_800_000_000), map[string]int64{}
		for elapsed := int64(0); elapsed < 40*day; elapsed += clockSampleSeconds / 2 {
			period, now := int(elapsed/(2*day)), start+elapsed
			clockError := clockErrors[min(period, len(clockErrors)-1)]
			d.conditions.UnixSeconds = uint32(now + clockError)
			if period < len(clockErrors) && elapsed%(2*day) == day {
				created := d.applyCopy(Command{Operation: OperationCreate, Token: uint64(now), Name: string(rune('a' + period))}).Records[0]
				d.applyCopy(Command{Operation: OperationEnd, Route: created.Route})
				// An end by a fast majority is kept longer by its error.
				endTimes[created.Name] = now + max(clockError, 0)
			}
			// The gateway's clock is right, and the earlier expiry applies.
			query := EndedQuery{ExpiryUnixSeconds: uint32(now + min(clockError, 0) - retention)}
			expired := d.applyCopy(Command{Operation: OperationListEnded, Ended: query}).Records
			for className, end := range endTimes {
				isExpired := slices.ContainsFunc(expired, func(record ClassRecord) bool { return record.Name == className })
				if age := now - end; isExpired && age <= retention || !isExpired && age > retention+hour && clockError == 0 {
					t.Fatalf("%s: class %s has isExpired %t at %d s after its retention", name, className, isExpired, age-retention)
				}
			}
		}
	}
}
