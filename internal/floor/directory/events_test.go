package directory

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func newDirectoryWithClass(t *testing.T) (*testDirectory, link.ClassRoute) {
	d := &testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: replicated.RulesOfFormat8, UnixSeconds: 1e9}}
	return d, link.ClassRoute{ID: d.createClassWithID(0)}
}

func TestEachMilestoneHasOneEventAcrossSnapshotsAndRestores(t *testing.T) {
	d, route := newDirectoryWithClass(t)
	d.applyCommand(Command{Operation: OperationEnd, Route: route})
	for _, added := range []Milestones{MilestoneEnded, MilestoneStarted, MilestoneEnded | MilestoneRecordingReady} {
		d.applyCommand(Command{Operation: OperationAddMilestones, Route: route, Milestones: added})
	}
	d.Directory, d.conditions.LogEpoch = restoreSnapshot(t, d.Directory), 1
	if unsettled := d.applyCommand(Command{Operation: OperationListUnsettled}); len(unsettled) != 1 {
		t.Errorf("%d classes are unsettled, expected 1", len(unsettled))
	}
	d.applyCommand(Command{Operation: OperationAddMilestones, Route: route, Milestones: MilestoneAttendanceFinal | MilestoneSettled})
	expected := []Event{
		{ID: 1, Milestone: MilestoneEnded}, {ID: 2, Milestone: MilestoneRecordingReady},
		{ID: 1<<32 + 1, Milestone: MilestoneAttendanceFinal},
	}
	if !slices.EqualFunc(d.events.Events, expected, func(a, b Event) bool { return a.ID == b.ID && a.Milestone == b.Milestone }) ||
		len(d.applyCommand(Command{Operation: OperationListUnsettled})) != 0 {
		t.Errorf("the log is %+v, expected the events %+v and no unsettled class", d.events, expected)
	}
	// The restore has lost the event 7, which the caller has seen.
	for after, expectedCount := range map[EventID]int{0: 3, 1: 2, 7: 1, 1<<32 + 1: 0} {
		if count := len(d.applyCommand(Command{Operation: OperationListEvents, AfterEvent: after})); count != expectedCount {
			t.Errorf("%d events follow %d, expected %d", count, after, expectedCount)
		}
	}
}

func TestOneGatewayDeliversUntilItsLeaseExpires(t *testing.T) {
	d, route := newDirectoryWithClass(t)
	d.applyCommand(Command{Operation: OperationAddMilestones, Route: route, Milestones: MilestoneStarted})
	d.conditions.UnixSeconds += backlogSeconds + 1
	d.applyCommand(Command{Operation: OperationAddMilestones, Route: route, Milestones: MilestoneEnded | MilestoneAttendanceFinal})
	for index, step := range []struct {
		elapsedSeconds          uint32
		gateway                 link.NodeID
		deliveredID, expectedID EventID
		getsEvent               bool
	}{{0, 1, 0, 1, true}, {4, 2, 0, 1, false}, {0, 1, 2, 2, true}, {4, 2, 0, 2, false}, {1, 2, 0, 2, true}, {0, 1, 2, 2, false}} {
		d.conditions.UnixSeconds += step.elapsedSeconds
		records := d.applyCommand(Command{Operation: OperationClaimDelivery, Gateway: step.gateway, AfterEvent: step.deliveredID})
		if (len(records) == 1) != step.getsEvent || d.events.DeliveredID != step.expectedID {
			t.Errorf("step %d gives %d events and the cursor %d, expected %+v", index, len(records), d.events.DeliveredID, step)
		}
		d.Directory = restoreSnapshot(t, d.Directory)
	}
}

func TestLateCopyRevertsNoSchedule(t *testing.T) {
	d, route := newDirectoryWithClass(t)
	first := Command{Operation: OperationSetSchedule, Route: route, Schedule: Schedule{Title: "first"}}
	d.applyCommand(first)
	d.applyCommand(Command{Operation: OperationSetSchedule, Route: route, Schedule: Schedule{Title: "second"}, ScheduleRevision: 1})
	if title := d.applyCommand(first)[0].Schedule.Title; title != "second" {
		t.Errorf("the title is %q, expected second", title)
	}
}
