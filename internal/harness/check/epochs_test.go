package check

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// replaceStroke turns the first stroke from the time start, and its request, into event at every client.
func (l *lesson) replaceStroke(start float64, event class.Event) *class.Event {
	stroke := l.viewer.findStep(matchStroke(start)).event
	event.Index, event.Stamp = stroke.Index, stroke.Stamp
	*stroke = event
	sequence := uint32(event.Index)
	l.teacher.deleteSteps(func(s *step) bool {
		return s.request != nil && s.request.Sequence == sequence || s.answer != nil && s.answer.Sequence == sequence
	})
	return stroke
}

// openEpoch opens an epoch of holder at the time start, which inherits inheritedCount events. Later frames have its mark.
func (l *lesson) openEpoch(start float64, user class.UserID, inheritedCount class.EventIndex) *class.Event {
	epoch := l.replaceStroke(start, class.Event{Kind: class.EventEpoch, User: user, Holder: 1})
	epoch.FinalIndex = epoch.Index - 1 - inheritedCount
	for _, c := range l.getClients() {
		applied := c.findStep(func(s *step) bool { return s.event == epoch }).time
		for index := range c.steps {
			if s := &c.steps[index]; s.time >= applied {
				s.mark = epoch.Index
			}
		}
	}
	return epoch
}

// playWithoutRelease makes the viewer miss the release, and play the speaker's frame from lateness after it.
func (l *lesson) playWithoutRelease(lateness time.Duration) {
	release := l.viewer.findStep(func(s *step) bool { return s.event != nil && s.event.Kind == class.EventRelease }).event
	l.viewer.deleteSteps(func(s *step) bool { return s.event != nil && s.event.Index >= release.Index })
	frame := l.student.findStep(
		func(s *step) bool { return s.published != nil && s.published.Capture >= getInstant(releaseTime) },
	).published
	l.viewer.steps = append(l.viewer.steps, step{time: frame.Capture.Add(audienceDelay), frame: frame, rate: 1, captureShift: lateness})
}

var epochViolations = []violation{
	{"core takes the epoch from a present teacher", []metricID{metricNeedlessEpochs}, func(l *lesson) { l.openEpoch(20, "", 0) }},
	{"teacher claims its own epoch again", []metricID{metricNeedlessEpochs}, func(l *lesson) {
		l.openEpoch(15, "teacher", 0)
		l.openEpoch(20, "teacher", 0)
	}},
	{"frames of the earlier epoch", []metricID{metricLateEvents}, func(l *lesson) {
		l.replaceStroke(20, class.Event{Kind: class.EventEpoch, User: "teacher", Holder: 1})
	}},
	{"strokes of a later epoch applied after their frames", []metricID{metricLateEvents}, func(l *lesson) {
		l.openEpoch(15, "teacher", 0)
		l.viewer.delaySteps(40*time.Millisecond, matchStroke(20))
	}},
	{"speaker played briefly without the release", []metricID{metricUninformedStreams}, func(l *lesson) { l.playWithoutRelease(0) }},
	{"speaker played on without the release", []metricID{metricNonSpeakers}, func(l *lesson) { l.playWithoutRelease(maxReleaseDelay) }},
}

func TestEpochsExplainWhatTheClockAloneWouldFail(t *testing.T) {
	for name, testCase := range map[string]struct {
		id   metricID
		edit func(l *lesson)
	}{
		"a viewer is cut off in the earlier epoch": {metricLateEvents, func(l *lesson) {
			epoch := l.openEpoch(20, "teacher", 1)
			l.viewer.deleteSteps(func(s *step) bool { return s.event != nil && s.event.Index >= epoch.Index-1 })
			for index := range l.viewer.steps {
				l.viewer.steps[index].mark = 0
			}
		}},
		"a viewer lacks a release for a second": {metricNonSpeakers, func(l *lesson) { l.playWithoutRelease(time.Second) }},
		"a core takes the epoch in the teacher's outage": {metricNeedlessEpochs, func(l *lesson) {
			l.teacher.config.Link.Uplink = makeOutage(18.5, 20)
			l.openEpoch(20, "", 0)
		}},
	} {
		l := newLesson()
		testCase.edit(l)
		if c := findCheck(t, l.evaluateChecks(), testCase.id); !c.Passed {
			t.Errorf("%s: expected a pass: %+v", name, c)
		}
	}
}

func TestNextSpeakerOfASlotWaitsUntilEveryClientHasStoppedTheLast(t *testing.T) {
	var data classData
	kinds := []class.EventKind{class.EventInvite, class.EventGrant, class.EventRelease, class.EventInvite, class.EventGrant}
	for index, kind := range slices.All(kinds) {
		data.addEvent(&class.Event{Index: class.EventIndex(index + 1), Stamp: classClockOffset, Kind: kind, Slot: 1, User: "student"})
	}
	if first, second := data.findSpeakerStart(2), data.findSpeakerStart(5); first != classClockOffset ||
		second.Sub(first) != maxReleaseDelay {
		t.Errorf("the speakers may start at %d and %d", first, second)
	}
}
