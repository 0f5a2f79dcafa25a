package directory

import (
	"cmp"
	"testing"

	"zuhra.academy/classroom/internal/floor/replicated"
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

func TestRollbackMarksOnlyTheLessonsThatItCanHaveInterrupted(t *testing.T) {
	const hour, createdAt = 3600, 1_000_000
	const start, dueAt = createdAt + 720*hour, createdAt + 719*hour
	for name, test := range map[string]struct{ rolledBackAt, placedAt, expectedOrigin uint32 }{
		"weeks before the lesson":       {createdAt + hour, dueAt + 1, dueAt + 1},
		"just before it is due":         {dueAt - 60, dueAt + 1, dueAt + 1},
		"days before an early join":     {createdAt + hour, createdAt + 72*hour, createdAt + 72*hour},
		"a minute before an early join": {createdAt + hour, createdAt + hour + 60, createdAt},
		"during the lesson":             {start + 600, start + 601, dueAt},
	} {
		d, route := newFencedDirectory(t), link.ClassRoute{ID: 7, StartUnixSeconds: createdAt}
		d.conditions.UnixSeconds = createdAt
		d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: route, Schedule: Schedule{StartUnixSeconds: start}})
		d.conditions.UnixSeconds, d.conditions.LogEpoch = test.rolledBackAt, 1
		d.applyCommand(Command{Operation: OperationList})
		d.conditions.UnixSeconds, route.StartUnixSeconds, route.Cores = test.placedAt, test.placedAt, link.Cores{11}
		record := d.applyCommand(Command{Operation: OperationPlace, Route: route})[0]
		origin := record.Route.StartUnixSeconds
		if origin != test.expectedOrigin || cmp.Or(record.CreatedUnixSeconds, origin) != createdAt {
			t.Errorf("rollback %s: the record is %+v, expected the origin %d", name, record, test.expectedOrigin)
		}
	}
}
