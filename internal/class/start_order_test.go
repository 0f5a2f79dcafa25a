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

func TestRefusedBoardChangeStillPrecedesTheStart(t *testing.T) {
	var outbox Outbox
	for _, request := range []Request{{Kind: RequestBoard, Board: BoardOperation{Kind: BoardShowPage}}, {Kind: RequestStart}} {
		if _, err := outbox.Add(1, request); err != nil {
			t.Fatal(err)
		}
	}
	outbox.HandleAnswer(&Answer{Sequence: 1, Outcome: OutcomeRefused, Refusal: RefusalPageTaken})
	if !outbox.HasBoardChangeBeforeStart() {
		t.Error("the start behind a refused turn is unconditional")
	}
}
