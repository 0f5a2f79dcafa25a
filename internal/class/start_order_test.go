package class

import "testing"

func TestStartFollowsEveryBoardChangeThatCanHideContent(t *testing.T) {
	for _, kind := range []BoardOperationKind{BoardDraw, BoardErase, BoardUndo, BoardClear, BoardShowPage, BoardDeletePage} {
		change := outboxEntry{request: Request{Kind: RequestBoard, Board: BoardOperation{Kind: kind}}}
		start := outboxEntry{request: Request{Kind: RequestStart}}
		before, after := Outbox{entries: []outboxEntry{change, start}}, Outbox{entries: []outboxEntry{start, change}}
		if before.HasBoardChangeBeforeStart() != (kind != BoardDraw) || after.HasBoardChangeBeforeStart() {
			t.Errorf("HasBoardChangeBeforeStart is wrong for operation kind %d", kind)
		}
	}
}
