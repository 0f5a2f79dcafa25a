package recorder

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// finishedObjectList is an objectList that takes the state of one class.
type finishedObjectList struct {
	objectList
	isFinished bool
}

func (l *finishedObjectList) SetCaptureFinished(_ class.ID, isFinished bool) {
	l.isFinished = isFinished
}
func (*finishedObjectList) SetClassState(class.ID, bool)                                    {}
func (*finishedObjectList) SetRecordingSettings(class.ID, floordirectory.RecordingSettings) {}

// backlogMesh collects the cores that have got a request, and reaches no other node.
type backlogMesh struct {
	askedCores []link.NodeID
	positions  []recording.BacklogPosition
}

func (m *backlogMesh) Send(to link.Address, message []byte) {
	if position, isRequest := recording.DecodeBacklogRequest(message); isRequest {
		m.askedCores, m.positions = append(m.askedCores, to.Node), append(m.positions, position)
	}
}

type silentNetwork struct{ link.Network }

func (silentNetwork) Dial(link.Address, link.ClassRoute) link.ConnID { return 1 }
func (silentNetwork) IsAnswered(link.ConnID) bool                    { return false }
func (silentNetwork) Close(link.ConnID)                              {}

func TestCaptureReadsEveryCoreThatAnswersBeforeItsBacklogExpires(t *testing.T) {
	// Only teacherCore has a frame, and it is silent until returnDelay after the end.
	const teacherCore = 1
	for name, test := range map[string]struct {
		cores, laterCores, replacedCores link.Cores
		returnDelay                      time.Duration
	}{
		"current core":                {link.Cores{1, 2}, link.Cores{1, 2}, link.Cores{}, 9 * time.Minute},
		"replaced during the capture": {link.Cores{1, 2}, link.Cores{4, 2}, link.Cores{3}, 2 * time.Minute},
		"replaced before the capture": {link.Cores{3, 2}, link.Cores{3, 2}, link.Cores{1}, 0},
		"dead core":                   {link.Cores{1, 2}, link.Cores{1, 2}, link.Cores{}, time.Hour},
	} {
		archive, mesh := &finishedObjectList{}, &backlogMesh{}
		r := New(Config{
			Archive: archive, Floor: floorclient.Config{Shards: [][]link.NodeID{{9}}, Directory: []link.NodeID{9}},
			GetUnixTime: func(timeline.Instant) time.Time { return time.Unix(0, 0) },
		}, silentNetwork{}, mesh, mesh)
		endAt := timeline.Instant(0).Add(time.Second)
		record := floordirectory.ClassRecord{Route: link.ClassRoute{ID: 1, Cores: test.cores}}
		r.captureRunningClass(endAt, &record)
		record.Route.Cores, record.ReplacedCores = test.laterCores, test.replacedCores
		r.captureRunningClass(endAt, &record)
		r.captures[0].applyEvent(endAt, &class.Event{Index: 1, Stamp: getTime(2000), Kind: class.EventEnd})
		r.updateCaptures(endAt, nil)
		now := endAt
		for ; !archive.isFinished && now.Sub(endAt) < time.Hour; now = now.Add(tickInterval) {
			r.Advance(now)
			for _, core := range mesh.askedCores {
				reply := recording.BacklogReply{Next: recording.BacklogPosition{Class: 1}, Frames: recording.EncodeFrames(nil)}
				if core == teacherCore {
					frame := wire.Frame{Stream: wire.StreamID{Track: wire.TrackAudio}, Capture: getTime(1000)}
					reply.Frames = recording.EncodeFrames([]wire.Frame{frame})
				}
				if core != teacherCore || now.Sub(endAt) >= test.returnDelay {
					r.GetMessageHandler(CapturePort).HandleMessage(now, link.Address{Node: core}, recording.EncodeBacklogReply(reply))
				}
			}
			mesh.askedCores = nil
		}
		hasAudio := slices.ContainsFunc(archive.objects, func(object recording.Object) bool {
			key, _ := recording.ParsePath(object.Path)
			return key.Track == recording.TrackAudio
		})
		lateness := now.Sub(endAt) - min(test.returnDelay, recording.BacklogDuration)
		if hasAudio != (test.returnDelay < recording.BacklogDuration) || lateness < 0 || lateness > 2*time.Second {
			t.Errorf("%s: the capture is finished %s after the end, and hasAudio = %v", name, now.Sub(endAt), hasAudio)
		}
	}
}
