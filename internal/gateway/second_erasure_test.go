package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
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

// The first restore has dropped the class, or has reverted it to a lesson that nobody has opened. The second one brings it back.
func TestErasureBetweenRestoresReachesOnlyEarlierDataOfTheSecondBackup(t *testing.T) {
	const erasureEpoch = 5
	for name, test := range map[string]struct {
		user, course   string
		change         func(*erasedClass)
		expectsErasure bool
	}{
		"class of the second backup": {user: "u1", expectsErasure: true},
		"its course":                 {user: "u1", course: "physics", expectsErasure: true},
		"another course":             {user: "u1", course: "chemistry"},
		"another student":            {user: "u2"},
		"visit after the erasure":    {user: "u1", change: func(c *erasedClass) { c.hasReturned = true }},
		"class after the erasure":    {user: "u1", change: func(c *erasedClass) { c.record.Route.StartUnixSeconds += 7200 }},
		"later class, wrong clock":   {user: "u1", change: func(c *erasedClass) { c.record.Route.LogEpoch = erasureEpoch }},
		"running class":              {user: "u1", expectsErasure: true, change: func(c *erasedClass) { c.record.Ended = false }},
		"running class, later visit": {user: "u1", change: func(c *erasedClass) { c.record.Ended, c.hasReturned = false, true }},
		"later class without dates": {user: "u1", change: func(c *erasedClass) {
			c.record.Route.StartUnixSeconds, c.hasReturned = 0, true
		}},
	} {
		runLedgerTest(t, erasedClass{}, func(t *testing.T, c *ledgerCluster) {
			c.logEpoch.Store(erasureEpoch)
			c.stores.mutex.Lock()
			c.stores.classes = nil
			c.stores.mutex.Unlock()
			request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/?course="+test.course, nil)
			request.SetPathValue("user", test.user)
			requireValue(c.gateways[0].eraseStudent(t.Context(), request))
			restored := erasedClass{hasRow: true, record: directory.ClassRecord{
				Route: link.ClassRoute{ID: 1, StartUnixSeconds: getOriginOfCutoff()}, Ended: true,
				Schedule: directory.Schedule{Course: "physics"},
			}}
			if test.change != nil {
				test.change(&restored)
			}
			c.stores.mutex.Lock()
			c.stores.classes = []erasedClass{restored}
			c.stores.mutex.Unlock()
			c.logEpoch.Add(1)
			// Only the second gateway repeats erasures.
			page := requireValue(c.gateways[0].readAttendancePage(t.Context(), restored.record, 0))
			if test.expectsErasure && len(page.Students) > 0 {
				t.Errorf("%s: the student is served before the repetition", name)
			}
			time.Sleep(time.Minute)
			// The mock has no attendance file after an erasure.
			page, _ = c.gateways[1].readAttendancePage(t.Context(), restored.record, 0)
			c.stores.accessClass(1, func(stored *erasedClass) {
				if stored.isCommitted != test.expectsErasure || (len(page.Students) == 0) != test.expectsErasure {
					t.Errorf("%s: isCommitted = %v with the rows %+v, expected %v", name, stored.isCommitted, page.Students,
						test.expectsErasure)
				}
			})
		})
	}
}

func TestErasureBetweenRestoresReachesALostClass(t *testing.T) {
	runLedgerTest(t, erasedClass{}, func(t *testing.T, c *ledgerCluster) {
		c.logEpoch.Add(1)
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		c.stores.accessClass(1, func(stored *erasedClass) {
			*stored = erasedClass{record: directory.ClassRecord{Name: "lost-1", Route: link.ClassRoute{ID: 1}, Ended: true}, hasRow: true}
		})
		c.logEpoch.Add(1)
		time.Sleep(time.Minute)
		var err error
		c.stores.accessClass(1, func(stored *erasedClass) {
			if !stored.isCommitted {
				err = errors.New("the class keeps the student")
			}
		})
		knownbug.ExpectFailure(t, "K355", err)
	})
}
