package floor

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// newScheduledShard returns a class that waits for its start, with three pages of which slidePages have slides.
func newScheduledShard(t *testing.T, slidePages ...uint16) *testShard {
	s := newTestShard(t)
	s.requireAnswer(core, class.Request{Kind: class.RequestSchedule}, 0)
	s.takeOver(teacher)
	s.requireAnswer(teacher, newBoardRequest(class.BoardHideGrid, 2), 0)
	for _, page := range slidePages {
		s.requireUpload(page, byte(page+1), SlideWrite{}, 0)
	}
	return s
}

func TestStartShowsOnlyThePageThatItNames(t *testing.T) {
	for name, c := range map[string]struct {
		slidePages    []uint16
		first         class.FirstPage
		expectedPages []uint16
		expected      uint16
	}{
		"a page":                    {[]uint16{0, 1, 2}, class.FirstPage{IsNamed: true, Index: 2}, []uint16{0, 2}, 2},
		"the default":               {[]uint16{0, 1, 2}, class.FirstPage{}, []uint16{0, 2}, 0},
		"none, with a blank page":   {[]uint16{0, 1}, class.FirstPage{IsNamed: true, Index: class.NoPage}, []uint16{0, 2}, 2},
		"none, without a blank one": {[]uint16{0, 1, 2}, class.FirstPage{IsNamed: true, Index: class.NoPage}, []uint16{0, 3, 2}, 3},
		"a deleted page":            {[]uint16{0, 1, 2}, class.FirstPage{IsNamed: true, Index: 1}, []uint16{0, 3, 2}, 3},
	} {
		for authorName, author := range map[string]link.Identity{"the teacher": teacher, "a core": core} {
			t.Run(name+" from "+authorName, func(t *testing.T) {
				s, start := newScheduledShard(t, c.slidePages...), class.Request{Kind: class.RequestStart}
				s.requireAnswer(teacher, newBoardRequest(class.BoardDeletePage, 1), 0)
				class.SetFirstPage(&start, c.first)
				s.requireAnswer(author, start, 0)
				head := s.classes[testRoute.ID].head
				s.requireShownPages(head.Index, c.expected)
				if pages := head.Board.ListPages(); head.Board.CurrentPage != c.expected || !slices.Equal(pages, c.expectedPages) {
					t.Errorf("page %d of %v is current, expected %d of %v", head.Board.CurrentPage, pages, c.expected, c.expectedPages)
				}

				class.SetFirstPage(&start, class.FirstPage{IsNamed: true, Index: 1})
				if s.requireAnswer(author, start, 0); head.Board.CurrentPage != c.expected {
					t.Errorf("a second start has turned to page %d", head.Board.CurrentPage)
				}
			})
		}
	}
}

func TestCurrentPageIsDeletedOnlyBeforeTheStart(t *testing.T) {
	s := newScheduledShard(t)
	s.requireAnswer(teacher, newBoardRequest(class.BoardDeletePage, 0), 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestStart}, 0)
	s.requireAnswer(teacher, newBoardRequest(class.BoardDeletePage, 1), 0)
	if board := &s.classes[testRoute.ID].head.Board; board.CurrentPage != 1 || !slices.Equal(board.ListPages(), []uint16{1, 2}) {
		t.Errorf("page %d of %v is current, expected 1 of [1 2]", board.CurrentPage, board.ListPages())
	}
}
