package class

import "slices"

// HasPageTurnBeforeStart reports whether RequestStart is unanswered, and so is an earlier BoardShowPage.
func (o *Outbox) HasPageTurnBeforeStart() bool {
	index := slices.IndexFunc(o.entries, func(entry outboxEntry) bool { return entry.request.Kind == RequestStart })
	return slices.ContainsFunc(o.entries[:max(index, 0)], func(entry outboxEntry) bool { return entry.request.Board.Kind == BoardShowPage })
}
