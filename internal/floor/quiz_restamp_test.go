package floor

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestClientWithAnEarlierStampLearnsTheFinalClose(t *testing.T) {
	s := newTestShard(t)
	s.claimEpoch(0, teacher.Session, toClassTime(10))
	request := newOpenQuiz(20*time.Second, 1)
	request.Sequence = 1
	s.applyRequest(teacher, request)
	s.claimEpochAs("", 15)
	requireClose := func(expected timeline.ClassTime) {
		var seen class.QuizState
		for _, event := range s.ReadUpdate(testRoute.ID, 1).Events {
			if event.Kind == class.EventQuizOpen {
				event.Stamp = toClassTime(11)
			}
			if event.Stamp != 0 {
				seen.Apply(&event.Event)
			}
		}
		if final := s.getPrompts().Quiz.ClosesAt; seen.ClosesAt != final || final != expected {
			t.Errorf("the quiz closes at %d for the client and at %d in the log, expected %d", seen.ClosesAt, final, expected)
		}
	}
	requireClose(class.MaxStamp)
	s.reportStamp(11, s.classes[testRoute.ID].head.Index, toClassTime(28), true)
	requireClose(toClassTime(48))
}
