package check

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

// newRecording returns what a correct recorder stores of the lesson.
func (l *lesson) newRecording() *recording.Part {
	part := &recording.Part{Frames: map[recording.Track][]wire.Frame{}, Coverage: []recording.Interval{{End: endlessClassTime}}}
	for _, source := range l.frames {
		frame := wire.Frame{Stream: source.stream, Sequence: source.Counter, Capture: getClassTime(source.Capture), Payload: source.Payload}
		if source.Video {
			frame.Stream.Track = wire.GetVideoTrack(int(source.Layer))
		}
		if frame.Stream.Slot == class.TeacherSlot || !source.Video && source.Capture < getInstant(releaseTime) {
			track := recording.GetTrack(frame.Stream)
			part.Frames[track] = append(part.Frames[track], frame)
		}
	}
	for _, event := range l.events {
		part.Entries = append(part.Entries, recording.Entry{Index: event.Index, Stamp: event.Stamp, Event: event})
	}
	part.Entries[0].Checkpoint = class.AppendState(nil, &class.State{Lifecycle: class.Lifecycle{HasStarted: true}})
	return part
}

// storeRecording returns the lesson's recording as objects, each of which is stored storeDelay after the end of its segment.
func (l *lesson) storeRecording() (objects []StoredObject) {
	part := l.newRecording()
	if l.editRecording != nil {
		l.editRecording(part)
	}
	addObject := func(track recording.Track, data []byte, end time.Duration) {
		objects = append(objects, StoredObject{recording.NewObject(recording.Key{Track: track}, data), end + l.storeDelay})
	}
	for track, frames := range part.Frames {
		for segment := range slices.Chunk(frames, int(recording.SegmentDuration/wire.AudioFrameDuration)) {
			addObject(track, recording.EncodeFrames(segment), segment[len(segment)-1].Capture.Sub(classClockOffset))
		}
	}
	addObject(recording.TrackEvents, recording.EncodeEntries(part.Entries), 0)
	addObject(recording.TrackCoverage, recording.EncodeIntervals(part.Coverage), 0)
	return objects
}

func withRecordingEdit(edit func(part *recording.Part, voice recording.Track)) func(*lesson) {
	return func(l *lesson) {
		l.editRecording = func(part *recording.Part) { edit(part, recording.GetTrack(wire.StreamID{Slot: 1, Grant: l.grant})) }
	}
}

var recordingViolations = []violation{
	{"recording lacks a frame", []metricID{metricRecordingAudio}, withRecordingEdit(func(part *recording.Part, _ recording.Track) {
		part.Frames[recording.TrackAudio] = slices.Delete(part.Frames[recording.TrackAudio], 300, 301)
	})},
	{"covered recording ends early", []metricID{metricRecordingGaps}, withRecordingEdit(func(part *recording.Part, _ recording.Track) {
		part.Frames[recording.TrackAudio] = part.Frames[recording.TrackAudio][:300]
	})},
	{"recording lacks an event", []metricID{metricRecordingEvents}, withRecordingEdit(func(part *recording.Part, _ recording.Track) {
		part.Entries = slices.Delete(part.Entries, 9, 10)
	})},
	{"recorded stamp is not final", []metricID{metricRecordingContent}, withRecordingEdit(func(part *recording.Part, _ recording.Track) {
		part.Entries[9].Stamp--
	})},
	{"released speech is recorded", []metricID{metricRecordingContent}, withRecordingEdit(func(p *recording.Part, voice recording.Track) {
		p.Frames[voice][len(p.Frames[voice])-1].Capture = getClassTime(getInstant(releaseTime))
	})},
	{
		"recording lacks tracks",
		[]metricID{metricRecordingVideo, metricRecordingSpeech},
		withRecordingEdit(func(part *recording.Part, voice recording.Track) {
			part.Frames[voice], part.Frames["video0"] = nil, nil
		}),
	},
	{"recording is stored late", []metricID{metricRecordingDelay}, func(l *lesson) { l.storeDelay = 6 * time.Second }},
}
