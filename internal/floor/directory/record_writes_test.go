package directory

import (
	"testing"

	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/membership"
)

func newFencedDirectory(t *testing.T) *testDirectory {
	return &testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: replicated.CurrentRules, UnixSeconds: 1e9}}
}

// readFence returns command with a token and a fence that lasts 5 s.
func (d *testDirectory) readFence(command Command) Command {
	d.t.Helper()
	if !command.NeedsFence() {
		d.t.Fatalf("NeedsFence is false for %+v", command)
	}
	command.Fence = &fence.Fence{}
	command.Fence = d.applyCopy(command).Fence
	command.Token, command.Fence.LifetimeSeconds = command.Fence.Index, 5
	return command
}

// applyCopy applies command with its own token.
func (d *testDirectory) applyCopy(command Command) *Result {
	d.lastIndex++
	result, err := d.Apply(d.lastIndex, replicated.AppendConditions(replicated.Encode(&command), d.conditions))
	if err != nil {
		d.t.Fatal(err)
	}
	return result
}

func TestWriteToARecordExpiresBeforeTheGatewaysTimeout(t *testing.T) {
	d := newFencedDirectory(t)
	route := d.applyCopy(Command{Operation: OperationCreate, Name: "physics"}).Records[0].Route
	for _, command := range []Command{
		{Operation: OperationSetSchedule, Route: route, Schedule: Schedule{Title: "late"}},
		{Operation: OperationSetRecording, Route: route, Recording: RecordingSettings{Revision: 1}},
	} {
		command = d.readFence(command)
		d.conditions.UnixSeconds += command.Fence.LifetimeSeconds
		d.applyCopy(command)
	}
	if record := d.lookupClass("physics", 0)[0]; record.ScheduleRevision != 0 || record.Recording.Revision != 0 {
		t.Errorf("the record is %+v, expected no change", record)
	}
}

func TestLateCopyRevertsNoChangeOfTheMembership(t *testing.T) {
	newCommand := func(change membership.Change) Command {
		return Command{Operation: OperationMembership, Membership: &membership.Command{Changes: []membership.Change{change}}}
	}
	for _, kind := range []membership.ChangeKind{membership.ChangeEnrol, membership.ChangeRegister, membership.ChangeConfirm} {
		d, command := newFencedDirectory(t), newCommand(membership.Change{Kind: kind, Member: membership.Member{ID: 7}})
		first := d.readFence(command)
		for range 2 {
			if d.applyCopy(first).Membership == nil {
				t.Errorf("kind %d: a timely copy was not applied", kind)
			}
		}
		second := d.readFence(command)
		if d.applyCopy(second).Membership == nil || d.applyCopy(first).Membership != nil {
			t.Errorf("kind %d: expected the later change to be applied, and then no copy of the earlier one", kind)
		}
		d.conditions.UnixSeconds += second.Fence.LifetimeSeconds
		if d.applyCopy(second).Membership != nil {
			t.Errorf("kind %d: an expired copy was applied", kind)
		}
	}
}
