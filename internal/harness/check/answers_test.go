package check

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/timeline"
)

// newFailoverRecorder returns a student's recorder. The floor leader fails at 10 s, and writes resume at 11 s. The quorum is
// lost from 22 s to 25 s, and writes resume at 26 s. Another fault lasts for the whole scenario.
func newFailoverRecorder() *Recorder {
	r := NewRecorder(RecorderConfig{
		Class: NewClassRecord("physics", synth.Media{}), Summary: new(Summary), User: "a", Link: Link{Class: "clean"},
		Start: getInstant(0), ScenarioEnd: getInstant(60),
		DescribePath: func(_, end timeline.Instant) PathState {
			return PathState{IsAlive: end < getInstant(38), IsClean: true, HasFault: true}
		},
	})
	r.AddWindow(Window{Name: "kill", Targets: []string{"T11"}, Start: getInstant(10), End: getInstant(20)})
	r.AddWindow(Window{Name: "pause", Targets: []string{"T12"}, Start: getInstant(22), End: getInstant(25)})
	for index, seconds := range []float64{11, 26, 34, 37} {
		acknowledged := acknowledgement{Submitted: getInstant(seconds - 0.5), Time: getInstant(seconds)}
		r.config.Class.data.getEvent(class.EventIndex(index + 1)).Acknowledgements = []acknowledgement{acknowledged}
	}
	return r
}

// finishAt40Seconds leaves 2 s after the path has ended, and returns the measure of id.
func (r *Recorder) finishAt40Seconds(id metricID) Measure {
	r.Leave(getInstant(40))
	r.Finish()
	if id == metricQuorumlessHandAnswer {
		return r.windows[2].group.Measures[id]
	}
	return r.windows[0].group.Measures[id]
}

func TestTapIsASampleOfExactlyOneRow(t *testing.T) {
	const hand, quiz = class.RequestRaiseHand, class.RequestAnswerQuiz
	for _, test := range []struct {
		kind           class.RequestKind
		sent, answered float64
		expected       metricID
		isPassed       bool
	}{
		{hand, 9.9, 13, metricHandsResumed, true},
		{hand, 10.9, 13.1, metricHandsResumed, false},
		{hand, 9.4, 11, metricHandAnswer, false},
		{hand, 11.1, 11.7, metricHandAnswer, false},
		{hand, 24.9, 25.3, metricQuorumlessHandAnswer, true},
		{hand, 25.1, 28.1, metricHandsResumed, false},
		{hand, 26.1, 26.7, metricHandAnswer, false},
		{quiz, 5, 5.5, metricQuizAnswer, true},
		{quiz, 5, 5.6, metricQuizAnswer, false},
		{quiz, 12, 12.6, metricQuizAnswer, false},
		{quiz, 9.9, 12.9, metricQuizAnswerFailover, true},
		{quiz, 10.9, 13.1, metricQuizAnswerFailover, false},
	} {
		r := newFailoverRecorder()
		r.RecordRequest(getInstant(test.sent), 1, &class.Request{Kind: test.kind, QuizID: 1, Choice: 1})
		r.HandleAnswer(getInstant(test.answered), &class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted})
		ids := []metricID{metricHandAnswer, metricHandsResumed, metricQuorumlessHandAnswer, metricQuizAnswer, metricQuizAnswerFailover}
		ids = slices.DeleteFunc(ids, func(id metricID) bool { return r.finishAt40Seconds(id).Total == 0 })
		c := findCheck(t, Evaluate(r.config.Summary, Policy{}), test.expected)
		if len(ids) != 1 || ids[0] != test.expected || c.Passed != test.isPassed {
			t.Errorf("%+v: the metrics %v have samples, and the row is %+v", test, ids, c)
		}
	}
}

func TestClientThatLeavesDuringAFaultIsOwedWhatItsPathCouldDeliver(t *testing.T) {
	if lostCount := newFailoverRecorder().finishAt40Seconds(metricLostEvents).Failed; lostCount != 3 {
		t.Errorf("%d events are lost, expected the 3 that were acknowledged 2 s before the path ended", lostCount)
	}
	for kind, id := range map[class.RequestKind]metricID{
		class.RequestRaiseHand: metricHandErrors, class.RequestAnswerQuiz: metricQuizAnswerErrors,
	} {
		for sent, expected := range map[float64]uint64{30: 1, 36.5: 0} {
			for _, isPending := range []bool{false, true} {
				r := newFailoverRecorder()
				r.RecordRequest(getInstant(sent), 1, &class.Request{Kind: kind, QuizID: 1, Choice: 1})
				if isPending {
					r.HandleAnswer(getInstant(sent), &class.Answer{Sequence: 1, Outcome: class.OutcomePending})
				}
				if lostCount := r.finishAt40Seconds(id).Failed; lostCount != expected {
					t.Errorf("%s = %d for a tap at %v s, isPending %v, expected %d", metrics[id].name, lostCount, sent, isPending, expected)
				}
			}
		}
	}
}

func TestHandIsUnknownAfterAnInvitationAtTheInstantOfItsTap(t *testing.T) {
	r := newFailoverRecorder()
	r.RecordRequest(getInstant(5), 1, &class.Request{Kind: class.RequestRaiseHand})
	r.ApplyEvent(getInstant(5), &class.Event{Index: 1, Stamp: 1, Kind: class.EventInvite, Slot: 1, User: "a"})
	r.ApplyEvent(getInstant(5), &class.Event{Index: 2, Stamp: 2, Kind: class.EventRelease, Slot: 1, User: "a"})
	r.HandleAnswer(getInstant(5.1), &class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted})
	r.RecordHandQueue(getInstant(6), []class.Hand{{User: "a"}})
	if c := findCheck(t, Evaluate(r.config.Summary, Policy{}), metricHandQueue); !c.Passed {
		t.Errorf("%+v, expected it to pass", c)
	}
}
