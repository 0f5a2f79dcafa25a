package check

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func matchFinalEvent(s *step) bool { return s.event != nil && s.time >= getInstant(25) }

func (l *lesson) delayEventsIntoDrain() { l.viewer.delaySteps(6*time.Second, matchFinalEvent) }

// The drain only moves failures between the two rows. An event behind a gap stays lost.
func TestDrainTellsOverdueEventsFromLostOnes(t *testing.T) {
	undrained := newLesson()
	undrained.viewer.deleteSteps(matchFinalEvent)
	missingCount := int(findCheck(t, undrained.evaluateChecks(), metricLostEvents).Value)
	if missingCount < 10 {
		t.Fatalf("%d events are lost without a drain, expected at least 10", missingCount)
	}
	for _, deliveredCount := range []int{0, 3, missingCount} {
		l := newLesson()
		gapIndex := int(l.viewer.findStep(matchFinalEvent).event.Index) + deliveredCount
		l.delayEventsIntoDrain()
		l.viewer.deleteSteps(func(s *step) bool { return s.event != nil && int(s.event.Index) == gapIndex })
		checks := l.evaluateChecks()
		expectValue(t, checks, metricOverdueEvents, float64(deliveredCount))
		expectValue(t, checks, metricLostEvents, float64(missingCount-deliveredCount))
		withoutRules := Evaluate(l.computeSummary(), Policy{})
		overdue, lost := findCheck(t, withoutRules, metricOverdueEvents), findCheck(t, withoutRules, metricLostEvents)
		if overdue.HasFailed() != (deliveredCount > 0) || lost.HasFailed() != (deliveredCount < missingCount) ||
			!overdue.Safety || !lost.Safety {
			t.Errorf("%d of %d events delivered in the drain: %+v and %+v", deliveredCount, missingCount, overdue, lost)
		}
	}
}

func TestPagesAreLostUnlessAllArriveInTheDrain(t *testing.T) {
	for deliveredCount, expectedLostCount := range []uint64{1, 1, 0} {
		r, _ := newHandoffEvaluator(Link{})
		r.events.missingPages.Add(0)
		r.events.missingPages.Add(1)
		r.Leave(getInstant(40))
		for page := range uint16(deliveredCount) {
			r.ApplyPage(getInstant(41), &class.PageImage{Page: page})
		}
		r.evaluateLostEvents()
		lost, overdue := r.windows[0].group.Measures[metricLostEvents], r.windows[0].group.Measures[metricOverdueEvents]
		if lost.Failed != expectedLostCount || overdue.Failed != 1-expectedLostCount {
			t.Errorf("%d of 2 pages delivered: %d lost and %d overdue", deliveredCount, lost.Failed, overdue.Failed)
		}
	}
}

func TestNoWaitAtAFullRelayExcusesMissingEvents(t *testing.T) {
	for firstAudioTime, expectedLostCount := range map[timeline.Instant]uint64{timeline.Never: 1, getInstant(1): 1} {
		r, _ := newHandoffEvaluator(Link{})
		r.firstAudioTime = firstAudioTime
		r.config.Class.data.Events = []eventRecord{{}, {Acknowledgements: []acknowledgement{{Time: getInstant(20)}}}}
		r.events.index = 0
		r.windows[0].group.Scope.Targets = overloadTarget
		r.RecordWaiting(getInstant(10), true)
		r.Leave(getInstant(40))
		r.evaluateLostEvents()
		if lost := r.windows[0].group.Measures[metricLostEvents]; r.wait.endedAt != timeline.Never || lost.Failed != expectedLostCount {
			t.Errorf("first audio at %v: %d lost events in %+v, expected %d", firstAudioTime, lost.Failed, r.wait, expectedLostCount)
		}
	}
}

func TestOnlyAJoinersRefusalInAnOverloadExcusesMissingEvents(t *testing.T) {
	for _, test := range []struct {
		firstAudioTime, overloadEnd timeline.Instant
		expectedLostCount           uint64
	}{
		{timeline.Never, getInstant(40), 0},
		{timeline.Never, getInstant(15), 1},
		{getInstant(1), getInstant(40), 1},
	} {
		r, _ := newHandoffEvaluator(Link{})
		r.firstAudioTime = test.firstAudioTime
		r.config.Class.data.Events = []eventRecord{{}, {Acknowledgements: []acknowledgement{{Time: getInstant(20)}}}}
		r.events.index = 0
		overload := window{interval: interval{0, test.overloadEnd}, group: &Group{Scope: Scope{Targets: overloadTarget}}}
		r.windows = append(r.windows, overload)
		r.RecordWaiting(getInstant(10), true)
		r.RecordRefusal(getInstant(39))
		r.Leave(getInstant(40))
		r.evaluateLostEvents()
		if lost := r.windows[0].group.Measures[metricLostEvents]; lost.Failed != test.expectedLostCount {
			t.Errorf("%+v: %d lost events", test, lost.Failed)
		}
	}
}
