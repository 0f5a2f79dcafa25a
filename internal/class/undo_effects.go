package class

import "slices"

// UndoEffect is what one undo does to the visible strokes of a page. Callers must not modify the strokes.
type UndoEffect struct {
	RemovedIDs []uint64
	Restored   []*Stroke
}

// ListUndoEffects returns the effects of successive undos on a page, the next one first. As a method, it would be part of the Go
// client's API.
func ListUndoEffects(b *Board, pageIndex uint16) (effects []UndoEffect) {
	if int(pageIndex) >= len(b.pages) {
		return nil
	}
	for _, record := range slices.Backward(b.pages[pageIndex].history) {
		var effect UndoEffect
		switch record.kind {
		case BoardDraw:
			effect.RemovedIDs = []uint64{record.strokeID}
		case BoardErase:
			for _, id := range append([]uint64{record.strokeID}, record.sweptIDs...) {
				if stroke := record.layer.findStroke(id); stroke != nil {
					effect.Restored = append(effect.Restored, stroke)
				}
			}
		case BoardClear:
			cleared := slices.Collect(record.layer.getStrokes())
			effect.Restored = slices.DeleteFunc(cleared, func(stroke *Stroke) bool { return stroke.erased })
		default:
		}
		effects = append(effects, effect)
	}
	return effects
}
