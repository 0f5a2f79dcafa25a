package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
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

// countListings returns how many of the recording's two lists have u1 in epoch.
func (c *ledgerCluster) countListings(epoch link.LogEpoch) (count int) {
	c.stores.accessClass(1, func(stored *erasedClass) {
		for _, listed := range [][]class.UserID{stored.record.Recording.ErasedUsers, stored.record.Recording.HiddenUsers} {
			if recording.ListsUser(1, recording.SelectForEpoch(listed, epoch), "u1") {
				count++
			}
		}
	})
	return count
}

// restoreClass replaces the class, starts a log epoch, and waits for the repetition of the erasures.
func (c *ledgerCluster) restoreClass(restored erasedClass) {
	c.stores.accessClass(1, func(stored *erasedClass) { *stored = restored })
	c.logEpoch.Add(1)
	time.Sleep(2 * time.Second)
}

// newRestoredClassWithVoice has the record and the row of log epoch 0. The recorder has the student's voice in epochs.
func newRestoredClassWithVoice(epochs ...link.LogEpoch) erasedClass {
	restored := newClassWithVoice()
	restored.record.Route, restored.hasRow = link.ClassRoute{ID: 1, StartUnixSeconds: getOriginOfCutoff()}, true
	for _, epoch := range epochs {
		restored.summaries.GetOrCreateSummary(epoch).Speakers[5] = "u1"
	}
	return restored
}

// The lesson is taught again in laterEpoch, and a restore brings back the record of the first time, which the recorders outlast.
func TestRepeatedErasureSparesALaterVoiceThatOnlyTheRecordersKnow(t *testing.T) {
	const laterEpoch = 1
	withRow := newClassWithVoice()
	withRow.hasRow = true
	for name, test := range map[string]struct {
		erased       erasedClass
		erasureEpoch uint32
	}{
		"between two restores": {erasedClass{}, laterEpoch},
		"ended class":          {withRow, 0},
		"only the recording":   {newClassWithVoice(), 0},
		"deleted class":        {erasedClass{record: directory.ClassRecord{Ended: true, IsDeleted: true}}, 0},
	} {
		for _, searchError := range []string{"", "EIO"} {
			t.Run(name+"/"+searchError, func(t *testing.T) {
				runLedgerTest(t, test.erased, func(t *testing.T, c *ledgerCluster) {
					c.logEpoch.Store(test.erasureEpoch)
					requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
					restored := newRestoredClassWithVoice(laterEpoch)
					restored.hasRow, restored.searchError = name != "only the recording", searchError
					c.logEpoch.Store(laterEpoch)
					// The second restore repeats the entries that the first repetition has added to the ledger.
					for restoreIndex := range 2 {
						c.restoreClass(restored)
						if earlier, later := c.countListings(0), c.countListings(laterEpoch); earlier != 2 || later != 0 {
							t.Errorf("restore %d: %d lists have the earlier epoch and %d the later, expected 2 and 0",
								restoreIndex, earlier, later)
						}
					}
				})
			})
		}
	}
}

func TestRepeatedErasureHidesViewsOnceNoRecorderHasALaterEpoch(t *testing.T) {
	for _, hasRow := range []bool{false, true} {
		erased := newClassWithVoice()
		erased.record.IsDeleted = hasRow
		runLedgerTest(t, erased, func(t *testing.T, c *ledgerCluster) {
			requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
			restored := newRestoredClassWithVoice()
			restored.hasRow, restored.searchError = hasRow, "EIO"
			c.restoreClass(restored)
			c.stores.accessClass(1, func(stored *erasedClass) { stored.searchError = "" })
			time.Sleep(2 * erasureRetryInterval)
			c.stores.accessClass(1, func(stored *erasedClass) {
				if !stored.isHidden || !stored.isVoiceErased {
					t.Errorf("hasRow = %v: settings = %+v, expected elements without a limit", hasRow, stored.record.Recording)
				}
			})
		})
	}
}

// Each restore makes the class run again without the student, whom the first checkpoint of the new log epoch names.
func TestRepeatedErasureCoversTheEpochsInWhichAClassRunsAgain(t *testing.T) {
	erased := newClassWithVoice()
	erased.hasRow = true
	runLedgerTest(t, erased, func(t *testing.T, c *ledgerCluster) {
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		for index, restored := range []erasedClass{newRestoredClassWithVoice(1), newRestoredClassWithVoice(1, 2)} {
			epoch := link.LogEpoch(index + 1)
			restored.record.Route.LogEpoch = epoch
			c.restoreClass(restored)
			if count := c.countListings(epoch); count != 2 {
				t.Errorf("%d lists have the student in log epoch %d, expected 2", count, epoch)
			}
		}
	})
}

func TestBackupWithAnErasureSparesALaterVoice(t *testing.T) {
	const laterEpoch = 1
	runLedgerTest(t, newClassWithVoice(), func(t *testing.T, c *ledgerCluster) {
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		restored := newRestoredClassWithVoice(laterEpoch)
		c.stores.accessClass(1, func(stored *erasedClass) { restored.record.Recording = stored.record.Recording })
		c.logEpoch.Store(laterEpoch)
		c.restoreClass(restored)
		var err error
		if c.countListings(laterEpoch) > 0 {
			err = errors.New("the restored settings erase the later voice")
		}
		knownbug.ExpectFailure(t, "K360", err)
	})
}
