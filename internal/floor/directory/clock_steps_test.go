package directory

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/knownbug"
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

// clockPeriod is a time in which every clock of the cluster has the same error.
type clockPeriod struct {
	durationSeconds, errorSeconds int64
	isOutage                      bool
}

// measureRetention ends a class after before, and returns its true age when it expires. The last of after continues until then.
func measureRetention(t *testing.T, retentionSeconds int64, before, after []clockPeriod) (ageSeconds int64) {
	d, now := newFencedDirectory(t), int64(1_800_000_000)
	runPeriod := func(period clockPeriod) (isExpired bool) {
		for end := now + period.durationSeconds; now < end && !isExpired; now += clockSampleSeconds / 2 {
			if !period.isOutage {
				d.conditions.UnixSeconds = uint32(now + period.errorSeconds)
				query := EndedQuery{ExpiryUnixSeconds: d.conditions.UnixSeconds - uint32(retentionSeconds)}
				isExpired = len(d.applyCopy(Command{Operation: OperationListEnded, Ended: query}).Records) > 0
			}
		}
		return isExpired
	}
	for _, period := range before {
		runPeriod(period)
	}
	created := d.applyCopy(Command{Operation: OperationCreate, Token: 1, Name: "a"}).Records[0]
	d.applyCopy(Command{Operation: OperationEnd, Route: created.Route})
	endedAt, last := now, clockPeriod{durationSeconds: 2 * retentionSeconds, errorSeconds: after[len(after)-1].errorSeconds}
	if !slices.ContainsFunc(append(after, last), runPeriod) {
		t.Fatalf("the class has not expired %d s after its end", now-endedAt)
	}
	return now - endedAt
}

func TestNoErrorOfAllClocksExpiresAClassEarly(t *testing.T) {
	const hour, day, retention, tolerance = 3600, 24 * 3600, 24 * 3600, 4 * clockSampleSeconds
	right, outage := clockPeriod{durationSeconds: hour}, clockPeriod{durationSeconds: 6 * hour, isOutage: true}
	withError := func(errorSeconds int64) clockPeriod {
		return clockPeriod{durationSeconds: hour, errorSeconds: errorSeconds}
	}
	for name, test := range map[string]struct{ before, after []clockPeriod }{
		"right":                       {[]clockPeriod{right}, []clockPeriod{right}},
		"slow from the first entry":   {[]clockPeriod{withError(-3 * day)}, []clockPeriod{right}},
		"slow by less than an outage": {[]clockPeriod{right, outage, withError(-5 * hour)}, []clockPeriod{right}},
		"fast for an hour":            {[]clockPeriod{right}, []clockPeriod{right, withError(1000 * day), right}},
		"fast from then on":           {[]clockPeriod{right}, []clockPeriod{right, withError(3 * day)}},
		"fast by ten minutes":         {[]clockPeriod{right}, []clockPeriod{right, withError(600)}},
	} {
		if age := measureRetention(t, retention, test.before, test.after); age < retention || age > retention+tolerance {
			t.Errorf("%s: the class expires at an age of %d s, expected %d", name, age, retention)
		}
	}
}

func TestExpiryOfClocksThatHaveJustBeenCorrectedSelectsNoClass(t *testing.T) {
	const now, retention = 1_800_000_000, 24 * 3600
	d := newFencedDirectory(t)
	d.conditions.UnixSeconds = now
	created := d.applyCopy(Command{Operation: OperationCreate, Token: 1, Name: "a"}).Records[0]
	d.applyCopy(Command{Operation: OperationEnd, Route: created.Route})
	query := EndedQuery{ExpiryUnixSeconds: now + retention, RetentionSeconds: retention}
	if expired := d.applyCopy(Command{Operation: OperationListEnded, Ended: query}).Records; len(expired) > 0 {
		t.Errorf("expired = %+v, expected none", expired)
	}
}

func TestOutageCountsTowardARetention(t *testing.T) {
	const hour, retention = 3600, 24 * 3600
	right, outage := clockPeriod{durationSeconds: hour}, clockPeriod{durationSeconds: 6 * hour, isOutage: true}
	age := measureRetention(t, retention, []clockPeriod{right}, []clockPeriod{right, outage, right})
	if age > retention+outage.durationSeconds+4*clockSampleSeconds {
		t.Fatalf("the class expires %d s late, which exceeds the outage", age-retention)
	}
	var err error
	if age > retention+hour {
		err = fmt.Errorf("the class expires %d s late", age-retention)
	}
	knownbug.ExpectFailure(t, "K270", err)
}

func TestClassThatEndsWhileTheClocksAreAheadExpiresOnTime(t *testing.T) {
	const hour, retention = 3600, 24 * 3600
	right, fast := clockPeriod{durationSeconds: hour}, clockPeriod{durationSeconds: hour, errorSeconds: 6 * hour}
	age := measureRetention(t, retention, []clockPeriod{right, fast}, []clockPeriod{right})
	if age < retention || age > retention+fast.errorSeconds+4*clockSampleSeconds {
		t.Fatalf("the class expires at an age of %d s, expected the retention and at most the clocks' error", age)
	}
	var err error
	if age > retention+hour {
		err = fmt.Errorf("the class expires %d s late", age-retention)
	}
	knownbug.ExpectFailure(t, "K270", err)
}

func TestRepeatedCorrectionsOfSmallForwardStepsExpireNoClassEarly(t *testing.T) {
	const retention = 24 * 3600
	right := clockPeriod{durationSeconds: 600}
	var after []clockPeriod
	for index := range int64(120) {
		after = append(after, clockPeriod{durationSeconds: 240, errorSeconds: 50 * ((index + 1) % 6)})
	}
	if age := measureRetention(t, retention, []clockPeriod{right}, after); age < retention {
		t.Errorf("the class expires at an age of %d s, expected %d", age, retention)
	}
}
