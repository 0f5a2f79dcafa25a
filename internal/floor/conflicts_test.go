package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestRemovedStudentIsInvitedOnlyAfterTheRemovalEnds(t *testing.T) {
	s := newTestShard(t)
	invite := newInvite("a")
	s.applyRequest(teacher, class.Request{Kind: class.RequestRemove, User: "a"})
	if results := s.applyRequest(teacher, invite); len(results) != 1 || results[0].Answer.Refusal != class.RefusalForbidden {
		t.Fatalf("results before the removal has a stamp = %+v, expected RefusalForbidden", results)
	}
	s.stampEvents()
	s.applyTicks(removalTickCount - 1)
	s.requireAnswer(teacher, invite, class.RefusalForbidden)
	s.applyTicks(1)
	s.stampEvents()
	s.requireAnswer(teacher, invite, 0)
}

func TestPublishedQuestionIsNotDismissed(t *testing.T) {
	s := newTestShard(t)
	dismiss := class.Request{Kind: class.RequestDismissQuestion, Question: 1}
	s.requireAnswer(newStudent("a"), class.Request{Kind: class.RequestAskQuestion, Text: "Why?"}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestPublishQuestion, Question: 1}, 0)
	s.requireAnswer(teacher, dismiss, class.RefusalInvalid)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestHideQuestion}, 0)
	s.requireAnswer(teacher, dismiss, 0)
}

func TestDiscardedQuizIsNotClosed(t *testing.T) {
	s := newTestShard(t)
	quiz := &class.Quiz{Text: "Which?", Options: []string{"A", "B"}}
	id := s.requireAnswer(teacher, class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz, Choice: 1}, 0).Index
	closeQuiz := class.Request{Kind: class.RequestCloseQuiz, QuizID: id}
	s.requireAnswer(teacher, closeQuiz, 0)
	s.requireAnswer(teacher, closeQuiz, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestCancelQuiz, QuizID: id}, 0)
	s.requireAnswer(teacher, closeQuiz, class.RefusalInvalid)
}
