package check

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
)

// The indexes of the calls of newQuizData.
const (
	callFirst = iota + 1
	callSecondTap
	callRead
	callLastMoment
	callLate
	callAfterReveal
)

// newQuizData returns a correct quiz that is open from 10 s to 15 s, and is revealed at 18 s.
func newQuizData() *classData {
	data := &NewClassRecord("physics", synth.Media{}).data
	data.End = getClassTime(getInstant(30))
	for _, event := range []class.Event{
		{Index: 1, Stamp: getClassTime(getInstant(10)), Kind: class.EventQuizOpen, Quiz: &class.Quiz{
			Text: "q", Options: []string{"a", "b"}, Duration: 5 * time.Second,
		}},
		{Index: 2, Stamp: getClassTime(getInstant(15)), Kind: class.EventQuizClose},
		{Index: 3, Stamp: getClassTime(getInstant(18)), Kind: class.EventQuizReveal, Results: &class.QuizResults{
			Correct: 2, Counts: [class.MaxOptionCount]uint32{1, 1},
		}},
	} {
		data.addEvent(&event)
	}
	newTap := func(user class.UserID, seconds float64, choice, recorded class.Choice, refusal class.Refusal) quizCall {
		return quizCall{
			User:       user,
			Kind:       class.RequestAnswerQuiz,
			Quiz:       1,
			Choice:     choice,
			Position:   getClassTime(getInstant(seconds - 0.9)),
			Sent:       getInstant(seconds),
			Answered:   getInstant(seconds + 0.1),
			Refusal:    refusal,
			Status:     &class.QuizStatus{Choice: recorded, IsLate: seconds > 17},
			HadResults: seconds > 18,
		}
	}
	data.QuizCalls = []quizCall{
		{Kind: class.RequestOpenQuiz, Quiz: 1, Choice: 2, Sent: getInstant(10)},
		callFirst:     newTap("a", 12, 1, 1, 0),
		callSecondTap: newTap("a", 13, 2, 1, class.RefusalAlreadyAnswered),
		callRead: {
			Kind: class.RequestReadQuiz, Quiz: 1, Sent: getInstant(14), Answered: getInstant(14.1),
			Status: &class.QuizStatus{Results: class.QuizResults{Correct: 2, Counts: [class.MaxOptionCount]uint32{1}}},
		},
		callLastMoment:  newTap("b", 15.8, 2, 2, 0),
		callLate:        newTap("c", 17.95, 2, 2, 0),
		callAfterReveal: newTap("d", 19, 2, 2, 0),
	}
	return data
}

func TestQuizAuditFindsEachViolation(t *testing.T) {
	for name, test := range map[string]struct {
		damage   func(*classData)
		expected metricID
	}{
		"none":                       {func(*classData) {}, metricCount},
		"lost answer":                {func(d *classData) { d.Events[3].Event.Results.Counts[1]-- }, metricQuizHistogram},
		"doubled answer":             {func(d *classData) { d.Events[3].Event.Results.Counts[0]++ }, metricQuizHistogram},
		"other correct option":       {func(d *classData) { d.Events[3].Event.Results.Correct = 1 }, metricQuizHistogram},
		"stale histogram":            {func(d *classData) { d.QuizCalls[callRead].Status.Results.Counts[0]-- }, metricQuizHistogram},
		"counted before its tap":     {func(d *classData) { d.QuizCalls[callRead].Status.Results.Counts[1]++ }, metricQuizHistogram},
		"never revealed":             {func(d *classData) { d.Events = d.Events[:3] }, metricQuizHistogram},
		"two accepted options":       {func(d *classData) { d.QuizCalls[callSecondTap].Refusal = 0 }, metricQuizAnswerErrors},
		"timely answer is late":      {func(d *classData) { d.QuizCalls[callLastMoment].Status.IsLate = true }, metricQuizAnswerErrors},
		"late answer refused":        {func(d *classData) { d.QuizCalls[callLate].Refusal = class.RefusalInvalid }, metricQuizAnswerErrors},
		"late answer not stored":     {func(d *classData) { d.QuizCalls[callLate].Status.Choice = 0 }, metricQuizAnswerErrors},
		"late answer counted":        {func(d *classData) { d.Events[3].Event.Results.Counts[1]++ }, metricQuizHistogram},
		"counted answer called late": {func(d *classData) { d.QuizCalls[callSecondTap].Status.IsLate = true }, metricQuizAnswerErrors},
		"slow answer lost before the reveal": {func(d *classData) {
			d.QuizCalls[callFirst].Answered = getInstant(17)
			d.Events[3].Event.Results.Counts[0]--
		}, metricQuizHistogram},
		"counts after the reveal": {func(d *classData) { d.QuizCalls[callAfterReveal].Status.IsLate = false }, metricQuizLeaks},
		"results in an answer":    {func(d *classData) { d.QuizCalls[callFirst].Status.Results.Correct = 2 }, metricQuizLeaks},
		"revealed while open": {func(d *classData) {
			d.Events[1].Event.Quiz.Duration, d.Events[2].Event = time.Minute, nil
		}, metricQuizLeaks},
	} {
		data := newQuizData()
		test.damage(data)
		a := audit{classData: data, measures: new([metricCount]Measure)}
		a.auditQuizzes()
		for _, id := range []metricID{metricQuizAnswerErrors, metricQuizHistogram, metricQuizLeaks} {
			if measure := &a.measures[id]; measure.Total == 0 || id == test.expected && measure.Failed == 0 ||
				test.expected == metricCount && measure.Failed > 0 {
				t.Errorf("%s: %s has %d failures among %d samples", name, metrics[id].name, measure.Failed, measure.Total)
			}
		}
	}
}
