package directory

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestPlacedClassIsDormantUnlessItIsDueOrATeacherCanStartIt(t *testing.T) {
	const day = 24 * time.Hour
	d := newFencedDirectory(t)
	schedule := Schedule{StartUnixSeconds: int64(d.conditions.UnixSeconds) + int64(2*day/time.Second)}
	creation := Command{Operation: OperationCreate, Name: "physics", Schedule: schedule, Route: link.ClassRoute{Cores: link.Cores{1}}}
	route := d.applyCopy(creation).Records[0].Route
	postponed := Schedule{StartUnixSeconds: schedule.StartUnixSeconds + int64(2*day/time.Second)}
	for index, step := range []struct {
		delay     time.Duration
		command   Command
		isDormant bool
	}{
		{isDormant: true},
		{command: Command{Operation: OperationWake}},
		{delay: WakeDuration - time.Second},
		{delay: time.Second, isDormant: true},
		{delay: 2*day - WakeDuration - PlacementLeadTime},
		{command: Command{Operation: OperationSetSchedule, Schedule: postponed}},
		{delay: WakeDuration, isDormant: true},
		{command: Command{Operation: OperationAddMilestones, Milestones: MilestoneStarted}},
	} {
		d.conditions.UnixSeconds += uint32(step.delay / time.Second)
		step.command.Route = route
		if step.command.Operation != 0 {
			d.applyCopy(step.command)
		}
		if record := d.applyCopy(Command{Operation: OperationList}).Records[0]; record.IsDormant != step.isDormant {
			t.Errorf("step %d: IsDormant is %v, expected %v", index, record.IsDormant, step.isDormant)
		}
	}
}

func TestPostponementWakesAClassThatHasBecomeDueSinceTheLastList(t *testing.T) {
	const daySeconds = 24 * 60 * 60
	d := newFencedDirectory(t)
	schedule := Schedule{StartUnixSeconds: int64(d.conditions.UnixSeconds) + daySeconds}
	creation := Command{Operation: OperationCreate, Name: "physics", Schedule: schedule, Route: link.ClassRoute{Cores: link.Cores{1}}}
	route := d.applyCopy(creation).Records[0].Route
	d.applyCopy(Command{Operation: OperationList})
	d.conditions.UnixSeconds += daySeconds
	schedule.StartUnixSeconds += daySeconds
	d.applyCopy(Command{Operation: OperationSetSchedule, Route: route, Schedule: schedule})
	if d.applyCopy(Command{Operation: OperationList}).Records[0].IsDormant {
		t.Error("the class is dormant, although a teacher can have joined it while it was due")
	}
}
