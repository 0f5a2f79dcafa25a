package recorder

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestCoverageEndsWhileOnlyAMissingCoreCanHaveTheTeacher(t *testing.T) {
	for _, test := range []struct {
		heartbeat     wire.Heartbeat
		expectedEndMs int
	}{
		{wire.Heartbeat{}, 3000}, {wire.Heartbeat{MissesCore: true, TeacherCore: 1}, 3000}, {wire.Heartbeat{MissesCore: true}, 1500},
	} {
		c := &capture{mutes: newMuteLog()}
		c.upstream = stream.NewUpstream(stream.NewHost(nil), c.route, c)
		c.HandleHeartbeat(0, nil, &wire.Heartbeat{Time: getTime(1000), TeacherCore: 2})
		for milliseconds := 1020; milliseconds <= 3000; milliseconds += 20 {
			test.heartbeat.Time = getTime(milliseconds)
			c.HandleHeartbeat(0, nil, &test.heartbeat)
		}
		if expected := getTime(test.expectedEndMs); c.heartbeatTime != expected {
			t.Errorf("with %+v the coverage ends at %d, expected %d", test.heartbeat, c.heartbeatTime, expected)
		}
	}
}

func TestRefusedObjectIsRepeatedOrMarkedAsAGap(t *testing.T) {
	const audio, video, events, coverage = recording.TrackAudio, recording.Track("video0"), recording.TrackEvents, recording.TrackCoverage
	for refused, expected := range map[recording.Track][]recording.Track{
		"": {audio, video, events, coverage}, audio: {video, events}, video: {audio, events}, events: {audio, video, coverage, events},
	} {
		archive := &objectList{refusedTrack: refused}
		c := &capture{recorder: &Recorder{config: Config{Archive: archive}}, mutes: newMuteLog(), teacherFrames: frameSet{}}
		c.extendCoverage(0, getTime(1000))
		c.extendCoverage(0, getTime(1200))
		for _, track := range []wire.Track{wire.TrackAudio, wire.GetVideoTrack(0)} {
			c.HandleFrame(0, &wire.Frame{Stream: wire.StreamID{Track: track}, Capture: getTime(1100)})
		}
		// This speaker has no grant.
		c.HandleFrame(0, &wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: 9}, Capture: getTime(1100)})
		c.addEntry(0, c.log.ApplyEvent(&class.Event{Index: 1, Stamp: getTime(1100), Kind: class.EventInvite, Slot: 1, User: "a"}))
		if len(archive.fragments) != 2 {
			t.Errorf("the journal has %v, expected the teacher's two frames", archive.fragments)
		}
		c.flushSegments(timeline.Never)
		archive.refusedTrack = ""
		c.flushSegments(timeline.Never)
		var stored []recording.Track
		for _, object := range archive.objects {
			key, _ := recording.ParsePath(object.Path)
			stored = append(stored, key.Track)
		}
		if !slices.Equal(stored, expected) || len(archive.fragments) > 0 {
			t.Errorf("with %q refused, the archive has %v and the fragments %v, expected %v", refused, stored, archive.fragments, expected)
		}
	}
}
