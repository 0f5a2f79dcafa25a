package floor

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

func TestClientWithAnEarlierStampLearnsTheFinalClose(t *testing.T) {
	s := newTestShard(t)
	s.claimEpoch(0, teacher.Session, toClassTime(10))
	request := newOpenQuiz(20*time.Second, 1)
	request.Sequence = 1
	s.applyRequest(teacher, request)
	s.claimEpochAs("", 15)
	var seen class.QuizState
	for _, event := range s.ReadUpdate(testRoute.ID, 1).Events {
		if event.Kind == class.EventQuizOpen {
			event.Stamp = toClassTime(11)
		}
		seen.Apply(&event.Event)
	}
	if final := s.getPrompts().Quiz.ClosesAt; seen.ClosesAt != final || final != toClassTime(35) {
		t.Errorf("the quiz closes at %d for the client and at %d in the log, expected %d", seen.ClosesAt, final, toClassTime(35))
	}
}
