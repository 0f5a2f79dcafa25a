package gateway

import (
	"context"
	"net/http/httptest"
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
)

func (*fakeDirectory) SetRecording(_ context.Context, record floordirectory.ClassRecord) (floordirectory.ClassRecord, error) {
	return record, nil
}

// contendedDirectory has one recorded class, which another gateway unpublishes right after the lookup.
type contendedDirectory struct {
	Directory
	record floordirectory.ClassRecord
}

func (d *contendedDirectory) LookupClass(context.Context, string, class.ID) (floordirectory.ClassRecord, error) {
	d.record.Schedule.IsRecorded = true
	found := d.record
	d.record.Recording = floordirectory.RecordingSettings{Revision: 1, IsUnpublished: true}
	return found, nil
}

func (d *contendedDirectory) RunCommand(_ context.Context, command floordirectory.Command) (floordirectory.Result, error) {
	isConflict := command.Recording.Revision != d.record.Recording.Revision+1
	if !isConflict {
		d.record.Recording = command.Recording
	}
	return floordirectory.Result{Records: []floordirectory.ClassRecord{d.record}, IsConflict: isConflict}, nil
}

func TestConcurrentChangesOfARecordingBothApply(t *testing.T) {
	directory := &contendedDirectory{}
	g := &Gateway{config: Config{Directory: directory}}
	_, err := g.changeRecording(
		t.Context(),
		httptest.NewRequestWithContext(t.Context(), "PUT", "/", nil),
		func(record *floordirectory.ClassRecord) error {
			record.Recording.CaptionsPath = "captions"
			return nil
		},
	)
	expected := floordirectory.RecordingSettings{Revision: 2, IsUnpublished: true, CaptionsPath: "captions"}
	if err != nil || !reflect.DeepEqual(directory.record.Recording, expected) {
		t.Errorf("the settings are %+v with error %v, expected %+v", directory.record.Recording, err, expected)
	}
}
