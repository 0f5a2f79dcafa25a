package playout

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	lightTarget = 500 * time.Millisecond
	// notJudged and notPresented are results of lightFixture.getDelay.
	notJudged, notPresented time.Duration = -1, -2
)

// lightFixture runs a light player whose local clock equals the class time.
type lightFixture struct {
	*Player
	now    timeline.Instant
	delays map[timeline.ClassTime]time.Duration
}

func newLightFixture(t *testing.T) *lightFixture {
	f := &lightFixture{Player: NewPlayer(discardingOutput{}, self), now: timeline.Instant(classStart)}
	f.delays = map[timeline.ClassTime]time.Duration{}
	f.SetFrameJudge(f)
	f.HandleSnapshot(f.now, &class.State{Index: 1}, nil)
	f.advanceBy(0)
	if delay := f.addAudio(0, 100*time.Millisecond, false); delay != lightTarget {
		t.Fatalf("an early frame has the delay %v, expected the target", delay)
	}
	return f
}

type discardingOutput struct{ Output }

func (discardingOutput) ApplySnapshot(timeline.Instant, []byte)    {}
func (discardingOutput) ApplyEvent(timeline.Instant, *class.Event) {}

func (f *lightFixture) JudgeFrame(_, presentAt timeline.Instant, frame *wire.Frame) {
	f.delays[frame.Capture] = notPresented
	if presentAt != timeline.Never {
		f.delays[frame.Capture] = timeline.ClassTime(presentAt).Sub(frame.Capture)
	}
}

func (f *lightFixture) advanceBy(duration time.Duration) {
	f.now = f.now.Add(duration)
	f.Advance(f.now, timeline.ClassTime(f.now), Goal{Target: lightTarget, Limit: MaxDelay})
}

func (f *lightFixture) getDelay(frame *wire.Frame) time.Duration {
	if delay, isJudged := f.delays[frame.Capture]; isJudged {
		return delay
	}
	return notJudged
}

// addFrame passes frame to the player at the given age, and returns its delay.
func (f *lightFixture) addFrame(frame *wire.Frame, age time.Duration) time.Duration {
	frame.Capture = timeline.ClassTime(f.now).Add(-age)
	delete(f.delays, frame.Capture)
	f.HandleFrame(f.now, frame)
	return f.getDelay(frame)
}

func (f *lightFixture) addAudio(sequence uint32, age time.Duration, isSilent bool) time.Duration {
	return f.addFrame(&wire.Frame{Sequence: sequence, Silent: isSilent}, age)
}

func makeTeacherPicture(eventIndex class.EventIndex) *wire.Frame {
	return &wire.Frame{Stream: wire.StreamID{Track: wire.GetVideoTrack(0)}, EventIndex: eventIndex}
}

func TestLightPlayerJudgesFramesByThePlayoutDeadline(t *testing.T) {
	const ms = time.Millisecond
	f := newLightFixture(t)
	// Each step is judged after those before it.
	for _, step := range []struct {
		name            string
		delay, expected time.Duration
	}{
		{"a late first picture", f.addFrame(makeTeacherPicture(1), 700*ms), 700 * ms},
		{"a picture within its lateness", f.addFrame(makeTeacherPicture(1), 590*ms), 590 * ms},
		{"a later picture", f.addFrame(makeTeacherPicture(1), 610*ms), notPresented},
		{"silence behind a newer frame", f.addAudio(1, 800*ms, true), notPresented},
		{"speech beyond the limit", f.addAudio(2, MaxDelay+ms, false), notPresented},
		{"speech for which the voice stalls", f.addAudio(3, 800*ms, false), 800 * ms},
		{"a picture of the stalled voice", f.addFrame(makeTeacherPicture(1), 700*ms), 800 * ms},
	} {
		if step.delay != step.expected {
			t.Errorf("%s has the delay %v, expected %v", step.name, step.delay, step.expected)
		}
	}
	f.advanceBy(time.Second)
	if delay := f.addFrame(makeTeacherPicture(1), 700*ms); delay != notPresented {
		t.Errorf("a late picture has the delay %v after the voice has caught up", delay)
	}
}

func TestLightPlayerHoldsFramesForTheirEvents(t *testing.T) {
	f := newLightFixture(t)
	picture, voice := makeTeacherPicture(2), &wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: 3}}
	if f.addFrame(picture, 100*time.Millisecond) != notJudged || f.addFrame(voice, 90*time.Millisecond) != notJudged {
		t.Fatalf("frames were judged before their events: %v", f.delays)
	}
	f.advanceBy(450 * time.Millisecond)
	f.HandleEvent(f.now, &class.Event{Kind: class.EventBoard, Index: 2, Stamp: picture.Capture})
	f.advanceBy(0)
	if delay := f.getDelay(picture); delay != 550*time.Millisecond || f.getDelay(voice) != notJudged {
		t.Errorf("the picture has the delay %v, expected the age at its event's arrival, and the voice %v", delay, f.getDelay(voice))
	}
	if f.advanceBy(time.Second); f.getDelay(voice) != notPresented {
		t.Errorf("a voice without its grant has the delay %v", f.getDelay(voice))
	}
}

func TestLightPlayerAsksForTheOldestMissingFrameAndThenCountsIt(t *testing.T) {
	const missingSequence, age = 2, 100 * time.Millisecond
	f := newLightFixture(t)
	missingCapture := classStart.Add(missingSequence*wire.AudioFrameDuration - age)
	for sequence := uint32(1); sequence < 60; sequence++ {
		if f.advanceBy(wire.AudioFrameDuration); sequence != missingSequence && sequence != 5 {
			f.addAudio(sequence, age, false)
		}
		if sequence == 10 {
			f.addAudio(5, age+5*wire.AudioFrameDuration, false)
		}
		if f.advanceBy(0); sequence == 40 && (f.GetOldestNeeded() != missingCapture || f.GetMissedFrameCount() != 0) {
			t.Errorf("GetOldestNeeded() = %d with %d missed frames, expected %d and 0",
				f.GetOldestNeeded(), f.GetMissedFrameCount(), missingCapture)
		}
	}
	if f.GetMissedFrameCount() != 1 {
		t.Errorf("GetMissedFrameCount() = %d, expected 1", f.GetMissedFrameCount())
	}
}
