package class

import (
	"maps"
	"slices"
)

// ListRebuildEvents returns events that give a new class the board, the bans and the start of source. The result is the same in every
// call. hasBeenCurrent selects the pages that students have seen, which are the only ones that become current after the start. Unless
// isShown selects such a page too, students have not seen its slide, which it gets last. The events have no index and no stamp, and they
// restore no undo history.
func ListRebuildEvents(source *State, isShown, hasBeenCurrent func(pageIndex uint16) bool) (events []Event) {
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
	backgrounds, unseenSlides := listBackgroundEvents(board, func(page uint16) bool { return !isShown(page) && hasBeenCurrent(page) })
	events = append(events, backgrounds...)
	showCurrentPage := BoardOperation{Kind: BoardShowPage, Page: board.CurrentPage}
	if pageCount > 1 {
		addOperation(showCurrentPage)
	}
	if lifecycle.HasStarted {
		events = append(events, Event{Kind: EventStart})
	}
	for page := range pageCount {
		if lifecycle.HasStarted && (isShown(page) || hasBeenCurrent(page)) {
			addOperation(BoardOperation{Kind: BoardShowPage, Page: page})
		}
		events = appendDrawEvents(events, board, page)
	}
	if lifecycle.HasStarted && pageCount > 1 {
		addOperation(showCurrentPage)
	}
	events = append(events, unseenSlides...)
	for page := range pageCount {
		if board.IsPageDeleted(page) {
			addOperation(BoardOperation{Kind: BoardDeletePage, Page: page})
		}
	}
	return events
}

// listBackgroundEvents returns the events that create the pages of board with their slides and grids. Those that set the slide of a page
// which isDeferred selects are separate.
func listBackgroundEvents(board *Board, isDeferred func(pageIndex uint16) bool) (events, deferred []Event) {
	pageCount := uint16(len(board.pages))
	for page := range pageCount {
		event := Event{Kind: EventBoard, Board: BoardOperation{Kind: BoardSetSlide, Page: page, Slide: board.GetSlide(page)}}
		if event.Board.Slide.ID != 0 && isDeferred(page) {
			deferred = append(deferred, event)
			event.Board.Slide = Slide{}
		}
		if event.Board.Slide.ID != 0 || page == pageCount-1 {
			events = append(events, event)
		}
		if board.HasGrid(page) {
			events = append(events, Event{Kind: EventBoard, Board: BoardOperation{Kind: BoardShowGrid, Page: page}})
		}
	}
	return events, deferred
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
