package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

func (s *erasureStores) LookupClass(_ context.Context, name string, id class.ID) (record directory.ClassRecord, _ error) {
	if s.accessClass(id, func(c *erasedClass) { record = c.record }); record.Name != name {
		return directory.ClassRecord{}, floorclient.ErrClassNotFound
	}
	return record, nil
}

func (s *erasureStores) RunCommand(ctx context.Context, command directory.Command) (directory.Result, error) {
	if command.Operation == directory.OperationAdoptRecording {
		s.accessClass(command.Route.ID, func(c *erasedClass) {
			c.record.Schedule.IsRecorded, c.record.Recording.IsUnpublished = true, true
		})
		return directory.Result{}, nil
	}
	record, err := s.SetRecording(ctx, directory.ClassRecord{Route: command.Route, Recording: command.Recording})
	return directory.Result{Records: []directory.ClassRecord{record}}, err
}

// ledgerCluster is two gateways and a recorder, of which only the second gateway repeats erasures.
type ledgerCluster struct {
	stores       *erasureStores
	gateways     [2]*Gateway
	logEpoch     atomic.Uint32
	isSecondDown atomic.Bool
}

func (c *ledgerCluster) requestErasure(t *testing.T, erase func(*Gateway, context.Context, *http.Request) (any, error)) (any, error) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/?id=1", nil)
	request.SetPathValue("user", "u1")
	return erase(c.gateways[0], t.Context(), request)
}

const ledgerRecorderID = 3

// getOriginOfCutoff returns the start of a class in which cutoffTime is the end of the current second.
func getOriginOfCutoff() uint32 {
	return uint32(time.Now().Add(time.Second - cutoffTime.Sub(timeline.ClassOrigin)).Unix())
}

// runLedgerTest creates the library outside the bubble, because its caches have goroutines that outlive the test.
func runLedgerTest(t *testing.T, stored erasedClass, test func(*testing.T, *ledgerCluster)) {
	stored.record.Route = link.ClassRoute{ID: 1, Cores: link.Cores{1}}
	c := &ledgerCluster{stores: &erasureStores{classes: []erasedClass{stored}}}
	c.stores.recorders = replay.NewRecorders(c.stores, func() []link.NodeID { return []link.NodeID{ledgerRecorderID} })
	library := replay.NewLibrary(c.stores.recorders, nil)
	synctest.Test(t, func(t *testing.T) {
		c.startGateways(t, library)
		test(t, c)
		// A copy of the ledger that is due now would race with the removal of its directory.
		synctest.Wait()
	})
}

func (c *ledgerCluster) startGateways(t *testing.T, library *replay.Library) {
	cluster := &config.Cluster{Nodes: []config.Node{
		{ID: 1, Role: config.RoleGateway}, {ID: 2, Role: config.RoleGateway}, {ID: ledgerRecorderID, Role: config.RoleRecorder},
	}}
	cluster.Floor.Shards = make([][]link.NodeID, 1)
	for index := range c.gateways {
		c.gateways[index] = &Gateway{classes: newClassCache(c.stores), erasures: erasureLedger{directory: t.TempDir()}, config: Config{
			Self: &cluster.Nodes[index], Directory: c.stores, Recorders: c.stores.recorders, Logger: slog.New(slog.DiscardHandler),
			GetLogEpoch: func(uint8) (link.LogEpoch, bool) { return link.LogEpoch(c.logEpoch.Load()), true },
			QueryNode: func(_ context.Context, node link.NodeID, query status.Query) (*status.Report, error) {
				report := &status.Report{}
				if node == 2 && c.isSecondDown.Load() {
					return nil, context.DeadlineExceeded
				} else if node != ledgerRecorderID {
					c.gateways[node-1].AnswerLedgerQuery(query, report)
				}
				return report, nil
			},
		}}
		c.gateways[index].getLibrary = func() *replay.Library { return library }
		c.gateways[index].layout.Store(&layout{cluster: cluster})
	}
	go c.gateways[0].copyLedger(t.Context())
	go c.gateways[1].repeatErasures(t.Context())
}

func TestRestoreUndoesNoErasureAlthoughItsGatewaysDiskIsLost(t *testing.T) {
	ended, future := directory.ClassRecord{Ended: true}, directory.ClassRecord{Schedule: directory.Schedule{StartUnixSeconds: 1 << 32}}
	for name, test := range map[string]struct {
		record                                                        directory.ClassRecord
		isSecondDown, startsBeforeRestore, hasReturned, isPlacedAgain bool
	}{
		"ended class":                                     {record: ended},
		"the other gateway was down":                      {record: ended, isSecondDown: true},
		"lesson that was taught again":                    {record: ended, hasReturned: true},
		"lesson with another origin":                      {record: ended, hasReturned: true, isPlacedAgain: true},
		"future lesson":                                   {record: future},
		"lesson that has started since":                   {record: future, startsBeforeRestore: true},
		"lesson that the student has attended since":      {record: future, startsBeforeRestore: true, hasReturned: true},
		"future lesson that the student has opened since": {record: future, hasReturned: true},
	} {
		runLedgerTest(t, erasedClass{record: test.record, hasRow: true}, func(t *testing.T, c *ledgerCluster) {
			c.isSecondDown.Store(test.isSecondDown)
			request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
			request.SetPathValue("user", "u1")
			requireValue(c.gateways[0].eraseStudent(t.Context(), request))
			origin := getOriginOfCutoff()
			if c.isSecondDown.Swap(false) {
				time.Sleep(ledgerCopyInterval + time.Second)
			}
			requireValue(0, os.RemoveAll(c.gateways[0].erasures.directory))
			c.stores.accessClass(1, func(stored *erasedClass) {
				stored.isCommitted, stored.hasReturned = false, test.hasReturned && !test.isPlacedAgain
				stored.record.Route.StartUnixSeconds = origin
				if test.isPlacedAgain {
					// The new visit has the class times of the erased one.
					stored.record.Route.StartUnixSeconds += 7200
				}
				if test.startsBeforeRestore {
					stored.record.Ended, stored.record.Milestones = true, directory.MilestoneStarted
				}
			})
			c.logEpoch.Add(1)
			time.Sleep(time.Second)
			c.stores.accessClass(1, func(stored *erasedClass) {
				if stored.isCommitted == test.hasReturned {
					t.Errorf("%s: the erasure is repeated: %v", name, stored.isCommitted)
				}
			})
		})
	}
}

// The recorders have removed the student by the time of the restore, so no search finds anything.
func TestRestoredRecordingListsItsErasedStudentsAgain(t *testing.T) {
	stored := erasedClass{
		record:   directory.ClassRecord{Ended: true, Schedule: directory.Schedule{IsRecorded: true}},
		findings: recording.Findings{IsInContent: true}, summaries: recording.Summaries{},
	}
	stored.record.Route.ID = 1
	stored.summaries.GetOrCreateSummary(0).Speakers[5] = "u1"
	for erasesName, erase := range map[bool]func(*Gateway, context.Context, *http.Request) (any, error){
		false: (*Gateway).eraseVoice, true: (*Gateway).eraseStudent,
	} {
		runLedgerTest(t, stored, func(t *testing.T, c *ledgerCluster) {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/?id=1", nil)
			request.SetPathValue("user", "u1")
			requireValue(erase(c.gateways[0], t.Context(), request))
			c.stores.accessClass(1, func(restored *erasedClass) { *restored = erasedClass{record: stored.record} })
			c.logEpoch.Add(1)
			time.Sleep(time.Second)
			c.stores.accessClass(1, func(restored *erasedClass) {
				if isErased, isHidden := restored.isVoiceErased, restored.isHidden; !isErased || isHidden != erasesName {
					t.Errorf("isVoiceErased = %v and isHidden = %v, expected true and %v", isErased, isHidden, erasesName)
				}
			})
		})
	}
}

func TestErasureFromALostClassCoversTheEpochOfItsRestoredRecord(t *testing.T) {
	const recordedEpoch = 5
	lost := erasedClass{
		record:   directory.ClassRecord{Ended: true, Schedule: directory.Schedule{IsRecorded: true}},
		findings: recording.Findings{IsInContent: true}, summaries: recording.Summaries{},
	}
	lost.record.Route.ID = 1
	lost.summaries.GetOrCreateSummary(recordedEpoch).Speakers[5] = "u1"
	for name, erase := range map[string]func(*Gateway, context.Context, *http.Request) (any, error){
		"eraseVoice": (*Gateway).eraseVoice, "eraseStudent": (*Gateway).eraseStudent,
	} {
		runLedgerTest(t, lost, func(t *testing.T, c *ledgerCluster) {
			c.logEpoch.Store(recordedEpoch + 1)
			requireValue(c.requestErasure(t, erase))
			record := lost.record
			record.Name, record.Route = "physics", link.ClassRoute{ID: 1, LogEpoch: recordedEpoch, StartUnixSeconds: 1}
			c.stores.accessClass(1, func(restored *erasedClass) { *restored = erasedClass{record: record} })
			c.logEpoch.Add(1)
			time.Sleep(time.Second)
			c.stores.accessClass(1, func(restored *erasedClass) {
				erased := restored.record.Recording.ErasedUsers
				if !recording.ListsUser(1, recording.SelectForEpoch(erased, recordedEpoch), "u1") {
					t.Errorf("%s: ErasedUsers = %q, expected u1 in epoch %d", name, erased, recordedEpoch)
				}
			})
		})
	}
}

func TestErasureFromAFutureLessonOutlastsARestoreOfAnOpenVisit(t *testing.T) {
	future := directory.ClassRecord{Schedule: directory.Schedule{StartUnixSeconds: 1 << 32}}
	runLedgerTest(t, erasedClass{record: future, hasRow: true}, func(t *testing.T, c *ledgerCluster) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
		request.SetPathValue("user", "u1")
		requireValue(c.gateways[0].eraseStudent(t.Context(), request))
		c.stores.accessClass(1, func(restored *erasedClass) { restored.isCommitted, restored.hasOpenVisit = false, true })
		c.logEpoch.Add(1)
		time.Sleep(time.Minute)
		c.stores.accessClass(1, func(stored *erasedClass) { stored.record.Milestones = directory.MilestoneStarted })
		time.Sleep(time.Minute)
		c.stores.accessClass(1, func(stored *erasedClass) { stored.record.Ended, stored.hasOpenVisit = true, false })
		time.Sleep(20 * time.Minute)
		c.stores.accessClass(1, func(stored *erasedClass) {
			if !stored.isCommitted {
				t.Error("the erasure is not repeated after the lesson")
			}
		})
	})
}

func TestErasureIsRepeatedInAClassThatARestoreRenamesOrBringsBack(t *testing.T) {
	for name, test := range map[string]struct {
		erasedName, restoredName string
		isDeleted                bool
	}{
		"lost": {"physics", "lost-1", false}, "found again": {"lost-1", "physics", false},
		"deleted": {"physics", "physics", true}, "deleted and lost": {"physics", "lost-1", true},
	} {
		stored := erasedClass{record: directory.ClassRecord{Name: test.erasedName, Ended: true, IsDeleted: test.isDeleted}}
		stored.hasRow, stored.findings.IsInContent = !test.isDeleted, !test.isDeleted
		runLedgerTest(t, stored, func(t *testing.T, c *ledgerCluster) {
			requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
			record := directory.ClassRecord{Name: test.restoredName, Route: link.ClassRoute{ID: 1}, Ended: true}
			c.stores.accessClass(1, func(restored *erasedClass) { *restored = erasedClass{record: record, hasRow: true} })
			c.logEpoch.Add(1)
			if page := requireValue(c.gateways[0].readAttendancePage(t.Context(), record, 0)); len(page.Students) > 0 {
				t.Errorf("%s: the student is served before the repetition", name)
			}
			time.Sleep(time.Second)
			c.stores.accessClass(1, func(restored *erasedClass) {
				if !restored.isCommitted || restored.isVoiceErased == test.isDeleted {
					t.Errorf("%s: isCommitted = %v and isVoiceErased = %v", name, restored.isCommitted, restored.isVoiceErased)
				}
			})
		})
	}
}

func TestErasureByAnEarlierReleaseOutlastsARestoreOnceItIsRepeated(t *testing.T) {
	record := directory.ClassRecord{Route: link.ClassRoute{ID: 1}, Ended: true}
	stored := erasedClass{record: record, hasEraseAudit: true}
	stored.record.Recording = directory.RecordingSettings{ErasedUsers: []class.UserID{"u1"}, HiddenUsers: []class.UserID{"u1"}}
	runLedgerTest(t, stored, func(t *testing.T, c *ledgerCluster) {
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		requireValue(c.gateways[0].lookUpRecord(t.Context(), "", 1))
		c.stores.accessClass(1, func(restored *erasedClass) { *restored = erasedClass{record: record, hasRow: true} })
		c.logEpoch.Add(1)
		time.Sleep(time.Second)
		c.stores.accessClass(1, func(restored *erasedClass) {
			if !restored.isCommitted || !restored.isVoiceErased || !restored.isHidden {
				t.Errorf("isCommitted = %v, isVoiceErased = %v and isHidden = %v", restored.isCommitted, restored.isVoiceErased,
					restored.isHidden)
			}
		})
	})
}

func TestErasureFromADeletedClassSparesOnlyAttendanceFromAfterIt(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		runLedgerTest(t, erasedClass{record: directory.ClassRecord{Ended: true, IsDeleted: true}}, func(t *testing.T, c *ledgerCluster) {
			requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
			route := link.ClassRoute{ID: 1, StartUnixSeconds: getOriginOfCutoff()}
			c.stores.accessClass(1, func(restored *erasedClass) {
				*restored = erasedClass{record: directory.ClassRecord{Route: route, Ended: true}, hasRow: true, hasReturned: hasReturned}
			})
			c.logEpoch.Add(1)
			time.Sleep(time.Second)
			c.stores.accessClass(1, func(restored *erasedClass) {
				if restored.isCommitted == hasReturned {
					t.Errorf("hasReturned = %v: isCommitted = %v", hasReturned, restored.isCommitted)
				}
			})
		})
	}
}

func TestRepeatedErasureSparesTheVoiceInALessonThatIsTaughtAgain(t *testing.T) {
	runLedgerTest(t, newClassWithVoice(), func(t *testing.T, c *ledgerCluster) {
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		c.stores.accessClass(1, func(restored *erasedClass) {
			*restored = erasedClass{record: directory.ClassRecord{Route: link.ClassRoute{ID: 1, LogEpoch: 1}}}
		})
		c.logEpoch.Add(1)
		time.Sleep(time.Second)
		settings := requireValue(c.gateways[0].lookUpRecord(t.Context(), "", 1)).Recording
		for epoch := range link.LogEpoch(2) {
			for _, listed := range [][]class.UserID{settings.ErasedUsers, settings.HiddenUsers} {
				if isListed := recording.ListsUser(1, recording.SelectForEpoch(listed, epoch), "u1"); isListed != (epoch == 0) {
					t.Errorf("the list %q has the student in log epoch %d: %v", listed, epoch, isListed)
				}
			}
		}
	})
}
