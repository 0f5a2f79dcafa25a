package check

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestOutageOfTheTeachersLinkExcusesNoQuizAnswer(t *testing.T) {
	for state, expected := range map[PathState]bool{{}: true, {IsAlive: true}: false, {LacksOnlyTeacherLink: true}: false} {
		r := newFailoverRecorder()
		r.config.DescribePath = func(_, _ timeline.Instant) PathState { return state }
		r.RecordRequest(getInstant(5), 1, &class.Request{Kind: class.RequestAnswerQuiz, QuizID: 1, Choice: 1})
		status := &class.QuizStatus{Choice: 1, IsLate: true}
		r.HandleAnswer(getInstant(9), &class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted, Quiz: status})
		if isExcused := r.config.Class.data.QuizCalls[0].IsExcused; isExcused != expected {
			t.Errorf("IsExcused = %v for %+v, expected %v", isExcused, state, expected)
		}
	}
}
