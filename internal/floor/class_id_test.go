package floor

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// testDirectory applies commands with conditions.
type testDirectory struct {
	*Directory
	t          *testing.T
	conditions Conditions
	lastIndex  uint64
}

func (d *testDirectory) applyCommand(command DirectoryCommand) []ClassRecord {
	d.t.Helper()
	var output directoryOutput
	d.lastIndex++
	command.Token = d.lastIndex
	if err := d.Apply(d.lastIndex, link.Address{Node: 1}, AppendConditions(EncodeBody(&command), d.conditions), &output); err != nil {
		d.t.Fatal(err)
	}
	return output.result.Records
}

func (d *testDirectory) createClassWithID(proposed class.ID) class.ID {
	command := DirectoryCommand{Operation: DirectoryCreate, Name: fmt.Sprint("class", d.lastIndex), Route: link.ClassRoute{ID: proposed}}
	return d.applyCommand(command)[0].Route.ID
}

func TestDirectoryUsesProposedIDsAndListsByCreation(t *testing.T) {
	d := testDirectory{Directory: NewDirectory(), t: t}
	ids := []class.ID{d.createClassWithID(77)}
	d.conditions.RuleVersion = CurrentRules
	for _, proposed := range []class.ID{9000, 5000, 5000, 7000} {
		ids = append(ids, d.createClassWithID(proposed))
	}
	if expected := []class.ID{1, 9000, 5000, 5001, 7000}; !slices.Equal(ids, expected) {
		t.Fatalf("IDs = %v, expected %v", ids, expected)
	}
	for _, id := range ids {
		d.applyCommand(DirectoryCommand{Operation: DirectoryEnd, Route: link.ClassRoute{ID: id}})
	}
	var listed []class.ID
	for _, record := range d.applyCommand(DirectoryCommand{Operation: DirectoryListEnded, Ended: EndedQuery{Before: 5001}}) {
		listed = append(listed, record.Route.ID)
	}
	if expected := []class.ID{5000, 9000, 1}; !slices.Equal(listed, expected) {
		t.Errorf("the classes before 5001 are %v, expected %v", listed, expected)
	}
}

func TestDirectoryOutranksLostCoreChangesAfterARollback(t *testing.T) {
	d := testDirectory{Directory: NewDirectory(), t: t, conditions: Conditions{RuleVersion: CurrentRules, UnixSeconds: 5000}}
	d.createClassWithID(7)
	d.conditions.LogEpoch = 12
	d.applyCommand(DirectoryCommand{Operation: DirectorySetLogEpoch, Route: link.ClassRoute{LogEpoch: 34}})
	d.applyCommand(DirectoryCommand{Operation: DirectorySetLogEpoch, Route: link.ClassRoute{Shard: 1, LogEpoch: 56}})
	d.conditions.UnixSeconds++
	if record := d.applyCommand(DirectoryCommand{Operation: DirectoryList})[0]; record.Generation != 5000 || record.Route.LogEpoch != 34 {
		t.Errorf("record = %+v, expected generation 5000 and log epoch 34", record)
	}
}

func TestShardIgnoresABatchOfAnotherLogEpoch(t *testing.T) {
	for epoch, expectedPartCount := range map[link.LogEpoch]int{0: 0, 12: 1, 13: 0} {
		shard, batch := NewShard(), Batch{Claims: []EpochClaim{{Class: 7, Holder: 1, Time: 1}}, LogEpoch: epoch}
		entry := AppendConditions(EncodeBody(&batch), Conditions{RuleVersion: CurrentRules, LogEpoch: 12})
		err := shard.Apply(2, link.Address{Node: 1}, entry, &recordedOutput{})
		if err != nil || len(shard.ListParts(0)) != expectedPartCount {
			t.Errorf("a batch of epoch %d has changed the parts %v: %v", epoch, shard.ListParts(0), err)
		}
	}
}
