package gateway

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/recording"
)

func newClassWithVoice() erasedClass {
	stored := erasedClass{
		record:   directory.ClassRecord{Ended: true, Schedule: directory.Schedule{IsRecorded: true}},
		findings: recording.Findings{IsInContent: true}, summaries: recording.Summaries{},
	}
	stored.summaries.GetOrCreateSummary(0).Speakers[5] = "u1"
	return stored
}

func isUnavailable(err error) bool {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	return isRefusal && refusal.Status == http.StatusServiceUnavailable
}

func TestRestoreCarriesOutNoErasureThatHasFailed(t *testing.T) {
	withoutDirectory := newClassWithVoice()
	withoutDirectory.isDirectoryDown = true
	future := directory.ClassRecord{Schedule: directory.Schedule{StartUnixSeconds: 1 << 32}}
	for name, test := range map[string]struct {
		stored erasedClass
		erase  func(*Gateway, context.Context, *http.Request) (any, error)
	}{
		"voice":                     {withoutDirectory, (*Gateway).eraseVoice},
		"student in a recording":    {withoutDirectory, (*Gateway).eraseStudent},
		"lesson with an open visit": {erasedClass{record: future, hasRow: true, hasOpenVisit: true}, (*Gateway).eraseStudent},
	} {
		runLedgerTest(t, test.stored, func(t *testing.T, c *ledgerCluster) {
			reply, err := c.requestErasure(t, test.erase)
			if page, _ := reply.(api.ErasurePage); err == nil && len(page.Pending) == 0 {
				t.Fatalf("%s: the erasure has succeeded", name)
			}
			c.stores.accessClass(1, func(stored *erasedClass) { stored.isDirectoryDown, stored.hasOpenVisit = false, false })
			c.logEpoch.Add(1)
			time.Sleep(2 * ledgerCopyInterval)
			c.stores.accessClass(1, func(stored *erasedClass) {
				if stored.isVoiceErased || stored.isHidden || stored.isCommitted {
					t.Errorf("%s: the restore has carried out the erasure", name)
				}
			})
		})
	}
}

// The first gateway repeats nothing, and a restarted one has only the ledger's files.
func TestErasedStudentIsInNoReportBeforeTheRepetition(t *testing.T) {
	ended, future := directory.ClassRecord{Ended: true}, directory.ClassRecord{Schedule: directory.Schedule{StartUnixSeconds: 1 << 32}}
	for _, record := range []directory.ClassRecord{ended, future} {
		runLedgerTest(t, erasedClass{record: record, hasRow: true}, func(t *testing.T, c *ledgerCluster) {
			requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
			c.stores.accessClass(1, func(restored *erasedClass) {
				restored.isCommitted, restored.acceptsReports, record = false, true, restored.record
			})
			c.logEpoch.Add(1)
			restarted := &Gateway{config: c.gateways[0].config, erasures: erasureLedger{directory: c.gateways[0].erasures.directory}}
			for _, g := range []*Gateway{c.gateways[0], restarted} {
				page, pageErr := g.readAttendancePage(t.Context(), record, 0)
				list, listErr := g.readQuestions(t.Context(), record)
				if record.Ended && (pageErr != nil || listErr != nil || len(page.Students)+len(list.Questions) > 0) {
					t.Errorf("the ended class has the rows %v, %v and the questions %v, %v", page.Students, pageErr, list, listErr)
				} else if !record.Ended && (!isUnavailable(pageErr) || !isUnavailable(listErr)) {
					t.Errorf("the reads of the future lesson have the errors %v and %v, expected 503", pageErr, listErr)
				}
			}
			c.stores.accessClass(1, func(restored *erasedClass) { restored.hasReturned = true })
			time.Sleep(time.Second)
			if page, err := c.gateways[1].readAttendancePage(t.Context(), record, 0); !record.Ended && len(page.Students) != 1 {
				t.Errorf("after the repetition, the student who has returned has no row: %v", err)
			}
		})
	}
}

func TestRecordingIsRefusedUntilItsErasureIsRepeated(t *testing.T) {
	runLedgerTest(t, newClassWithVoice(), func(t *testing.T, c *ledgerCluster) {
		requireValue(c.requestErasure(t, (*Gateway).eraseVoice))
		c.stores.accessClass(1, func(restored *erasedClass) { restored.record.Recording = directory.RecordingSettings{} })
		c.logEpoch.Add(1)
		if _, err := c.gateways[0].lookUpRecord(t.Context(), "", 1); !isUnavailable(err) {
			t.Errorf("the restored record has the error %v, expected 503", err)
		}
		time.Sleep(time.Second)
		requireValue(c.gateways[0].lookUpRecord(t.Context(), "", 1))
	})
}

// Staff who join that class get its questions from the shard, and not through a gateway.
func TestErasedStudentLeavesAClassThatARestoreHasMadeRunAgain(t *testing.T) {
	for _, isInEvents := range []bool{false, true} {
		stored := erasedClass{record: directory.ClassRecord{Ended: true}, hasRow: true, isInEvents: isInEvents}
		runLedgerTest(t, stored, func(t *testing.T, c *ledgerCluster) {
			requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
			c.stores.accessClass(1, func(restored *erasedClass) { restored.isCommitted, restored.record.Ended = false, false })
			c.logEpoch.Add(1)
			time.Sleep(time.Minute)
			var err error
			c.stores.accessClass(1, func(restored *erasedClass) {
				if !restored.isCommitted {
					err = errors.New("the shard has the student a minute after the restore")
				}
			})
			if isInEvents {
				knownbug.ExpectFailure(t, "K112", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}
