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
