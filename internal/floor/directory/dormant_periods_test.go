package directory

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// No OperationList follows the step, as during an outage.
func TestDormantPeriodsExcludeEveryTimeAtWhichATeacherCanHaveHadATicket(t *testing.T) {
	const day, dueLead = 24 * time.Hour, PlacementLeadTime + maxClockDifference
	start := Command{Operation: OperationAddMilestones, Milestones: MilestoneStarted}
	for name, test := range map[string]struct {
		// The step follows the placement by delay. newStart counts from the placement too.
		delay, newStart time.Duration
		command         Command
		isRollback      bool
		expected        time.Duration
	}{
		"untouched":           {expected: 4*day - dueLead},
		"teacher's visit":     {delay: day, command: Command{Operation: OperationWake}, expected: 4*day - dueLead - WakeDuration},
		"early start":         {delay: day, command: start, expected: day},
		"moved into the past": {delay: 2 * day, newStart: day, expected: 2 * day},
		"postponed in time":   {delay: day, newStart: 6 * day, expected: 6*day - dueLead},
		"postponed when due":  {delay: 4 * day, newStart: 6 * day, expected: 6*day - 2*dueLead - WakeDuration},
		"restored":            {delay: 2 * day, isRollback: true, expected: 2*day - dueLead - WakeDuration},
	} {
		d := newFencedDirectory(t)
		placedAt := time.Unix(int64(d.conditions.UnixSeconds), 0)
		creation := Command{Operation: OperationCreate, Name: "physics", Schedule: Schedule{StartUnixSeconds: placedAt.Add(4 * day).Unix()}}
		route := d.applyCopy(creation).Records[0].Route
		route.Cores = link.Cores{1}
		d.applyCopy(Command{Operation: OperationPlace, Route: route})
		d.applyCopy(Command{Operation: OperationList})
		d.conditions.UnixSeconds += uint32(test.delay / time.Second)
		if test.isRollback {
			d.conditions.LogEpoch++
			d.applyCopy(NewMergeCompletion(d.conditions.LogEpoch))
		}
		if test.newStart != 0 {
			test.command.Operation, test.command.Schedule.StartUnixSeconds = OperationSetSchedule, placedAt.Add(test.newStart).Unix()
		}
		test.command.Route = route
		if test.command.Operation != 0 {
			d.applyCopy(test.command)
		}
		record := d.applyCopy(Command{Operation: OperationLookup, Name: "physics"}).Records[0]
		if duration := record.GetDormantDuration(placedAt, placedAt.Add(10*day)); duration != test.expected {
			t.Errorf("%s: the periods %v last %s, expected %s", name, record.DormantPeriods, duration, test.expected)
		}
	}
}

func TestOutageOfTheUpgradeFromFormat8IsDormantForAFutureLesson(t *testing.T) {
	const outageDuration = time.Minute
	d := newFencedDirectory(t)
	d.conditions.RuleVersion = replicated.RulesOfFormat8
	stoppedAt := time.Unix(int64(d.conditions.UnixSeconds), 0)
	schedule := Schedule{StartUnixSeconds: stoppedAt.Add(48 * time.Hour).Unix()}
	route := d.applyCopy(Command{Operation: OperationCreate, Name: "physics", Schedule: schedule}).Records[0].Route
	route.Cores = link.Cores{1}
	d.applyCopy(Command{Operation: OperationPlace, Route: route})
	d.conditions.RuleVersion = replicated.CurrentRules
	d.conditions.UnixSeconds += uint32(outageDuration / time.Second)
	record := d.applyCopy(Command{Operation: OperationList}).Records[0]
	if !record.IsDormant {
		t.Fatal("the class is not dormant after the upgrade")
	}
	var err error
	if duration := record.GetDormantDuration(stoppedAt, stoppedAt.Add(outageDuration)); duration != outageDuration {
		err = fmt.Errorf("%s of the outage are dormant, expected %s", duration, outageDuration)
	}
	knownbug.ExpectFailure(t, "K224", err)
}
