package recordings

import (
	"context"
	"net/http/httptest"
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/store"
)

// contendedDirectory has one recorded class, which another gateway unpublishes right after the lookup.
type contendedDirectory struct {
	store.Directory
	record directory.ClassRecord
}

func (d *contendedDirectory) LookupClass(context.Context, string, class.ID) (directory.ClassRecord, error) {
	d.record.Schedule.IsRecorded = true
	found := d.record
	d.record.Recording = directory.RecordingSettings{Revision: 1, IsUnpublished: true}
	return found, nil
}

func (d *contendedDirectory) RunCommand(_ context.Context, command directory.Command) (directory.Result, error) {
	isConflict := command.Recording.Revision != d.record.Recording.Revision+1
	if !isConflict {
		d.record.Recording = command.Recording
	}
	return directory.Result{Records: []directory.ClassRecord{d.record}, IsConflict: isConflict}, nil
}

func TestConcurrentChangesOfARecordingBothApply(t *testing.T) {
	stores := &contendedDirectory{}
	s := New(gatewaytest.NewStore(stores), nil, nil, nil)
	_, err := s.changeRecording(
		t.Context(),
		httptest.NewRequestWithContext(t.Context(), "PUT", "/", nil),
		func(record *directory.ClassRecord) error {
			record.Recording.CaptionsPath = "captions"
			return nil
		},
	)
	expected := directory.RecordingSettings{Revision: 2, IsUnpublished: true, CaptionsPath: "captions"}
	if err != nil || !reflect.DeepEqual(stores.record.Recording, expected) {
		t.Errorf("the settings are %+v with error %v, expected %+v", stores.record.Recording, err, expected)
	}
}
