package floor

import (
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestRecordingSettingsChangeOnlyFromThePreviousRevision(t *testing.T) {
	d := testDirectory{Directory: NewDirectory(), t: t, conditions: Conditions{RuleVersion: CurrentRules}}
	route := link.ClassRoute{ID: 9000}
	d.applyCommand(DirectoryCommand{Operation: DirectoryCreate, Name: "physics", Route: route})
	expected := RecordingSettings{Revision: 1, IsUnpublished: true, ErasedUsers: []class.UserID{"student"}}
	for _, settings := range []RecordingSettings{expected, {Revision: 1}, {Revision: 3}} {
		d.applyCommand(DirectoryCommand{Operation: DirectorySetRecording, Route: route, Recording: settings})
	}
	part := d.EncodePart(0)
	d.Directory = NewDirectory()
	if _, err := d.RestorePart(&part); err != nil {
		t.Fatal(err)
	}
	if stored := d.lookupClass("physics", 0)[0].Recording; !reflect.DeepEqual(stored, expected) {
		t.Errorf("settings = %+v, expected %+v", stored, expected)
	}
}
