package floor

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/report"
)

func (s *testShard) endClassAt(seconds int) {
	s.applyRequest(core, class.Request{Kind: class.RequestEnd})
	s.reportStamp(11, s.classes[testRoute.ID].head.Index, toClassTime(seconds), true)
}

// describeAnswer returns what the report has of its only student's answer to timedQuiz.
func (s *testShard) describeAnswer() string {
	page, err := report.DecodePage(s.readFile(FirstAttendanceFile), creationUnixSeconds)
	if err != nil {
		s.t.Fatal(err)
	}
	description := ""
	for _, student := range page.Students {
		for _, choice := range student.Choices {
			description += fmt.Sprint("scored ", choice)
		}
	}
	for _, answer := range page.UnverifiedAnswers {
		description += fmt.Sprint("unverified ", answer.Choice)
	}
	return description
}

func TestTimelyAnswerIsScoredOrMarkedWheneverItReachesTheLog(t *testing.T) {
	closeQuiz := func(s *testShard) { s.applyQuizTimeout(class.RequestCloseQuiz, 20) }
	revealQuiz := func(s *testShard) {
		closeQuiz(s)
		s.applyQuizTimeout(class.RequestRevealQuiz, 23)
	}
	// Each history makes the result public by 23 s. The answer is chosen at 15 s.
	histories := map[string]func(*testShard){
		"reveal":               revealQuiz,
		"end after the reveal": func(s *testShard) { revealQuiz(s); s.endClassAt(24) },
		"end after the close":  func(s *testShard) { closeQuiz(s); s.endClassAt(21) },
		"end of the open quiz": func(s *testShard) { s.endClassAt(16) },
		"end without a stamp": func(s *testShard) {
			revealQuiz(s)
			s.applyRequest(core, class.Request{Kind: class.RequestEnd})
		},
		"next quiz": func(s *testShard) {
			revealQuiz(s)
			opening := newOpenQuiz(0, 1)
			opening.Sequence, opening.Oldest = 2, 2
			s.applyRequest(teacher, opening)
		},
	}
	retained := quizzes.CommandTiming{ArrivedAt: toClassTime(15), IsRetained: true}
	presented := quizzes.CommandTiming{ArrivedAt: toClassTime(25), IsRetained: true}
	abandoned := quizzes.CommandTiming{ArrivedAt: toClassTime(25), IsRetained: true, IsAbandoned: true}
	for historyName, applyHistory := range histories {
		for name, test := range map[string]struct {
			receiptSeconds int
			copies         []quizzes.CommandTiming
			expected       string
		}{
			"retained":                {15, []quizzes.CommandTiming{retained}, "scored 2"},
			"presented":               {15, []quizzes.CommandTiming{presented}, "unverified 2"},
			"abandoned":               {15, []quizzes.CommandTiming{abandoned}, "unverified 2"},
			"presented, and retained": {15, []quizzes.CommandTiming{presented, retained}, "scored 2"},
			"backdated":               {25, []quizzes.CommandTiming{presented}, ""},
		} {
			t.Run(historyName+", "+name, func(t *testing.T) {
				s, request := newShardWithTimedQuiz(t), newQuizAnswer(timedQuiz, 2, toClassTime(15))
				applyHistory(s)
				request.Receipt.Time = toClassTime(test.receiptSeconds)
				for _, timing := range test.copies {
					s.applyTimedRequest(newStudent("a"), request, timing)
				}
				if actual := s.describeAnswer(); actual != test.expected {
					t.Errorf("the answer is %q, expected %q", actual, test.expected)
				}
			})
		}
	}
}

func TestAnswerThatArrivesAfterTheEndOfAnOpenQuizIsNotScored(t *testing.T) {
	for chosenSeconds, expected := range map[int]string{15: "unverified 2", 16: ""} {
		s, request := newShardWithTimedQuiz(t), newQuizAnswer(timedQuiz, 2, toClassTime(chosenSeconds))
		s.endClassAt(16)
		request.Receipt.Time = toClassTime(17)
		results := s.applyTimedRequest(newStudent("a"), request, quizzes.CommandTiming{ArrivedAt: toClassTime(17), IsRetained: true})
		if actual := s.describeAnswer(); actual != expected || len(results) != 1 || results[0].Answer.Outcome != class.OutcomeRefused {
			t.Errorf("an answer from %d s is %q with the results %+v, expected %q and a refusal", chosenSeconds, actual, results, expected)
		}
	}
}

func TestRecountNamesAQuizThatALaterOneHasReplaced(t *testing.T) {
	s, opening := newShardWithTimedQuiz(t), newOpenQuiz(0, 1)
	s.applyQuizTimeout(class.RequestCloseQuiz, 20)
	s.applyQuizTimeout(class.RequestRevealQuiz, 23)
	opening.Sequence, opening.Oldest = 2, 2
	s.applyRequest(teacher, opening)
	s.requireQuizOutcome("a", 15, quizzes.CommandTiming{ArrivedAt: toClassTime(15), IsRetained: true}, class.OutcomeAccepted)
	events, expected := s.ReadUpdate(testRoute.ID, 1).Events, class.QuizResults{Correct: 2, Counts: [class.MaxOptionCount]uint32{0, 1}}
	hasRecount := slices.ContainsFunc(events, func(event Event) bool {
		return event.Kind == class.EventEarlierRecount && event.QuizID == timedQuiz && *event.Results == expected
	})
	if current := s.classes[testRoute.ID].head.Prompts.Quiz; !hasRecount || current.Results != (class.QuizResults{}) {
		t.Errorf("the events are %+v and the open quiz is %+v, expected a recount of only the earlier quiz", events, current)
	}
}
