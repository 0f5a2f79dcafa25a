package directory

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func TestInterruptedClassGetsOneSuccessorInEachLogEpoch(t *testing.T) {
	d := testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: replicated.CurrentRules, UnixSeconds: 5000}}
	schedule := Schedule{StartUnixSeconds: 90_000, ExternalID: "row-7"}
	route := link.ClassRoute{ID: 7, StartUnixSeconds: 5000}
	d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: route, Schedule: schedule})
	succeed := func(id, successorID class.ID, epoch link.LogEpoch) ClassRecord {
		d.applyCommand(Command{Operation: OperationSucceed, Route: link.ClassRoute{ID: id, LogEpoch: epoch}, SuccessorID: successorID})
		running := d.applyCommand(Command{Operation: OperationList})
		if len(running) != 1 {
			t.Fatalf("the running classes are %+v, expected one", running)
		}
		return running[0]
	}
	if record := succeed(7, 20, 0); record.Route.ID != 7 {
		t.Errorf("in its own log epoch the class becomes %+v", record)
	}
	d.conditions.UnixSeconds += 100
	succeed(7, 20, 4)
	// A second gateway proposes another ID.
	first := succeed(7, 21, 4)
	if first.Route != (link.ClassRoute{ID: 20, LogEpoch: 4, StartUnixSeconds: 5000}) || first.Schedule != schedule {
		t.Errorf("the successor is %+v, expected ID 20 in log epoch 4 with the earlier origin and schedule", first)
	}
	if d.applyCommand(Command{Operation: OperationPlace, Route: link.ClassRoute{ID: 20, Cores: link.Cores{1}}})[0].IsPlaced() {
		t.Error("the successor has got cores before its content")
	}
	// The first successor has not inherited everything, so the second reads the original class.
	if second := succeed(20, 30, 8); second.Succession != (Succession{PredecessorID: 20, OriginID: 7, SourceID: 7}) {
		t.Errorf("the second successor has %+v", second.Succession)
	}
	d.applyCommand(Command{Operation: OperationOpenSuccessor, Route: link.ClassRoute{ID: 30}})
	if third := succeed(30, 40, 12); third.Succession != (Succession{PredecessorID: 30, OriginID: 7, SourceID: 30}) {
		t.Errorf("the third successor has %+v", third.Succession)
	}
	for id, milestones := range map[class.ID]Milestones{7: MilestoneEnded, 30: MilestoneStarted | MilestoneEnded} {
		d.applyCommand(Command{Operation: OperationAddMilestones, Route: link.ClassRoute{ID: id}, Milestones: milestones})
	}
	if listed := d.applyCommand(Command{Operation: OperationListEvents}); len(listed) != 2 || listed[0].Route.ID != 30 {
		t.Errorf("the events are of %+v, expected the start and the end of the only predecessor that has started", listed)
	}
}
