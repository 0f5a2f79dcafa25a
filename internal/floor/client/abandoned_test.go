package client

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

func TestRetainedAnswerIsAbandonedUntilItsAuthorRepeatsIt(t *testing.T) {
	s := newScriptedShard(t)
	for attempt, silence := range []time.Duration{time.Second, time.Minute, time.Second} {
		s.submitRequest(student, class.Request{Sequence: 1, Attempt: uint32(attempt), Kind: class.RequestAnswerQuiz, QuizID: 2, Choice: 1})
		for end := s.now.Add(silence); s.now < end; s.runFor(100 * time.Millisecond) {
			s.replyAsLeader(floor.Reply{})
		}
		if timing := s.batches[len(s.batches)-1].Commands[0].Timing; timing.IsAbandoned != (silence == time.Minute) {
			t.Errorf("IsAbandoned = %t after a silence of %v", timing.IsAbandoned, silence)
		}
	}
}
