package check

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestExtensionExcusesOnlyARefusalAfterTheOldClose(t *testing.T) {
	convertSeconds := func(seconds float64) timeline.ClassTime { return getClassTime(getInstant(seconds)) }
	// A step of 60 s extends a quiz that was open from 10 s to 15 s.
	for seconds, expectsFailure := range map[float64]bool{14: true, 16: false, 72: true} {
		quiz := class.QuizState{ID: 1, Quiz: class.Quiz{Duration: 5 * time.Second}, ClosesAt: convertSeconds(15)}
		a := audit{classData: &classData{}, measures: new([metricCount]Measure)}
		a.QuizCalls = []quizCall{{Quiz: 1, Position: convertSeconds(seconds), Refusal: class.RefusalQuizClosed}}
		a.markTapsOnTheOldClock(&quiz, convertSeconds(75))
		quiz.ClosesAt = convertSeconds(75)
		a.auditQuizAnswer(&quiz, &a.QuizCalls[0], 0, timeline.Never)
		if hasFailed := a.measures[metricQuizAnswerErrors].Failed > 0; hasFailed != expectsFailure {
			t.Errorf("a refusal at position %v s fails: %v, expected %v", seconds, hasFailed, expectsFailure)
		}
	}
}
