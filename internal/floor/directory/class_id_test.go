package directory

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// testDirectory applies commands with conditions.
type testDirectory struct {
	*Directory
	t          *testing.T
	conditions replicated.Conditions
	lastIndex  uint64
}

func (d *testDirectory) applyCommand(command Command) []ClassRecord {
	d.t.Helper()
	d.lastIndex++
	command.Token = d.lastIndex
	result, err := d.Apply(d.lastIndex, replicated.AppendConditions(replicated.Encode(&command), d.conditions))
	if err != nil {
		d.t.Fatal(err)
	}
	return result.Records
}

// restoreSnapshot returns the directory that the snapshot of d restores.
func restoreSnapshot(t *testing.T, d *Directory) *Directory {
	t.Helper()
	restored, err := Restore(d.GetChangedIndex(), d.EncodeSnapshot())
	if err != nil {
		t.Fatal(err)
	}
	return restored
}

func (d *testDirectory) createClassWithID(proposed class.ID) class.ID {
	command := Command{Operation: OperationCreate, Name: fmt.Sprint("class", d.lastIndex), Route: link.ClassRoute{ID: proposed}}
	return d.applyCommand(command)[0].Route.ID
}

func TestDirectoryUsesProposedIDsAndListsByCreation(t *testing.T) {
	d := testDirectory{Directory: New(), t: t}
	ids := []class.ID{d.createClassWithID(77)}
	d.conditions.RuleVersion = replicated.CurrentRules
	for _, proposed := range []class.ID{9000, 5000, 5000, 7000} {
		ids = append(ids, d.createClassWithID(proposed))
	}
	if expected := []class.ID{1, 9000, 5000, 5001, 7000}; !slices.Equal(ids, expected) {
		t.Fatalf("IDs = %v, expected %v", ids, expected)
	}
	for _, id := range ids {
		d.applyCommand(Command{Operation: OperationEnd, Route: link.ClassRoute{ID: id}})
	}
	var listed []class.ID
	for _, record := range d.applyCommand(Command{Operation: OperationListEnded, Ended: EndedQuery{Before: 5001}}) {
		listed = append(listed, record.Route.ID)
	}
	if expected := []class.ID{5000, 9000, 1}; !slices.Equal(listed, expected) {
		t.Errorf("the classes before 5001 are %v, expected %v", listed, expected)
	}
}

func TestDirectoryOutranksLostCoreChangesAfterARollback(t *testing.T) {
	d := testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: replicated.CurrentRules, UnixSeconds: 5000}}
	d.createClassWithID(7)
	d.conditions.LogEpoch = 12
	d.applyCommand(Command{Operation: OperationSetLogEpoch, Route: link.ClassRoute{LogEpoch: 34}})
	d.applyCommand(Command{Operation: OperationSetLogEpoch, Route: link.ClassRoute{Shard: 1, LogEpoch: 56}})
	d.conditions.UnixSeconds++
	if record := d.applyCommand(Command{Operation: OperationList})[0]; record.Generation != 5000 || record.Route.LogEpoch != 34 {
		t.Errorf("record = %+v, expected generation 5000 and log epoch 34", record)
	}
}
