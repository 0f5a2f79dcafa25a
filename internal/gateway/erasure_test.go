package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

const cutoffTime = timeline.ClassOrigin + 1_000_000

// erasedClass is what the stores have of student u1 in one class.
type erasedClass struct {
	record                                  directory.ClassRecord
	acceptsReports, hasRow, isShardDown     bool
	keepsEvents, hasOpenVisit, hasTombstone bool
	summaries                               recording.Summaries
	findings                                recording.Findings
	searchError, removalError               string
	isHidden, isVoiceErased, isCommitted    bool
}

// erasureStores is a directory and a recorder. The ID of a class is its index plus 1.
type erasureStores struct {
	store.Directory
	mutex     sync.Mutex
	classes   []erasedClass
	recorders *replay.Recorders
}

func (s *erasureStores) accessClass(id class.ID, access func(*erasedClass)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	access(&s.classes[id-1])
}

func (s *erasureStores) ListEndedClasses(_ context.Context, query directory.EndedQuery) (records []directory.ClassRecord, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.classes {
		if query.Filter.Matches(c.record.Schedule.Course, "", 0) {
			records = append(records, c.record)
		}
	}
	return records, nil
}

func (s *erasureStores) ReadLifecycle(_ context.Context, route link.ClassRoute) (lifecycle floor.LifecycleReport, err error) {
	s.accessClass(route.ID, func(c *erasedClass) {
		lifecycle.IsArchived, lifecycle.KeepsEvents = c.record.Ended && !c.acceptsReports, c.keepsEvents
		lifecycle.ErasureCutoff = floor.ErasureCutoff{VisitsThrough: cutoffTime}
		if c.isShardDown {
			err = floorclient.ErrTimeout
		}
	})
	return lifecycle, err
}

func (s *erasureStores) ReadFile(_ context.Context, route link.ClassRoute, file floor.FileID) (data []byte, err error) {
	err = floorclient.ErrNoFile
	s.accessClass(route.ID, func(c *erasedClass) {
		if file == floor.FirstAttendanceFile && c.hasRow && !c.isCommitted {
			row := report.StudentRecord{User: "u1", JoinedAt: cutoffTime - 1, LeftAt: cutoffTime}
			data, err = floor.EncodeBody(&report.Page{PageCount: 1, Students: []report.StudentRecord{row}}), nil
		} else if file == floor.QuestionsFile && c.hasRow && !c.isCommitted {
			asked := []questions.ExportedQuestion{{Question: questions.Question{User: "u1", Text: "Why?"}}}
			data, err = floor.EncodeBody(&questions.Export{Questions: asked}), nil
		}
	})
	return data, err
}

func (s *erasureStores) CommitErasure(_ context.Context, route link.ClassRoute, committed floor.Erasure) (err error) {
	s.accessClass(route.ID, func(c *erasedClass) {
		if c.hasOpenVisit {
			err = floorclient.ErrRefused
		} else if !committed.IsPreparation {
			c.isCommitted = true
		}
	})
	return err
}

func (s *erasureStores) LookupClass(_ context.Context, _ string, id class.ID) (record directory.ClassRecord, _ error) {
	s.accessClass(id, func(c *erasedClass) { record = c.record })
	return record, nil
}

// RunCommand notes which classes have a tombstone, and returns none of them.
func (s *erasureStores) RunCommand(_ context.Context, command directory.Command) (directory.Result, error) {
	if command.Operation == directory.OperationAdoptRecording {
		s.accessClass(command.Route.ID, func(c *erasedClass) {
			c.record.Schedule.IsRecorded, c.record.Recording.IsUnpublished = true, true
		})
	}
	if command.Operation == directory.OperationAddTombstones {
		for _, added := range command.Tombstones.Added {
			for _, id := range added.Classes {
				s.accessClass(id, func(c *erasedClass) { c.hasTombstone = true })
			}
		}
	}
	return directory.Result{Tombstones: tombstone.Reply{IsComplete: true}}, nil
}

func (s *erasureStores) ReleaseEvents(_ context.Context, route link.ClassRoute) error {
	s.accessClass(route.ID, func(c *erasedClass) { c.keepsEvents = false })
	return nil
}

func (s *erasureStores) SetRecording(_ context.Context, record directory.ClassRecord) (_ directory.ClassRecord, err error) {
	s.accessClass(record.Route.ID, func(c *erasedClass) {
		c.record.Recording = record.Recording
		c.isHidden = recording.ListsUser(record.Route.ID, record.Recording.HiddenUsers, "u1")
		c.isVoiceErased = recording.ListsUser(record.Route.ID, record.Recording.ErasedUsers, "u1")
	})
	return record, err
}

func (s *erasureStores) Send(to link.Address, data []byte) {
	var query recording.Query
	if cbor.Unmarshal(data, &query) != nil {
		return
	}
	s.accessClass(query.Class, func(c *erasedClass) {
		reply := recording.Reply{ID: query.ID, Findings: c.findings, Summaries: c.summaries, Error: c.searchError}
		if query.Kind == recording.QueryRemoval {
			reply = recording.Reply{ID: query.ID, IsRemoved: c.removalError == "", Error: c.removalError}
		}
		s.recorders.HandleReply(to.Node, requireValue(cbor.Marshal(&reply)))
	})
}

// startErasureStores returns the stores of classes, and a gateway for them that does not run. Every node has a complete copy of the
// tombstones.
func startErasureStores(classes ...erasedClass) (*erasureStores, *Gateway) {
	const recorderID, floorID = 1, 2
	stores := &erasureStores{classes: classes}
	for index := range classes {
		classes[index].record.Route.ID = class.ID(index + 1)
	}
	stores.recorders = replay.NewRecorders(stores, func() []link.NodeID { return []link.NodeID{recorderID} })
	cluster := &config.Cluster{Nodes: []config.Node{{ID: recorderID, Role: config.RoleRecorder}, {ID: floorID, Role: config.RoleFloor}}}
	cluster.Floor.Directory = []link.NodeID{floorID}
	return stores, New(Config{
		Cluster: cluster, Directory: stores, Recorders: stores.recorders,
		QueryNode: func(context.Context, link.NodeID, status.Query) (*status.Report, error) {
			return &status.Report{Tombstones: &status.TombstoneMessage{Body: floor.EncodeBody(&tombstone.Reply{IsComplete: true})}}, nil
		},
	})
}

func requestErasure(t *testing.T, g *Gateway, course string) api.ErasurePage {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/?course="+course, nil)
	request.SetPathValue("user", "u1")
	page, _ := requireValue(g.Removals.EraseStudent(t.Context(), request)).(api.ErasurePage)
	return page
}

func TestErasureReachesEveryStoreOrNamesTheClassAsPending(t *testing.T) {
	route, inContent := link.ClassRoute{Cores: link.Cores{1}}, recording.Findings{IsInContent: true}
	ended := directory.ClassRecord{Route: route, Ended: true, EndUnixSeconds: uint32(time.Now().Add(-time.Minute).Unix())}
	recorded, full, future := ended, ended, directory.ClassRecord{Schedule: directory.Schedule{StartUnixSeconds: 1 << 32}}
	recorded.Schedule.IsRecorded, full.Recording.HiddenUsers = true, make([]class.UserID, erasure.MaxHiddenUserCount)
	settled := recorded
	settled.Milestones = directory.MilestoneSettled
	opened := future
	opened.Route = route
	started, openedAndRecorded := opened, opened
	openedAndRecorded.Schedule.IsRecorded = true
	started.Milestones = directory.MilestoneStarted
	cases := []struct {
		name string
		erasedClass
		// expected lists the effects, and reason is a part of api.PendingClass.Reason.
		expected, reason string
	}{
		{"at the limit", erasedClass{record: full, findings: inContent, hasRow: true}, "files erased", "the limit"},
		{"shard is down", erasedClass{record: ended, isShardDown: true, findings: inContent}, "hidden voice erased", "attendance failed"},
		{"absent", erasedClass{record: recorded}, "", ""},
		{"silent attendee", erasedClass{record: recorded, hasRow: true}, "files erased", ""},
		{"running", erasedClass{record: directory.ClassRecord{Route: route}}, "", "is running"},
		{"reported visit", erasedClass{record: ended, acceptsReports: true, hasRow: true}, "", "accepts reports"},
		{"unreported visit", erasedClass{record: ended, acceptsReports: true}, "", "accepts reports"},
		{"unrecorded events", erasedClass{record: recorded, keepsEvents: true, hasRow: true}, "", "keeps the events"},
		{"restored events", erasedClass{record: settled, keepsEvents: true, hasRow: true}, "files erased", ""},
		{"events without a record", erasedClass{record: ended, keepsEvents: true, hasRow: true}, "files erased", ""},
		{"rolled back", erasedClass{record: ended, findings: inContent}, "hidden voice erased", ""},
		{
			"lost", erasedClass{record: directory.ClassRecord{Ended: true}, hasRow: true, findings: inContent},
			"files hidden voice erased", "",
		},
		{"future", erasedClass{record: future, findings: recording.Findings{IsInViews: true}}, "", "only after the end"},
		{"view only", erasedClass{record: recorded, findings: recording.Findings{IsInViews: true}}, "hidden erased", ""},
		{"future, ban in the recording", erasedClass{record: openedAndRecorded, findings: inContent}, "", ""},
		{
			"future, question in the recording",
			erasedClass{record: openedAndRecorded, findings: recording.Findings{IsInContent: true, IsBeyondExclusions: true}},
			"", "only after the end",
		},
		{"future, opened by another student", erasedClass{record: opened}, "", ""},
		{"future, opened by the student", erasedClass{record: opened, hasRow: true}, "files erased", ""},
		{"future, open visit", erasedClass{record: opened, hasRow: true, hasOpenVisit: true}, "", "has the lesson open"},
		{"future, failed search", erasedClass{record: openedAndRecorded, hasRow: true, searchError: "EIO"}, "files erased", "EIO"},
		{"started early", erasedClass{record: started}, "", "is running"},
		{"failed search", erasedClass{record: recorded, hasRow: true, searchError: "EIO"}, "files hidden voice erased", "EIO"},
		{"failed removal", erasedClass{record: ended, findings: inContent, removalError: "denied"}, "hidden voice erased", "denied"},
		{"failed deletion", erasedClass{record: directory.ClassRecord{Ended: true, IsDeleted: true}, removalError: "denied"}, "", "denied"},
		{
			"unknown speaker", erasedClass{record: recorded, hasRow: true, findings: recording.Findings{HasUnknownSpeaker: true}},
			"files hidden voice erased", "speaker is unknown",
		},
	}
	var classes []erasedClass
	for _, c := range cases {
		classes = append(classes, c.erasedClass)
	}
	stores, g := startErasureStores(classes...)
	page := requestErasure(t, g, "")

	reasons := map[class.ID]string{}
	for _, pending := range page.Pending {
		reasons[pending.ID] = pending.Reason
	}
	for index, c := range cases {
		stored, effects := stores.classes[index], ""
		id := stored.record.Route.ID
		for position, hasEffect := range []bool{
			stored.isCommitted, stored.isHidden, stored.isVoiceErased, slices.Contains(page.Erased, api.ClassReference{ID: id}),
		} {
			if hasEffect {
				effects = strings.TrimSpace(fmt.Sprint(effects, " ", []string{"files", "hidden", "voice", "erased"}[position]))
			}
		}
		if effects != c.expected || !strings.Contains(reasons[id], c.reason) || (reasons[id] == "") != (c.reason == "") {
			t.Errorf("%s: effects %q and reason %q, expected %q and %q", c.name, effects, reasons[id], c.expected, c.reason)
		}
		if (stored.isCommitted && !stored.hasTombstone) || (stored.hasOpenVisit && stored.hasTombstone) {
			t.Errorf("%s: hasTombstone is %v, expected %v", c.name, stored.hasTombstone, stored.isCommitted)
		}
	}
}

func TestErasureFromACourseNamesALostClassThatHasTheStudent(t *testing.T) {
	newClass := func(startUnixSeconds uint32, course string, hasRow bool) erasedClass {
		route := link.ClassRoute{StartUnixSeconds: startUnixSeconds}
		record := directory.ClassRecord{Route: route, Ended: true, Schedule: directory.Schedule{Course: course}}
		return erasedClass{record: record, hasRow: hasRow}
	}
	stores, g := startErasureStores(
		newClass(1, "physics", true), newClass(1, "algebra", true), newClass(1, "", true), newClass(0, "", true), newClass(0, "", false),
	)
	page := requestErasure(t, g, "physics")
	isLostClassPending := len(page.Pending) == 1 && page.Pending[0].ID == 4 && strings.Contains(page.Pending[0].Reason, "lost its course")
	if !slices.Equal(page.Erased, []api.ClassReference{{ID: 1}}) || !isLostClassPending ||
		slices.ContainsFunc(stores.classes[1:], func(c erasedClass) bool { return c.isCommitted }) {
		t.Errorf("the erasure has the result %+v, expected class 1 erased and class 4 pending", page)
	}
}
