package class

import "slices"

// HasBoardChangeBeforeStart reports whether RequestStart is unanswered, and so is an earlier change that can hide
// something from the students.
func (o *Outbox) HasBoardChangeBeforeStart() bool {
	index := slices.IndexFunc(o.entries, func(entry outboxEntry) bool { return entry.request.Kind == RequestStart })
	return slices.ContainsFunc(o.entries[:max(index, 0)], func(entry outboxEntry) bool {
		return entry.request.Kind == RequestBoard && entry.request.Board.Kind != BoardDraw && entry.request.Board.Kind != BoardPoint
	})
}
