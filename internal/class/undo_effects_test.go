package class

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestUndoEffectsPredictEveryUndo(t *testing.T) {
	kinds := []BoardOperationKind{BoardDraw, BoardDraw, BoardDraw, BoardErase, BoardErase, BoardErase, BoardUndo, BoardClear}
	for seed := range uint64(50) {
		random, board := rand.New(rand.NewPCG(seed, 0)), &Board{}
		listVisible := func() map[uint64]bool {
			ids := make(map[uint64]bool)
			for stroke := range board.GetStrokes(0) {
				ids[stroke.ID] = true
			}
			return ids
		}
		for range random.IntN(400) {
			operation := BoardOperation{Kind: kinds[random.IntN(len(kinds))], StrokeID: random.Uint64N(8)}
			if operation.Kind == BoardDraw {
				operation.Points = []Point{{X: 1}}
			}
			operation.ExtendsSweep = operation.Kind == BoardErase && random.IntN(2) == 0
			board.Apply(&operation)
		}
		predicted := listVisible()
		for index, effect := range append(ListUndoEffects(board, 0), UndoEffect{}) {
			for _, id := range effect.RemovedIDs {
				delete(predicted, id)
			}
			for _, stroke := range effect.Restored {
				predicted[stroke.ID] = true
			}
			board.Apply(&BoardOperation{Kind: BoardUndo})
			if actual := listVisible(); !maps.Equal(actual, predicted) {
				t.Fatalf("seed %d: undo %d leaves the strokes %v, predicted %v", seed, index, actual, predicted)
			}
		}
	}
}
