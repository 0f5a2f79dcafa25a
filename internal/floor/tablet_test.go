package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func newTablet() link.Identity {
	tablet := teacher
	tablet.Role, tablet.Session = link.RoleTablet, teacher.Session+1
	return tablet
}

func newInsertion(page uint16) class.Request {
	return class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: page, IsInsertion: true}}
}

func TestTabletChangesOnlyTheBoardAndReplacesNoTeacher(t *testing.T) {
	s, tablet := newTestShard(t), newTablet()
	s.requireAnswer(tablet, newInsertion(1), 0)
	s.showPage(0)
	for _, request := range []class.Request{newInvite("student"), {Kind: class.RequestStart}, {Kind: class.RequestReadQuiz, QuizID: 1}} {
		s.requireAnswer(tablet, request, class.RefusalForbidden)
	}
}

func TestInsertionThatRacesAnUploadRevealsNoSlide(t *testing.T) {
	s := newTestShard(t)
	uploadSlide := func(page uint16) Result {
		write := newSlideWrites(page, newImage(1, 10))[0]
		write.Session, write.IsNew = teacher.Session, true
		return s.applyWrite(write)
	}
	uploadSlide(1)
	s.reportStamp(testRoute.Cores[0], 1, 1, true)
	s.requireAnswer(newTablet(), newInsertion(1), class.RefusalPageTaken)
	s.requireAnswer(newTablet(), newInsertion(2), 0)
	if result := uploadSlide(2); result.Answer == nil || result.Answer.Refusal != class.RefusalPageTaken {
		t.Errorf("upload to the inserted page: result = %+v, expected RefusalPageTaken", result)
	}
}

func TestInsertionsAreLimited(t *testing.T) {
	s := newTestShard(t)
	s.showPage(1)
	for page := range uint16(class.MaxInsertedPageCount) {
		s.requireAnswer(teacher, newInsertion(page+2), 0)
	}
	s.requireAnswer(teacher, newInsertion(class.MaxInsertedPageCount+2), class.RefusalLimitReached)
	last := newInsertion(class.MaxInsertedPageCount + 2)
	last.Board.AfterPage = 1
	s.requireAnswer(teacher, last, 0)
	s.requireAnswer(newTablet(), last, class.RefusalPageTaken)
}
