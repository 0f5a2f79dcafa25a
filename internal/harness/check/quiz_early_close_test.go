package check

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

func TestEarlyCloseFailsAlthoughTheTapHasTheSteppedClock(t *testing.T) {
	// The quiz is open from 10 s to 15 s. A step of 10 min has moved the position of the tap.
	for name, test := range map[string]struct {
		sentSeconds, answeredSeconds, closeRequestSeconds float64
		isExcused, expectsFailure                         bool
	}{
		"timely tap":                   {sentSeconds: 14.9, answeredSeconds: 15, expectsFailure: true},
		"tap before the reveal is due": {sentSeconds: 15.1, answeredSeconds: 17.9, expectsFailure: true},
		"late tap":                     {sentSeconds: 15.1, answeredSeconds: 18.1},
		"slow timely tap":              {sentSeconds: 14.9, answeredSeconds: 19, expectsFailure: true},
		"after a requested close":      {sentSeconds: 13, answeredSeconds: 15.1, closeRequestSeconds: 12},
		"short outage":                 {sentSeconds: 13, answeredSeconds: 16, isExcused: true, expectsFailure: true},
		"outage past the reveal":       {sentSeconds: 13, answeredSeconds: 19, isExcused: true},
	} {
		quiz := class.QuizState{ID: 1, Quiz: class.Quiz{Duration: 5 * time.Second}, ClosesAt: getClassTime(getInstant(15))}
		calls := []*quizCall{{Kind: class.RequestOpenQuiz, Sent: getInstant(10)}, {
			Kind: class.RequestAnswerQuiz, Choice: 1, Position: getClassTime(getInstant(600 + test.sentSeconds)),
			Sent: getInstant(test.sentSeconds), Answered: getInstant(test.answeredSeconds),
			Status: &class.QuizStatus{Choice: 1, IsLate: true}, IsExcused: test.isExcused,
		}}
		if test.closeRequestSeconds != 0 {
			calls = append(calls, &quizCall{Kind: class.RequestCloseQuiz, Sent: getInstant(test.closeRequestSeconds)})
		}
		a := audit{classData: &classData{}, measures: new([metricCount]Measure)}
		a.auditQuiz(quiz.ID, &quiz, calls)
		if hasFailed := a.measures[metricQuizAnswerErrors].Failed > 0; hasFailed != test.expectsFailure {
			t.Errorf("%s: the late mark fails: %v, expected %v", name, hasFailed, test.expectsFailure)
		}
	}
}
