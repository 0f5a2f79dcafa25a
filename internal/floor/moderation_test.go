package floor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/link"
)

func newModerator(user class.UserID) link.Identity {
	return link.Identity{Class: testRoute, Role: link.RoleModerator, User: user, Session: 1}
}

func (s *testShard) askQuestions(texts ...string) {
	for _, text := range texts {
		s.requireAnswer(newStudent(fmt.Sprint("s", s.lastIndex)), newQuestion(text, 0), 0)
	}
}

// requireGroups compares the ID, the count and the page of each listed group with expected.
func (s *testShard) requireGroups(request class.Request, expected ...[3]int) {
	s.t.Helper()
	request.Kind = class.RequestListQuestionGroups
	var actual [][3]int
	for _, entry := range s.requireAnswer(teacher, request, 0).QuestionList.Entries {
		actual = append(actual, [3]int{int(entry.Question.ID), int(entry.Count), int(entry.PageNumber)})
	}
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("the groups are %v, expected %v", actual, expected)
	}
}

func TestQuestionsAreGroupedByPageAndText(t *testing.T) {
	s := newTestShard(t)
	s.askQuestions("What is 5!", "What is 5?", "Почему?", "x²", "x2", " Почему ??")
	s.requireAnswer(teacher, class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: 2}}, 0)
	s.askQuestions("Почему?")
	s.requireGroups(class.Request{}, [3]int{3, 2, 1}, [3]int{1, 1, 1}, [3]int{2, 1, 1}, [3]int{4, 1, 1}, [3]int{5, 1, 1}, [3]int{7, 1, 3})
	s.requireGroups(class.Request{Order: class.OrderNewest, Text: "ЧЕМ"}, [3]int{7, 1, 3}, [3]int{3, 2, 1})
	s.requireGroups(class.Request{Order: class.OrderOldest, Offset: 4}, [3]int{5, 1, 1}, [3]int{7, 1, 3})

	s.requireAnswer(teacher, class.Request{Kind: class.RequestShortlistGroup, Question: 6}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestReplyToQuestion, Question: 3, Text: "Because"}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestReplyToGroup, Question: 3, Text: "Again"}, class.RefusalQuestionTaken)
	s.requireGroups(class.Request{View: class.ViewShortlist}, [3]int{6, 1, 1})
}

func TestQuestionsThatCanMeanDifferentThingsAreNotGrouped(t *testing.T) {
	for _, texts := range [][2]string{
		{"What is Co?", "What is CO?"}, {"Is it 5 mW", "Is it 5 MW"}, {"m or M?", "M or m?"}, {"Why 0.33", "Why 0.33..."}, {"Δ?", "δ?"},
	} {
		s := newTestShard(t)
		s.askQuestions(texts[0], texts[1], texts[0]+" ?")
		s.requireGroups(class.Request{Text: strings.ToUpper(texts[0])}, [3]int{1, 2, 1}, [3]int{2, 1, 1})
	}
}

func TestOnlyTheTeacherDismissesTheShortlistWithAllQuestions(t *testing.T) {
	s, dismissal := newTestShard(t), class.Request{Kind: class.RequestDismissQuestions, Question: 3}
	s.askQuestions("shortlisted", "held")
	s.requireAnswer(newModerator("first"), class.Request{Kind: class.RequestClaimQuestions}, 0)
	s.requireAnswer(newModerator("first"), class.Request{Kind: class.RequestShortlistGroup, Question: 1}, 0)
	s.askQuestions("free")
	s.requireAnswer(newModerator("second"), dismissal, 0)
	s.requireGroups(class.Request{}, [3]int{1, 1, 1}, [3]int{2, 1, 1})
	s.requireAnswer(teacher, dismissal, 0)
	s.requireGroups(class.Request{})
}

func TestBatchIsExclusiveUntilItsLeaseExpires(t *testing.T) {
	s, first, second := newTestShard(t), newModerator("first"), newModerator("second")
	s.askQuestions("one", "two")
	requireRefusal := func(seconds uint32, author link.Identity, request class.Request, expected class.Refusal) {
		t.Helper()
		request.Sequence = uint32(s.lastIndex)
		if answer := s.applyBatchAt(seconds,
			Batch{Commands: []Command{NewCommand(&author, &request)}})[0].Answer; answer.Refusal != expected {
			t.Errorf("the answer is %+v, expected refusal %d", answer, expected)
		}
	}
	claim, dismissal := class.Request{Kind: class.RequestClaimQuestions}, class.Request{Kind: class.RequestDismissGroup, Question: 1}
	requireRefusal(0, first, claim, 0)
	requireRefusal(30, first, claim, 0)
	requireRefusal(29+questions.LeaseSeconds, second, claim, 0)
	requireRefusal(29+questions.LeaseSeconds, second, dismissal, class.RefusalQuestionTaken)
	requireRefusal(30+questions.LeaseSeconds, second, claim, 0)
	requireRefusal(30+questions.LeaseSeconds, first, dismissal, class.RefusalQuestionTaken)
	requireRefusal(30+questions.LeaseSeconds, teacher, dismissal, 0)
}

func TestStudentsReadOnlyTheirOwnQuestionsAndCannotModerate(t *testing.T) {
	s, student := newTestShard(t), newStudent("a")
	s.askQuestions("private")
	for kind := class.RequestListQuestionGroups; kind.IsModeration(); kind++ {
		if kind != class.RequestListOwnQuestions {
			s.requireAnswer(student, class.Request{Kind: kind, Question: 1, Text: "text"}, class.RefusalForbidden)
		}
	}
	s.requireAnswer(teacher, class.Request{Kind: class.RequestPauseQuestions}, 0)
	s.requireAnswer(student, newQuestion("why?", 0), class.RefusalQuestionsPaused)
	if list := s.requireAnswer(student, class.Request{Kind: class.RequestListOwnQuestions}, 0).QuestionList; len(list.Entries) > 0 {
		t.Errorf("the student reads %+v, expected no question", list.Entries)
	}
}

func TestHistoryOfAStudentsQuestionsIsBounded(t *testing.T) {
	s, student := newTestShard(t), newStudent("a")
	for index := range questions.MaxStudentTotalCount {
		s.requireAnswer(student, newQuestion("why?", time.Duration(index)*class.QuestionInterval), 0)
		s.requireAnswer(teacher, class.Request{Kind: class.RequestDismissGroup, Question: class.QuestionID(index + 1)}, 0)
		student.Session++
	}
	s.requireAnswer(student, newQuestion("why?", time.Hour), class.RefusalLimitReached)
}

func TestQuestionsStayWithTheirPageWhenItsNumberChanges(t *testing.T) {
	s := newTestShard(t)
	s.showPage(1)
	s.askQuestions("Why?")
	s.requireAnswer(teacher, newInsertion(2), 0)
	s.askQuestions("Why?")
	s.showPage(1)
	s.askQuestions("Why?")
	s.requireGroups(class.Request{}, [3]int{1, 2, 3}, [3]int{2, 1, 2})
	s.requireAnswer(teacher, newBoardRequest(class.BoardDeletePage, 2), 0)
	s.requireGroups(class.Request{}, [3]int{1, 2, 2}, [3]int{2, 1, 0})
	var export questions.Export
	if err := DecodeBody(s.classes[testRoute.ID].questions.PrepareExport()(), &export); err != nil || export.Questions[0].PageNumber != 2 {
		t.Errorf("the export is %+v with error %v, expected PageNumber 2 for the first question", export, err)
	}
}

func TestNoRequestClosesAQuestionInAnotherModeratorsBatch(t *testing.T) {
	for kind, expected := range map[class.RequestKind]class.Refusal{
		class.RequestPublishQuestion: class.RefusalQuestionTaken, class.RequestDismissQuestion: class.RefusalQuestionTaken,
		class.RequestReplyToQuestion: class.RefusalQuestionTaken, class.RequestReplyToGroup: class.RefusalQuestionTaken,
		class.RequestPublishGroup: class.RefusalQuestionTaken, class.RequestDismissGroup: class.RefusalQuestionTaken,
		class.RequestDismissQuestions: 0,
	} {
		s, request := newTestShard(t), class.Request{Kind: kind, Question: 1, Text: "Because"}
		s.askQuestions("one")
		s.requireAnswer(newModerator("first"), class.Request{Kind: class.RequestClaimQuestions}, 0)
		s.requireAnswer(newModerator("second"), request, expected)
		s.requireGroups(class.Request{}, [3]int{1, 1, 1})
		s.requireAnswer(newModerator("first"), request, 0)
		s.requireGroups(class.Request{})
	}
}
