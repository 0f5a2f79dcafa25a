package view

import (
	"strconv"

	"zuhra.academy/classroom/internal/class"
)

// applyBoardEvent emits the shown page's strokes only if event replaces all of them. Otherwise the output does not grow with them.
func (m *Model) applyBoardEvent(event *class.Event) {
	board, operation := &m.State.Board, &event.Board
	page, previousPageCount, fits := board.CurrentPage, board.GetPageCount(), board.HasCapacity(operation)
	targetKind, strokeID, restoresSweep := operation.Kind, operation.StrokeID, false
	if operation.Kind == class.BoardUndo {
		targetKind, strokeID, restoresSweep = class.GetUndoTarget(board, operation.Page)
	}
	previousStroke := board.FindVisibleStroke(page, strokeID)
	m.applyAndAnnounceEvent(event)

	switch {
	case !fits || (operation.Page != page && operation.Kind.ChangesPageImage() && board.GetPageCount() == previousPageCount):
		// The shown page and the page count are unchanged.
	case operation.Kind == class.BoardDraw && operation.Page == page:
		m.emitDraw(operation)
	case board.CurrentPage != page || ((targetKind == class.BoardClear || restoresSweep) && operation.Page == page):
		m.emitBoard()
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
