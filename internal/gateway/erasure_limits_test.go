package gateway

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

func TestStudentIsErasedFromAFutureLessonWhoseRecordingNamesThem(t *testing.T) {
	for _, findings := range []recording.Findings{{IsInContent: true, IsBeyondExclusions: true}, {IsInViews: true}} {
		record := directory.ClassRecord{Schedule: directory.Schedule{StartUnixSeconds: 1 << 32, IsRecorded: true}}
		record.Route.Cores = link.Cores{1}
		_, g := startErasureStores(erasedClass{record: record, findings: findings, hasRow: true})
		var err error
		for _, pending := range requestErasure(t, g, "").Pending {
			if !strings.Contains(pending.Reason, "only after the end of the lesson") {
				t.Fatalf("the class is pending because %s", pending.Reason)
			}
			err = errors.New(pending.Reason)
		}
		knownbug.ExpectFailure(t, "K112", err)
	}
}

func TestRepeatedErasureRemovesTheIDThatAnEarlierReleaseHasStored(t *testing.T) {
	settings := directory.RecordingSettings{ErasedUsers: []class.UserID{"u1"}, HiddenUsers: []class.UserID{"u1"}}
	stores, g := startErasureStores(erasedClass{record: directory.ClassRecord{Ended: true, Recording: settings}})
	if page := requestErasure(t, g, ""); len(page.Pending) > 0 {
		t.Fatalf("the erasure is pending: %+v", page.Pending)
	}
	var err error
	if kept := stores.classes[0].record.Recording; slices.Contains(slices.Concat(kept.ErasedUsers, kept.HiddenUsers), "u1") {
		err = errors.New("the settings of the recording have the student's ID")
	}
	knownbug.ExpectFailure(t, "K112", err)
}
