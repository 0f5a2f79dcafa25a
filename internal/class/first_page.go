package class

import "slices"

// NoPage is the Index of a FirstPage that starts the class on a blank page.
const NoPage = MaxPageCount

// FirstPage is the page that a class shows when it starts. Before the start, the current page is known only to the teacher's
// device. The zero value stands for Board.CurrentPage, which until then is the first page or the newest inserted one.
type FirstPage struct {
	IsNamed bool
	Index   uint16
}

// FindPage returns the index of the page on board. isFound is false if a blank page takes its position, as it does for a deleted one.
func (f FirstPage) FindPage(board *Board) (pageIndex uint16, isFound bool) {
	if !f.IsNamed {
		return board.CurrentPage, true
	}
	return f.Index, f.Index < NoPage && !board.IsPageDeleted(f.Index)
}

// GetTurn returns the BoardShowPage that makes the page current. Floor control commits it with the start, and clients that know of
// the start earlier derive the same page from it.
func (f FirstPage) GetTurn(board *Board) BoardOperation {
	turn := BoardOperation{Kind: BoardShowPage}
	if pageIndex, isFound := f.FindPage(board); isFound {
		turn.Page = pageIndex
		return turn
	}
	candidates := append([]uint16{board.CurrentPage}, board.ListPages()...)
	if index := slices.IndexFunc(candidates, func(page uint16) bool { return board.GetSlide(page).ID == 0 }); index >= 0 {
		turn.Page = candidates[index]
	} else if count := board.GetPageCount(); count < MaxPageCount {
		// Behind the last page, a turn backward would show the last slide, which is the likeliest to hold solutions.
		turn.Page, turn.IsInsertion = uint16(count), true
	} else {
		turn.Page = candidates[1]
	}
	return turn
}

// GetFirstPage returns the page that a RequestStart names. As a method, it would be part of the Go client's API.
func GetFirstPage(request *Request) FirstPage {
	if !request.HasPage {
		return FirstPage{}
	}
	return FirstPage{IsNamed: true, Index: request.Board.Page}
}

// SetFirstPage makes a RequestStart name page.
func SetFirstPage(request *Request, page FirstPage) {
	request.HasPage, request.Board.Page = page.IsNamed, page.Index
}

// IsTurn reports whether request shows a page without inserting it, and so can reveal a slide.
func IsTurn(request *Request) bool {
	return request.Kind == RequestBoard && request.Board.Kind == BoardShowPage && !request.Board.IsInsertion
}

// ListClearings returns the operations that remove every visible stroke from board.
func ListClearings(board *Board) (clearings []BoardOperation) {
	for pageIndex := range board.pages {
		if current := board.pages[pageIndex].current; current.size > current.erasedSize {
			clearings = append(clearings, BoardOperation{Kind: BoardClear, Page: uint16(pageIndex)})
		}
	}
	return clearings
}

// DiscardStrokes removes every stroke from board and from its undo histories.
func DiscardStrokes(board *Board) {
	for _, clearing := range ListClearings(board) {
		board.Apply(&clearing)
	}
	board.discardHistories()
}
