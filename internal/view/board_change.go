package view

import (
	"slices"
	"strconv"

	"zuhra.academy/classroom/internal/class"
)

// maxChangeCount bounds the events for the undo of one sweep.
const maxChangeCount = 100

// applyBoardEvent emits the shown page's strokes only if event replaces many of them. Otherwise the output does not grow with them.
func (m *Model) applyBoardEvent(event *class.Event) {
	board, operation := &m.State.Board, &event.Board
	page, previousPageCount, fits := board.CurrentPage, board.GetPageCount(), board.HasCapacity(operation)
	targetKind, strokeID, sweptIDs := operation.Kind, operation.StrokeID, []uint64(nil)
	if operation.Kind == class.BoardUndo {
		targetKind, strokeID, sweptIDs = class.GetUndoTarget(board, operation.Page)
	}
	previousStroke := board.FindVisibleStroke(page, strokeID)
	m.applyAndAnnounceEvent(event)

	switch {
	case operation.Kind == class.BoardPoint:
		if operation.Page == page {
			w := m.writer.BeginEvent("pointer")
			writePoints(w, operation.Points)
			m.Emit(w.EndEvent())
		}
	case !fits || (operation.Page != page && operation.Kind.ChangesPageImage() && board.GetPageCount() == previousPageCount):
		// The shown page and the page count are unchanged.
	case operation.Kind == class.BoardDraw && operation.Page == page:
		m.emitDraw(operation)
	case board.CurrentPage != page || ((targetKind == class.BoardClear || len(sweptIDs) >= maxChangeCount) && operation.Page == page):
		m.emitBoard()
	case len(sweptIDs) > 0 && operation.Page == page:
		// In drawing order, each stroke's index counts only strokes that the receiver has.
		for stroke := range board.GetStrokes(page) {
			if stroke.ID == strokeID || slices.Contains(sweptIDs, stroke.ID) {
				m.emitBoardChange(nil, stroke)
			}
		}
	default:
		m.emitBoardChange(previousStroke, board.FindVisibleStroke(page, strokeID))
	}
}

// emitBoardChange takes one stroke of the shown page before and after an operation, or nil where it is not visible.
func (m *Model) emitBoardChange(previous, current *class.Stroke) {
	w := m.beginBoardEvent("boardChange")
	if previous != nil && current == nil {
		w.WriteString("removedId", strconv.FormatUint(previous.ID, 10))
	}
	if previous == nil && current != nil {
		var index int64
		for stroke := range m.State.Board.GetStrokes(m.State.Board.CurrentPage) {
			if stroke == current {
				break
			}
			index++
		}
		w.BeginObject("inserted")
		w.WriteInt("index", index)
		writeStroke(w, "stroke", current, current.Points)
		w.EndObject()
	}
	m.Emit(w.EndEvent())
}
