package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/milestones"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// keptEventStores has one archived class that keeps its events until their release.
type keptEventStores struct {
	restoredStores
	isReleased bool
}

func (s *keptEventStores) ReadLifecycle(context.Context, link.ClassRoute) (floor.LifecycleReport, error) {
	return floor.LifecycleReport{Lifecycle: class.Lifecycle{HasStarted: true}, IsArchived: true, KeepsEvents: !s.isReleased}, nil
}

func (s *keptEventStores) ReleaseEvents(context.Context, link.ClassRoute) error {
	s.isReleased = true
	return nil
}

func TestEventsAreReleasedOnlyAfterTheRecordingIsReady(t *testing.T) {
	partial := recording.Summaries{0: {Start: 1, Segments: map[uint32]recording.SegmentSummary{1: {Flags: recording.HasAudio}}}}
	const attendanceFinal = directory.MilestoneStarted | directory.MilestoneEnded | directory.MilestoneAttendanceFinal
	for name, test := range map[string]struct {
		reply    recording.Reply
		expected directory.Milestones
	}{
		"recorder is down":        {recording.Reply{Error: "down"}, attendanceFinal},
		"capture without objects": {recording.Reply{}, attendanceFinal},
		"capture with objects":    {recording.Reply{Summaries: partial}, attendanceFinal},
		"finished empty capture":  {recording.Reply{IsCaptureFinished: true}, attendanceFinal | directory.MilestoneSettled},
		"unstored objects": {
			recording.Reply{Summaries: partial, IsCaptureFinished: true, HasUnstoredObjects: true}, attendanceFinal,
		},
		"finished capture": {
			recording.Reply{Summaries: partial, IsCaptureFinished: true},
			attendanceFinal | directory.MilestoneRecordingReady | directory.MilestoneSettled,
		},
	} {
		stores := &keptEventStores{restoredStores: restoredStores{reply: test.reply}}
		stores.recorders = replay.NewRecorders(stores, func() []link.NodeID { return []link.NodeID{1} })
		library := replay.NewLibrary(stores.recorders, nil)
		synctest.Test(t, func(t *testing.T) {
			record := directory.ClassRecord{
				Route: link.ClassRoute{ID: 1, Cores: link.Cores{1}}, Ended: true, Milestones: directory.MilestoneStarted,
				EndUnixSeconds: uint32(time.Now().Add(-2 * milestones.EmptyRecordingTimeout).Unix()),
				Schedule:       directory.Schedule{IsRecorded: true},
			}
			g := newGatewayWithDirectory(stores)
			g.Recordings.GetLibrary = func() *replay.Library { return library }
			for range 5 {
				reached := g.Milestones.ObserveMilestones(t.Context(), record)
				if stores.isReleased && (reached&^record.Milestones)&directory.MilestoneRecordingReady != 0 {
					t.Errorf("%s: the release precedes the commit of MilestoneRecordingReady", name)
				}
				record.Milestones |= reached
				time.Sleep(time.Minute)
			}
			if record.Milestones != test.expected || stores.isReleased != (test.expected&directory.MilestoneSettled != 0) {
				t.Errorf("%s: milestones = %b and isReleased = %v, expected %b", name, record.Milestones, stores.isReleased, test.expected)
			}
		})
	}
}

func TestManifestIsNotFinalWhileARecorderHasAPartOnlyInMemory(t *testing.T) {
	summaries := recording.Summaries{0: {
		Start: 1, HasEnded: true, Segments: map[uint32]recording.SegmentSummary{1: {Flags: recording.HasAudio}},
		Coverage: []recording.Interval{{Start: 1, End: recording.GetSegmentStart(2)}},
	}}
	for _, isInMemory := range []bool{true, false} {
		stores := &restoredStores{reply: recording.Reply{Summaries: summaries, IsCaptureFinished: true, HasUnstoredObjects: isInMemory}}
		stores.recorders = replay.NewRecorders(stores, func() []link.NodeID { return []link.NodeID{1} })
		record := directory.ClassRecord{Route: link.ClassRoute{ID: 1}, Ended: true, Milestones: directory.MilestoneSettled}
		timeline := requireValue(replay.NewLibrary(stores.recorders, nil).ReadTimeline(t.Context(), &record))
		if timeline.IsFinal == isInMemory {
			t.Errorf("with HasUnstoredObjects %t, IsFinal is %t", isInMemory, timeline.IsFinal)
		}
	}
}
