package class

// GetUndoTarget returns the operation that an undo on a page would revert, and its stroke unless it is a clear. The kind is 0 if
// there is none. sweptIDs are the further strokes of a sweep. As a method, it would be part of the Go client's API.
func GetUndoTarget(b *Board, pageIndex uint16) (kind BoardOperationKind, strokeID uint64, sweptIDs []uint64) {
	if int(pageIndex) >= len(b.pages) || len(b.pages[pageIndex].history) == 0 {
		return 0, 0, nil
	}
	history := b.pages[pageIndex].history
	newest := &history[len(history)-1]
	return newest.kind, newest.strokeID, newest.sweptIDs
}
