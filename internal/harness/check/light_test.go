package check

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// lightLesson holds six seconds of a teacher's audio and lowest video layer.
type lightLesson struct {
	record       *ClassRecord
	summary      *Summary
	audio, video []synth.Frame
}

const lightLessonEnd timeline.Instant = 6e6

func newLightLesson() *lightLesson {
	media := synth.GetReferenceMedia()
	media.TeacherVideo.Layers = media.TeacherVideo.Layers[:1]
	l := &lightLesson{record: NewClassRecord("physics", media), summary: new(Summary)}
	teacher := NewRecorder(RecorderConfig{Class: l.record, Summary: new(Summary), Author: 1, Teacher: true})
	publish := func(frames *[]synth.Frame, frame *synth.Frame) {
		teacher.RecordPublished(frame, wire.StreamID{}, true)
		*frames = append(*frames, synth.Frame{Header: frame.Header, Payload: bytes.Clone(frame.Payload)})
	}
	for source := synth.NewAudioSource(media.Audio, synth.Origin{Author: 1}, 1, 1); source.GetDeadline() < lightLessonEnd; {
		publish(&l.audio, source.GenerateFrame())
	}
	for source := synth.NewVideoSource(media.TeacherVideo, synth.Origin{Author: 1}, 1, 1); source.GetDeadline() < lightLessonEnd; {
		for _, frame := range source.GenerateFrames() {
			publish(&l.video, &frame)
		}
	}
	return l
}

// addViewer records a viewer who gets frames, each in time.
func (l *lightLesson) addViewer(kind ViewerKind, frames []synth.Frame) {
	config := RecorderConfig{Class: l.record, Summary: l.summary, Author: 2, Link: Link{Class: "clean"}, Kind: kind}
	config.Video.LayerCount = 1
	viewer := NewRecorder(config)
	for _, frame := range frames {
		presentAt, complete := frame.Capture.Add(500*time.Millisecond), &wire.Frame{Payload: frame.Payload}
		if frame.Video {
			complete.Stream.Track = wire.GetVideoTrack(0)
		}
		if kind == ViewerLight {
			viewer.JudgeFrame(presentAt, presentAt, complete)
		} else {
			viewer.PlayAudio(presentAt, complete, 1)
		}
	}
	viewer.Leave(lightLessonEnd)
	viewer.Finish()
}

func TestLightViewerCountsOnlyIntactFramesWithTheirReferences(t *testing.T) {
	l := newLightLesson()
	audio := slices.Clone(l.audio)
	audio[100], audio[110] = audio[110], audio[100]
	audio[120].Payload = append(bytes.Clone(audio[120].Payload), 0)
	keyframeIndex := slices.IndexFunc(l.video, func(f synth.Frame) bool { return f.IsKeyframe() && f.Capture > 1.5e6 })
	dependentCount := slices.IndexFunc(l.video[keyframeIndex+1:], func(f synth.Frame) bool { return f.IsKeyframe() })
	l.addViewer(ViewerLight, slices.Concat(audio, l.video[:keyframeIndex], l.video[keyframeIndex+1:]))
	measures := &l.summary.getGroup(Scope{Class: "physics", Link: "clean"}).Measures
	for id, expected := range map[metricID]uint64{
		metricCorruptFrames: 1, metricTeacherAudio: 1, metricTeacherFrames: uint64(1 + dependentCount),
	} {
		if measures[id].Failed != expected {
			t.Errorf("%s has %d failures, expected %d", metrics[id].name, measures[id].Failed, expected)
		}
	}
	for _, id := range []metricID{metricDelay, metricVoiceDrift, metricPictureDrift, metricJoin} {
		if measures[id].Total > 0 {
			t.Errorf("%s has samples of a viewer without a player", metrics[id].name)
		}
	}
}

func TestLightViewerPlaysNoFrameFromTheReleaseOn(t *testing.T) {
	const slot, grant = 1, 2
	const release timeline.ClassTime = 3e6
	record, summary := NewClassRecord("physics", synth.GetReferenceMedia()), new(Summary)
	speaker := NewRecorder(RecorderConfig{Class: record, Summary: new(Summary), Author: 1, User: "speaker", Link: Link{Class: "clean"}})
	viewer := NewRecorder(RecorderConfig{Class: record, Summary: summary, Author: 2, Link: Link{Class: "clean"}, Kind: ViewerLight})
	viewer.events.stage[slot].Grant = grant
	stream, expectedCount := wire.StreamID{Slot: slot, Grant: grant}, uint64(0)
	for source := synth.NewAudioSource(synth.GetReferenceMedia().Audio, synth.Origin{Author: 1}, 1, 1); source.GetDeadline() < 4e6; {
		frame := source.GenerateFrame()
		speaker.RecordPublished(frame, stream, true)
		viewer.JudgeFrame(frame.Capture, frame.Capture,
			&wire.Frame{Stream: stream, Capture: timeline.ClassTime(frame.Capture), Payload: frame.Payload})
		if !frame.Silent && timeline.ClassTime(frame.Capture) >= release {
			expectedCount++
		}
	}
	// The record has no grant, so every frame is expected.
	viewer.cutReleasedTracks(&class.Event{Kind: class.EventRelease, Slot: slot, Stamp: release})
	viewer.Leave(lightLessonEnd)
	viewer.Finish()
	measure := summary.getGroup(Scope{Class: "physics", Link: "clean", SpeakerLink: "clean"}).Measures[metricSpeakerAudio]
	if measure.Failed != expectedCount || expectedCount == 0 {
		t.Errorf("%d of %d frames failed, expected the %d with speech from the release on", measure.Failed, measure.Total, expectedCount)
	}
}

func TestRunFailsOnlyIfLightViewersLookBetterBeyondSamplingError(t *testing.T) {
	const viewerCount = 100
	for _, test := range []struct {
		// These are the numbers of viewers who miss a frame.
		sampledCount, lightCount int
		// absentCount light viewers are left out.
		absentCount int
		expected    Verdict
	}{{0, 0, 0, Pass}, {3, 0, 0, Pass}, {30, 0, 0, Fail}, {30, 0, 90, Pass}, {30, 22, 0, Pass}, {0, 100, 0, Pass}} {
		l := newLightLesson()
		withMiss := slices.Delete(slices.Clone(l.audio), 100, 101)
		missingCounts := map[ViewerKind]int{ViewerSampled: test.sampledCount, ViewerLight: test.lightCount, ViewerFull: 100}
		for kind, missingCount := range missingCounts {
			for index := range viewerCount {
				if index < missingCount {
					l.addViewer(kind, withMiss)
				} else if kind != ViewerLight || index >= test.absentCount {
					l.addViewer(kind, l.audio)
				}
			}
		}
		merged := new(Summary)
		merged.Merge(l.summary)
		checks := Evaluate(merged, Policy{})
		index := slices.IndexFunc(checks, func(c Check) bool { return c.Metric == "missed_teacher_audio_on_time" })
		if index < 0 || checks[index].Verdict != test.expected || !checks[index].Enforced {
			t.Errorf("%+v: the comparisons are %+v", test, merged.CompareLightViewers())
		}
	}
}
