package class

// GetUndoTarget returns the operation that an undo on a page would revert, and its stroke unless it is a clear. The kind is 0 if
// there is none. As a method, it would be part of the Go client's API.
func GetUndoTarget(b *Board, pageIndex uint16) (kind BoardOperationKind, strokeID uint64) {
	if int(pageIndex) >= len(b.pages) || len(b.pages[pageIndex].history) == 0 {
		return 0, 0
	}
	history := b.pages[pageIndex].history
	return history[len(history)-1].kind, history[len(history)-1].strokeID
}
