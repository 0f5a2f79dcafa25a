package floor

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
)

// timedQuiz is open from 10 s to 20 s.
const timedQuiz class.EventIndex = 2

func newShardWithTimedQuiz(t *testing.T) *testShard {
	return newShardWithQuiz(t, newOpenQuiz(10*time.Second, 2))
}

func newShardWithQuiz(t *testing.T, opening class.Request) *testShard {
	s := newTestShard(t)
	s.claimEpoch(0, 7, 1)
	opening.Sequence, opening.Oldest = 1, 1
	s.applyRequest(teacher, opening)
	s.reportStamp(11, timedQuiz, toClassTime(10), true)
	return s
}

func (s *testShard) applyTimedRequest(author link.Identity, request class.Request, timing quizzes.CommandTiming) []Result {
	request.Sequence, request.QuizID = 1, timedQuiz
	command := NewCommand(&author, &request)
	command.Timing = timing
	return s.applyBatch(20, Batch{Commands: []Command{command}})
}

// applyQuizTimeout applies a core's request of kind, and stamps its event.
func (s *testShard) applyQuizTimeout(kind class.RequestKind, seconds int, steps ...attendance.ClockStep) {
	s.applyTimedRequest(core, class.Request{Kind: kind}, quizzes.CommandTiming{ArrivedAt: toClassTime(seconds), Steps: steps})
	s.reportStamp(11, s.classes[testRoute.ID].head.Index, toClassTime(seconds), true)
}

// requireQuizOutcome applies an answer that was chosen at 15 s. An expected outcome of 0 means no result.
func (s *testShard) requireQuizOutcome(user string, receiptSeconds int, timing quizzes.CommandTiming, expected class.Outcome) {
	s.t.Helper()
	request := newQuizAnswer(timedQuiz, 2, toClassTime(15))
	request.Receipt.Time = toClassTime(receiptSeconds)
	var actual class.Outcome
	if results := s.applyTimedRequest(newStudent(user), request, timing); len(results) > 0 {
		actual = results[0].Answer.Outcome
	}
	if actual != expected {
		s.t.Errorf("the answer of %q has outcome %d, expected %d", user, actual, expected)
	}
}

func TestBackdatedAnswerIsRefusedAlthoughTheRevealIsLate(t *testing.T) {
	s, timing := newShardWithTimedQuiz(t), quizzes.CommandTiming{ArrivedAt: toClassTime(40), IsRetained: true}
	s.requireQuizOutcome("backdated", 40, timing, 0)
	s.applyQuizTimeout(class.RequestCloseQuiz, 41)
	s.requireQuizOutcome("backdated", 40, timing, 0)
	s.requireQuizOutcome("waited", 15, timing, class.OutcomeAccepted)
	s.applyQuizTimeout(class.RequestRevealQuiz, 43)
	s.requireQuizOutcome("backdated", 40, timing, class.OutcomeRefused)
}

func TestReceiptAloneDoesNotCountAfterTheReveal(t *testing.T) {
	s := newShardWithTimedQuiz(t)
	s.applyQuizTimeout(class.RequestCloseQuiz, 20)
	s.applyQuizTimeout(class.RequestRevealQuiz, 23)
	retained := quizzes.CommandTiming{ArrivedAt: toClassTime(15), IsRetained: true}
	presented := quizzes.CommandTiming{ArrivedAt: toClassTime(25), IsRetained: true}
	s.requireQuizOutcome("moved", 15, presented, 0)
	s.requireQuizOutcome("moved", 15, retained, class.OutcomeAccepted)
	s.requireQuizOutcome("moved", 15, presented, class.OutcomeAccepted)
	s.requireQuizOutcome("second option", 15, quizzes.CommandTiming{ArrivedAt: toClassTime(15)}, 0)
	presented.RepeatedAt = presented.ArrivedAt.Add(quizzes.ReceiptTimeout)
	s.requireQuizOutcome("second option", 15, presented, class.OutcomeRefused)
	s.requireQuizOutcome("second option", 15, retained, class.OutcomeRefused)
}

func TestAnswerThatMayFollowTheCloseWaitsForItsStamp(t *testing.T) {
	s := newShardWithTimedQuiz(t)
	s.applyTimedRequest(moderator, class.Request{Kind: class.RequestCloseQuiz}, quizzes.CommandTiming{ArrivedAt: toClassTime(13)})
	s.requireQuizOutcome("late", 15, quizzes.CommandTiming{}, 0)
	s.reportStamp(11, timedQuiz+1, toClassTime(14), true)
	s.requireQuizOutcome("late", 15, quizzes.CommandTiming{}, class.OutcomeRefused)
}

func TestStepAfterTheCloseMakesNoAnswerInTransitLate(t *testing.T) {
	s := newShardWithTimedQuiz(t)
	s.applyQuizTimeout(class.RequestCloseQuiz, 20)
	for range 2 {
		s.applyQuizTimeout(class.RequestRevealQuiz, 81, attendance.ClockStep{From: toClassTime(21), To: toClassTime(81)})
	}
	s.requireQuizOutcome("in transit", 82, quizzes.CommandTiming{}, class.OutcomeAccepted)
	s.applyQuizTimeout(class.RequestRevealQuiz, 84)
	s.requireQuizOutcome("late", 84, quizzes.CommandTiming{ArrivedAt: toClassTime(84), IsRetained: true}, class.OutcomeRefused)
}

func TestTimelyAnswerIsUnverifiedAfterItsSignerHasDied(t *testing.T) {
	s, request := newShardWithTimedQuiz(t), newQuizAnswer(timedQuiz, 2, toClassTime(15))
	s.applyQuizTimeout(class.RequestCloseQuiz, 20)
	s.applyQuizTimeout(class.RequestRevealQuiz, 23)
	timing := quizzes.CommandTiming{ArrivedAt: toClassTime(25), RepeatedAt: toClassTime(25).Add(quizzes.ReceiptTimeout), IsRetained: true}
	for _, test := range []struct {
		user           string
		receiptSeconds int
		expected       class.Refusal
	}{{"a", 15, class.RefusalAnswerUnverified}, {"a", 25, class.RefusalAnswerUnverified}, {"b", 25, class.RefusalQuizClosed}} {
		request.Receipt.Time = toClassTime(test.receiptSeconds)
		if refusal := s.applyTimedRequest(newStudent(test.user), request, timing)[0].Answer.Refusal; refusal != test.expected {
			t.Errorf("%+v: the refusal is %d", test, refusal)
		}
	}
	page, err := report.DecodePage(s.readFile(FirstAttendanceFile), creationUnixSeconds)
	if err != nil || len(page.Students) != 1 || len(page.Students[0].Choices) != 0 || page.Quizzes[0].Counts[1] != 0 ||
		len(page.UnverifiedAnswers) != 1 ||
		page.UnverifiedAnswers[0] != (report.UnverifiedAnswer{User: "a", QuizID: timedQuiz, Choice: 2}) {
		t.Errorf("the report is %+v with error %v, expected one unscored and unverified answer of user a", page, err)
	}
}

func TestAbandonedCopyEndsWithoutRefusingTheAnswer(t *testing.T) {
	s, request := newShardWithTimedQuiz(t), newQuizAnswer(timedQuiz, 2, toClassTime(15))
	s.applyQuizTimeout(class.RequestCloseQuiz, 20)
	s.applyQuizTimeout(class.RequestRevealQuiz, 23)
	request.Receipt.Time = toClassTime(15)
	timing := quizzes.CommandTiming{ArrivedAt: toClassTime(25), IsRetained: true, IsAbandoned: true}
	if results := s.applyTimedRequest(newStudent("left"), request, timing); len(results) != 1 || results[0].Answer != nil {
		t.Errorf("the results are %+v, expected one without an answer", results)
	}
	timing.ArrivedAt = toClassTime(15)
	s.requireQuizOutcome("left", 15, timing, class.OutcomeAccepted)
}

func TestChangeOfNodesDoesNotRestartTheWaitOfAReceipt(t *testing.T) {
	s, student := newTestShard(t), newStudent("a")
	id := s.requireAnswer(teacher, newOpenQuiz(0, 1), 0).Index
	s.finishQuiz(id)
	request := newQuizAnswer(id, 1, 1)
	request.Sequence, request.Receipt.Time = 1, 1
	for index, wait := range []time.Duration{0, quizzes.ReceiptTimeout - time.Second, quizzes.ReceiptTimeout} {
		command := NewCommand(&student, &request)
		command.Timing.ArrivedAt = toClassTime(60).Add(wait)
		results := s.applyBatch(link.NodeID(21+index), Batch{Commands: []Command{command}})
		isRefused := len(results) == 1 && results[0].Answer.Refusal == class.RefusalAnswerUnverified
		if isRefused != (wait == quizzes.ReceiptTimeout) {
			t.Errorf("after %v the results are %+v, expected a refusal only after %v", wait, results, quizzes.ReceiptTimeout)
		}
	}
}

func TestRetainedSelectionIsRecountedWithItsTotals(t *testing.T) {
	selection := class.SelectOptions(1, 3)
	opening, answer := newOpenQuiz(10*time.Second, selection), newQuizAnswer(timedQuiz, selection, toClassTime(15))
	opening.Quiz.Kind, answer.Receipt.Time = class.QuizMultiple, toClassTime(15)
	s := newShardWithQuiz(t, opening)
	s.applyQuizTimeout(class.RequestCloseQuiz, 20)
	s.applyQuizTimeout(class.RequestRevealQuiz, 23)
	s.applyTimedRequest(newStudent("a"), answer, quizzes.CommandTiming{ArrivedAt: toClassTime(15), IsRetained: true})
	expected := class.QuizResults{
		Correct: selection, Counts: [class.MaxOptionCount]uint32{1, 0, 1}, Totals: class.QuizTotals{AnswerCount: 1, CorrectCount: 1},
	}
	if results := s.classes[testRoute.ID].head.Prompts.Quiz.Results; results != expected {
		t.Errorf("results = %+v, expected %+v", results, expected)
	}
}
