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

func TestAmbiguousPositionIsOnTheOldClockOnlyAfterTheQuizsTrueTime(t *testing.T) {
	// A step of 4 s extends a quiz that was open from 10 s to 15 s. The position 17 s is late on the old clock, and timely on the new.
	for sentSeconds, expectsFailure := range map[float64]bool{13.5: true, 15.5: true, 18: false} {
		quiz := class.QuizState{ID: 1, Quiz: class.Quiz{Duration: 5 * time.Second}, ClosesAt: getClassTime(getInstant(15))}
		a := audit{classData: &classData{}, measures: new([metricCount]Measure)}
		sent, closesAt := getInstant(sentSeconds), getClassTime(getInstant(19))
		a.QuizCalls = []quizCall{
			{Quiz: 1, Kind: class.RequestOpenQuiz, Answered: getInstant(10)},
			{Quiz: 1, Position: getClassTime(getInstant(17)), Sent: sent, Answered: sent, Refusal: class.RefusalQuizClosed},
		}
		a.markTapsOnTheOldClock(&quiz, closesAt)
		quiz.ClosesAt = closesAt
		a.auditQuizAnswer(&quiz, &a.QuizCalls[1], 0, timeline.Never)
		if hasFailed := a.measures[metricQuizAnswerErrors].Failed > 0; hasFailed != expectsFailure {
			t.Errorf("the refusal of a tap at %v s fails: %v, expected %v", sentSeconds, hasFailed, expectsFailure)
		}
	}
}
