package directory

import (
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

func TestRecordingSettingsChangeOnlyFromThePreviousRevision(t *testing.T) {
	d := testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: replicated.CurrentRules}}
	route := link.ClassRoute{ID: 9000}
	d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: route})
	expected := RecordingSettings{Revision: 1, IsUnpublished: true, ErasedUsers: []class.UserID{"student"}}
	for _, settings := range []RecordingSettings{expected, {Revision: 1}, {Revision: 3}} {
		d.applyCommand(Command{Operation: OperationSetRecording, Route: route, Recording: settings})
	}
	d.Directory = restoreSnapshot(t, d.Directory)
	if stored := d.lookupClass("physics", 0)[0].Recording; !reflect.DeepEqual(stored, expected) {
		t.Errorf("settings = %+v, expected %+v", stored, expected)
	}
}

func TestOnlyAnAdoptedClassAdoptsARecordingAndOnlyOnce(t *testing.T) {
	d := testDirectory{Directory: New(), t: t, conditions: replicated.Conditions{RuleVersion: replicated.CurrentRules, UnixSeconds: 1e9}}
	const lostID, deletedID, createdID = 5, 6, 9000
	d.applyCommand(Command{Operation: OperationCreate, Name: "physics", Route: link.ClassRoute{ID: createdID, StartUnixSeconds: 1e9}})
	inventory := Inventory{Ended: []class.ID{lostID, deletedID, createdID}, Deleted: []class.ID{deletedID}}
	d.applyCommand(Command{Operation: OperationAdopt, Inventory: inventory})
	query := EndedQuery{MayHaveLostRecording: true}
	if records, _ := d.listEndedClasses(&query, d.conditions); len(records) != 1 || records[0].Route.ID != lostID {
		t.Errorf("the query selects %+v, expected only class %d", records, lostID)
	}
	for _, id := range inventory.Ended {
		d.applyCommand(Command{Operation: OperationAdoptRecording, Route: link.ClassRoute{ID: id}})
	}
	d.Directory = restoreSnapshot(t, d.Directory)
	for _, entry := range d.entries {
		record, isExpected := entry.Record, entry.Record.Route.ID == lostID
		if record.Schedule.IsRecorded != isExpected || record.Recording.IsUnpublished != isExpected ||
			record.IsRecordingSettled() != isExpected {
			t.Errorf("the record is %+v, expected IsRecorded, IsUnpublished and IsRecordingSettled to be %v", record, isExpected)
		}
	}
	route := link.ClassRoute{ID: lostID}
	d.applyCommand(Command{Operation: OperationSetRecording, Route: route, Recording: RecordingSettings{Revision: 1}})
	d.applyCommand(Command{Operation: OperationAdoptRecording, Route: route})
	if d.lookupClass("lost-5", 0)[0].Recording.IsUnpublished {
		t.Error("a repeated adoption has unpublished the recording")
	}
}
