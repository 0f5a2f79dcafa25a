package class

import "slices"

// HasBoardChangeBeforeStart reports whether RequestStart is unanswered, and an earlier change that can hide
// something from the students is unanswered or was refused.
func (o *Outbox) HasBoardChangeBeforeStart() bool {
	index := slices.IndexFunc(o.entries, func(entry outboxEntry) bool { return entry.request.Kind == RequestStart })
	return index >= 0 && (o.entries[index].followsRefusal || slices.ContainsFunc(o.entries[:index], outboxEntry.canHideContent))
}

func (e outboxEntry) canHideContent() bool {
	return e.request.Kind == RequestBoard && e.request.Board.Kind != BoardDraw && e.request.Board.Kind != BoardPoint
}

// recordRefusal takes the index of a refused entry, before that is removed.
func (o *Outbox) recordRefusal(index int) {
	for i := index + 1; i < len(o.entries) && o.entries[index].canHideContent(); i++ {
		o.entries[i].followsRefusal = true
	}
}

// IsStart reports whether the unanswered request with sequence is a RequestStart.
func (o *Outbox) IsStart(sequence uint32) bool {
	index := o.findEntry(sequence)
	return index >= 0 && o.entries[index].request.Kind == RequestStart
}
