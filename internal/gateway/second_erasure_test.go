package gateway

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

func TestRestoreUndoesNoSecondErasureOfAStudentWhoHadReturned(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		erased := erasedClass{record: directory.ClassRecord{Ended: true, IsDeleted: isDeleted}, hasRow: !isDeleted}
		runLedgerTest(t, erased, func(t *testing.T, c *ledgerCluster) {
			record := directory.ClassRecord{Route: link.ClassRoute{ID: 1, StartUnixSeconds: getOriginOfCutoff()}, Ended: true}
			for _, expectsErasure := range []bool{false, true} {
				c.stores.accessClass(1, func(stored *erasedClass) { stored.record.IsDeleted, stored.hasRow = isDeleted, !isDeleted })
				requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
				c.stores.accessClass(1, func(stored *erasedClass) {
					*stored = erasedClass{record: record, hasRow: true, hasReturned: true}
				})
				c.logEpoch.Add(1)
				time.Sleep(time.Minute)
				c.stores.accessClass(1, func(stored *erasedClass) {
					if stored.isCommitted != expectsErasure {
						t.Errorf("isDeleted = %v: isCommitted = %v, expected %v", isDeleted, stored.isCommitted, expectsErasure)
					}
				})
			}
		})
	}
}

func TestRepeatedErasureSeparatesTheVisitsOfAClassWithUnknownEvents(t *testing.T) {
	runLedgerTest(t, erasedClass{record: directory.ClassRecord{Ended: true}, hasRow: true}, func(t *testing.T, c *ledgerCluster) {
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		record := directory.ClassRecord{Route: link.ClassRoute{ID: 1, StartUnixSeconds: getOriginOfCutoff()}, Ended: true}
		c.stores.accessClass(1, func(stored *erasedClass) {
			*stored = erasedClass{record: record, hasRow: true, isInEvents: true, hasReturned: true, hasEarlierVisit: true}
		})
		c.logEpoch.Add(1)
		time.Sleep(time.Minute)
		page, err := c.gateways[1].readAttendancePage(t.Context(), record, 0)
		if err != nil || len(page.Students) != 1 {
			t.Fatalf("rows = %+v with the error %v, expected the later visit", page.Students, err)
		}
		if page.Students[0].JoinedAt <= cutoffTime {
			err = errors.New("the row has the erased visit")
		}
		knownbug.ExpectFailure(t, "K112", err)
	})
}
