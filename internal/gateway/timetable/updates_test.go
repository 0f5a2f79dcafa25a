package timetable

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/directory"
)

func TestRestoreLeavesFutureLessonsChangeable(t *testing.T) {
	// A restore raises the generation of every running class.
	record := directory.ClassRecord{Generation: 1, Schedule: directory.Schedule{StartUnixSeconds: time.Now().Add(48 * time.Hour).Unix()}}
	changed := record.Schedule
	changed.IsRecorded = true
	if err := new(Service).checkScheduleChange(t.Context(), record, changed); err != nil {
		t.Errorf("the change of a class without cores has error %v, expected none", err)
	}
}
