package class

import (
	"maps"
	"slices"
)

// ListRebuildEvents returns events that give a new class the board, the bans and the start of source. The result is the same in every
// call. isShown selects the pages that students have seen, which are the only ones that become current after the start. The events have
// no index and no stamp, and they restore no undo history.
func ListRebuildEvents(source *State, isShown func(pageIndex uint16) bool) (events []Event) {
	board, lifecycle := &source.Board, &source.Lifecycle
	addOperation := func(operation BoardOperation) { events = append(events, Event{Kind: EventBoard, Board: operation}) }
	if lifecycle.NeedsStart || lifecycle.HasStarted {
		events = append(events, Event{Kind: EventSchedule})
	}
	for _, user := range slices.Sorted(maps.Keys(source.Exclusions)) {
		if source.Exclusions[user].IsBan {
			events = append(events, Event{Kind: EventBan, User: user})
		}
	}
	// An insertion takes effect only if its page does not exist, so the insertions precede every other operation.
	for _, inserted := range board.insertions {
		addOperation(BoardOperation{Kind: BoardShowPage, Page: inserted.page, IsInsertion: true, AfterPage: inserted.afterPage})
	}
	pageCount := uint16(len(board.pages))
	for page := range pageCount {
		if slide := board.GetSlide(page); slide.ID != 0 || page == pageCount-1 {
			addOperation(BoardOperation{Kind: BoardSetSlide, Page: page, Slide: slide})
		}
		if board.HasGrid(page) {
			addOperation(BoardOperation{Kind: BoardShowGrid, Page: page})
		}
	}
	showCurrentPage := BoardOperation{Kind: BoardShowPage, Page: board.CurrentPage}
	if pageCount > 1 {
		addOperation(showCurrentPage)
	}
	if lifecycle.HasStarted {
		events = append(events, Event{Kind: EventStart})
	}
	for page := range pageCount {
		if lifecycle.HasStarted && isShown(page) {
			addOperation(BoardOperation{Kind: BoardShowPage, Page: page})
		}
		events = appendDrawEvents(events, board, page)
	}
	if lifecycle.HasStarted && pageCount > 1 {
		addOperation(showCurrentPage)
	}
	for page := range pageCount {
		if board.IsPageDeleted(page) {
			addOperation(BoardOperation{Kind: BoardDeletePage, Page: page})
		}
	}
	return events
}

func appendDrawEvents(events []Event, board *Board, page uint16) []Event {
	for stroke := range board.GetStrokes(page) {
		for points := range slices.Chunk(stroke.Points, MaxOperationPointCount) {
			events = append(events, Event{Kind: EventBoard, Board: BoardOperation{
				Kind: BoardDraw, Page: page, StrokeID: stroke.ID, Color: stroke.Color, Width: stroke.Width,
				IsHighlight: stroke.IsHighlight, Points: points,
			}})
		}
	}
	return events
}
