package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/wire"
)

func TestEntriesOfEachFormatFillTheBoardToItsLimit(t *testing.T) {
	sizeByVersion := map[replicated.RuleVersion]int{replicated.RulesOfFormat8: 48 << 20, CurrentRules: class.MaxBoardSize}
	for version, expectedSize := range sizeByVersion {
		shard := NewShard()
		shard.conditions.RuleVersion = version
		state := shard.getOrCreateClass(testRoute.ID, testRoute.Cores)
		decideAndApply := func(operation class.BoardOperation) (class.Event, class.Refusal) {
			event, refusal := board.DecideEvent(state.state, board.ShownPages{}, operation)
			if refusal == 0 {
				event.Index = state.head.Index + 1
				state.head.Apply(&event)
			}
			return event, refusal
		}
		draw := class.BoardOperation{Kind: class.BoardDraw, Width: 1, Points: make([]class.Point, class.MaxOperationPointCount)}
		var refusal class.Refusal
		for ; refusal == 0; draw.StrokeID++ {
			_, refusal = decideAndApply(draw)
		}
		if size := state.head.Board.GetSize(); refusal != class.RefusalBoardFull || size > expectedSize || size < expectedSize-2048 {
			t.Errorf("rules %d: refusal %d at the size %d, expected a full board at %d", version, refusal, size, expectedSize)
		}
		decideAndApply(class.BoardOperation{Kind: class.BoardErase, StrokeID: 1})
		if event, refusal := decideAndApply(draw); refusal != 0 || !event.DiscardsHistories || state.head.Board.GetSize() > expectedSize {
			t.Errorf("rules %d: a draw after an erase has refusal %d and DiscardsHistories %t", version, refusal, event.DiscardsHistories)
		}
	}
	if wire.MaxPageSize < class.MaxBoardSize {
		t.Errorf("wire.MaxPageSize %d cannot hold a board of %d bytes", wire.MaxPageSize, class.MaxBoardSize)
	}
}
