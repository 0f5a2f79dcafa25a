package view

import (
	"strconv"

	"zuhra.academy/classroom/internal/class"
)

// EmitUndoHistory emits "undoHistory", which lists the effects of successive undos on a page. It has no steps if the page is missing.
func (m *Model) EmitUndoHistory(pageIndex uint16) {
	w := m.writer.BeginEvent("undoHistory")
	if !m.State.Board.IsPageMissing(pageIndex) {
		w.BeginArray("steps")
		for _, effect := range class.ListUndoEffects(&m.State.Board, pageIndex) {
			writeUndoStep(w, effect)
		}
		w.EndArray()
	}
	m.Emit(w.EndEvent())
}

func writeUndoStep(w *Writer, effect class.UndoEffect) {
	w.BeginObject("")
	w.BeginArray("removedIds")
	for _, id := range effect.RemovedIDs {
		w.WriteString("", strconv.FormatUint(id, 10))
	}
	w.EndArray()
	w.BeginArray("restoredStrokes")
	for _, stroke := range effect.Restored {
		writeStroke(w, "", stroke, stroke.Points)
	}
	w.EndArray()
	w.EndObject()
}
