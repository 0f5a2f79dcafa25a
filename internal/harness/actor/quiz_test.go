package actor

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/scenario"
)

func TestStudentAwaitsAQuizOnlyFromItsOpeningUntilItAppears(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 60s\nlinks: {clean: 1}\n" +
		"classes: [{viewers: 1, quizzes: [{at: 20s, duration: 15s, answers: {at: 22s, over: 5s, share: 1}}]}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.Expand(s)
	taker := &NewPopulation(plan).NewGroup(1).NewActor(&plan.Clients[1]).behavior.(*student).quizzes
	for actionAt, expected := range map[time.Duration]bool{19 * time.Second: false, 21 * time.Second: true} {
		taker.actionAt = toTrueTime(actionAt)
		if taker.awaitsEvent() != expected {
			t.Errorf("next action at %v: awaitsEvent = %v", actionAt, !expected)
		}
	}
	taker.actionAt = toTrueTime(21 * time.Second)
	taker.startQuiz(7, &class.Quiz{Text: "0"})
	if taker.awaitsEvent() {
		t.Error("awaitsEvent = true after the only quiz has appeared")
	}
	taker.isLate = true
	if !taker.awaitsEvent() {
		t.Error("awaitsEvent = false for a student who taps at the reveal")
	}
}

func TestTeacherOpensAQuizOnceAlthoughItsAnswerIsFirstPending(t *testing.T) {
	host := quizHost{sequence: 5}
	host.handleAnswer(&class.Answer{Sequence: 5, Outcome: class.OutcomePending})
	host.handleAnswer(&class.Answer{Sequence: 5, Outcome: class.OutcomeAccepted, Index: 9})
	if host.readID != 9 || host.nextIndex != 1 {
		t.Errorf("the teacher reads quiz %d and opens number %d next, expected 9 and 1", host.readID, host.nextIndex)
	}
}
