package directory

import (
	"cmp"
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

func TestOnlyTheFirstPlacementOfARunningClassTakesEffect(t *testing.T) {
	const createdAt, placedAt = 1000, 5000
	cores := link.Cores{11, 12}
	for name, test := range map[string]struct {
		operation Operation
		logEpoch  link.LogEpoch
		expected  link.ClassRoute
	}{
		"running":     {OperationList, 0, link.ClassRoute{ID: 7, Shard: 1, Cores: cores, StartUnixSeconds: placedAt}},
		"ended":       {OperationEnd, 0, link.ClassRoute{ID: 7, Shard: 1, StartUnixSeconds: createdAt}},
		"rolled back": {OperationList, 3, link.ClassRoute{ID: 7, Shard: 1, Cores: cores, StartUnixSeconds: createdAt}},
	} {
		d := testDirectory{Directory: New(), t: t}
		d.conditions = replicated.Conditions{RuleVersion: replicated.CurrentRules, UnixSeconds: createdAt}
		route := link.ClassRoute{ID: 7, Shard: 1, StartUnixSeconds: createdAt}
		d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: route, Schedule: Schedule{StartUnixSeconds: 9000},
			TeacherRegion: "south"})
		d.conditions.UnixSeconds, d.conditions.LogEpoch = placedAt, test.logEpoch
		d.applyCommand(Command{Operation: test.operation, Route: route})
		for offset, proposed := range []link.Cores{cores, {13}} {
			route = link.ClassRoute{ID: 7, Cores: proposed, StartUnixSeconds: placedAt + uint32(offset)}
			d.applyCommand(Command{Operation: OperationPlace, Route: route})
		}
		record := restoreSnapshot(t, d.Directory).lookupClass("physics", 0)[0]
		if record.Route != test.expected || record.TeacherRegion != "south" ||
			cmp.Or(record.CreatedUnixSeconds, record.Route.StartUnixSeconds) != createdAt {
			t.Errorf("%s: the record is %+v, expected the route %+v, the region south and the creation at %d", name, record,
				test.expected, createdAt)
		}
	}
}

// A class is created at createdAt for scheduledAt, and gets its cores at dueAt.
const (
	hour, createdAt    = 3600, 1_000_000
	scheduledAt, dueAt = createdAt + 720*hour, createdAt + 719*hour
)

func placeAfterRollback(t *testing.T, rolledBackAt, placedAt uint32) ClassRecord {
	d, route := newFencedDirectory(t), link.ClassRoute{ID: 7, StartUnixSeconds: createdAt}
	d.conditions.UnixSeconds = createdAt
	d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: route, Schedule: Schedule{StartUnixSeconds: scheduledAt}})
	d.conditions.UnixSeconds, d.conditions.LogEpoch = rolledBackAt, 1
	d.applyCommand(Command{Operation: OperationList})
	d.conditions.UnixSeconds, route.StartUnixSeconds, route.Cores = placedAt, placedAt, link.Cores{11}
	return d.applyCommand(Command{Operation: OperationPlace, Route: route})[0]
}

// The rollback drops the placement of a lesson that was held a month early. The attendance has a gap only after the class's origin.
func TestRollbackMarksALostLessonThatWasHeldEarly(t *testing.T) {
	const heldAt = createdAt + hour
	var err error
	if origin := placeAfterRollback(t, heldAt+hour, dueAt+1).Route.StartUnixSeconds; origin > heldAt {
		err = fmt.Errorf("the origin %d follows the lost lesson at %d", origin, heldAt)
	}
	knownbug.ExpectFailure(t, "K210", err)
}

func TestRollbackMarksOnlyTheLessonsThatItCanHaveInterrupted(t *testing.T) {
	for name, test := range map[string]struct{ rolledBackAt, placedAt, expectedOrigin uint32 }{
		"weeks before the lesson":       {createdAt + hour, dueAt + 1, dueAt + 1},
		"just before it is due":         {dueAt - 60, dueAt + 1, dueAt + 1},
		"days before an early join":     {createdAt + hour, createdAt + 72*hour, createdAt + 72*hour},
		"a minute before an early join": {createdAt + hour, createdAt + hour + 60, createdAt},
		"during the lesson":             {scheduledAt + 600, scheduledAt + 601, dueAt},
	} {
		record := placeAfterRollback(t, test.rolledBackAt, test.placedAt)
		origin := record.Route.StartUnixSeconds
		if origin != test.expectedOrigin || cmp.Or(record.CreatedUnixSeconds, origin) != createdAt {
			t.Errorf("rollback %s: the record is %+v, expected the origin %d", name, record, test.expectedOrigin)
		}
	}
}
