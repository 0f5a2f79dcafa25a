package gateway

import (
	"errors"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/recording"
)

func TestStudentIsErasedFromAFutureLessonWhoseRecordingNamesThem(t *testing.T) {
	for _, findings := range []recording.Findings{{IsInContent: true, IsBeyondExclusions: true}, {IsInViews: true}} {
		stored := erasedClass{
			record:   directory.ClassRecord{Schedule: directory.Schedule{StartUnixSeconds: 1 << 32, IsRecorded: true}},
			findings: findings, hasRow: true,
		}
		runLedgerTest(t, stored, func(t *testing.T, c *ledgerCluster) {
			var err error
			for _, pending := range requireValue(c.requestErasure(t, (*Gateway).eraseStudent)).(api.ErasurePage).Pending {
				if pending.Reason != reasonRecordedEarly {
					t.Fatalf("the class is pending because %s", pending.Reason)
				}
				err = errors.New(pending.Reason)
			}
			knownbug.ExpectFailure(t, "K112", err)
		})
	}
}

func TestRepeatedErasureRemovesTheIDThatAnEarlierReleaseHasStored(t *testing.T) {
	settings := directory.RecordingSettings{ErasedUsers: []class.UserID{"u1"}, HiddenUsers: []class.UserID{"u1"}}
	stored := erasedClass{record: directory.ClassRecord{Ended: true, Recording: settings}, hasEraseAudit: true}
	runLedgerTest(t, stored, func(t *testing.T, c *ledgerCluster) {
		if page := requireValue(c.requestErasure(t, (*Gateway).eraseStudent)).(api.ErasurePage); len(page.Pending) > 0 {
			t.Fatalf("the erasure is pending: %+v", page.Pending)
		}
		var err error
		c.stores.accessClass(1, func(erased *erasedClass) {
			if kept := erased.record.Recording; slices.Contains(slices.Concat(kept.ErasedUsers, kept.HiddenUsers), "u1") {
				err = errors.New("the settings of the recording have the student's ID")
			}
		})
		knownbug.ExpectFailure(t, "K112", err)
	})
}
