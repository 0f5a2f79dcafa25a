package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// restoredStores is a floor control whose one ended class never started, and a recorder that answers with reply.
type restoredStores struct {
	store.Directory
	record    directory.ClassRecord
	recorders *replay.Recorders
	reply     recording.Reply
}

func (*restoredStores) ReadLifecycle(context.Context, link.ClassRoute) (floor.LifecycleReport, error) {
	return floor.LifecycleReport{HasEnded: true}, nil
}

func (s *restoredStores) ListEndedClasses(context.Context, directory.EndedQuery) ([]directory.ClassRecord, error) {
	return []directory.ClassRecord{s.record}, nil
}

func (s *restoredStores) Send(to link.Address, data []byte) {
	var query recording.Query
	_ = cbor.Unmarshal(data, &query)
	s.reply.ID = query.ID
	s.recorders.HandleReply(to.Node, requireValue(cbor.Marshal(&s.reply)))
}

func TestCourseListsALessonThatOnlyTheRecordersRemember(t *testing.T) {
	end := recording.GetSegmentStart(2)
	recorded := recording.Reply{Summaries: recording.Summaries{0: {
		Start: 1, HasEnded: true, Segments: map[uint32]recording.SegmentSummary{1: {Flags: recording.HasAudio}},
		Coverage: []recording.Interval{{Start: 1, End: end}},
	}}}
	finished := recording.Reply{IsCaptureFinished: true}
	for name, test := range map[string]struct {
		firstReply, laterReply recording.Reply
		expectedCount          int
	}{
		"recorded":           {recorded, recorded, 1},
		"recorder down":      {recording.Reply{Error: "down"}, recorded, 1},
		"canceled, restored": {finished, finished, 0},
	} {
		// The library's caches have goroutines that outlive the test, so they start outside the bubble.
		stores := &restoredStores{reply: test.firstReply}
		stores.recorders = replay.NewRecorders(stores, func() []link.NodeID { return []link.NodeID{1} })
		library := replay.NewLibrary(stores.recorders, nil)
		synctest.Test(t, func(t *testing.T) {
			stores.record = directory.ClassRecord{
				Route: link.ClassRoute{ID: 1, LogEpoch: 1}, Ended: true, EndUnixSeconds: uint32(time.Now().Unix()),
				Schedule: directory.Schedule{IsRecorded: true, Course: "physics"},
			}
			g := newGatewayWithDirectory(stores)
			g.Recordings.GetLibrary = func() *replay.Library { return library }
			for range 5 {
				stores.record.Milestones |= g.Milestones.ObserveMilestones(t.Context(), stores.record)
				stores.reply = test.laterReply
				time.Sleep(time.Minute)
			}
			isSettled := stores.record.Milestones&(directory.MilestoneSettled|directory.MilestoneStarted) != 0
			if earlier := g.Timetable.ReadCourse(t.Context(), "physics", "").Earlier; len(earlier) != test.expectedCount || !isSettled {
				t.Errorf("%s: the course has the earlier lessons %+v with the milestones %b, expected %d", name, earlier,
					stores.record.Milestones, test.expectedCount)
			}
		})
	}
}
