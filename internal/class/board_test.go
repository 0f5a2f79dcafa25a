package class

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func newDraw(page uint16, id uint64, pointCount int) BoardOperation {
	points := make([]Point, pointCount)
	for i := range points {
		points[i] = Point{X: uint16(id), Y: uint16(i), Pressure: 9}
	}
	return BoardOperation{Kind: BoardDraw, Page: page, StrokeID: id, Color: 0xABCDEF, Width: 3, Points: points}
}

func listStrokeIDs(board *Board, page uint16) []uint64 {
	var ids []uint64
	for stroke := range board.GetStrokes(page) {
		ids = append(ids, stroke.ID)
	}
	return ids
}

func TestBoardOperations(t *testing.T) {
	undo := BoardOperation{Kind: BoardUndo}
	var board Board
	for i, step := range []struct {
		operation BoardOperation
		expected  []uint64
	}{
		{undo, nil},
		{newDraw(0, 1, 2), []uint64{1}},
		{newDraw(0, 2, 1), []uint64{1, 2}},
		{newDraw(0, 1, 3), []uint64{1, 2}},
		{newDraw(1, 9, 1), []uint64{1, 2}},
		{newDraw(0, 3, 1), []uint64{1, 2, 3}},
		{BoardOperation{Kind: BoardErase, StrokeID: 2}, []uint64{1, 3}},
		{BoardOperation{Kind: BoardErase, StrokeID: 9}, []uint64{1, 3}},
		{BoardOperation{Kind: BoardClear}, nil},
		{newDraw(0, 4, 1), []uint64{4}},
		{undo, nil},
		{undo, []uint64{1, 3}},
		{undo, []uint64{1, 2, 3}},
		{undo, []uint64{1, 2}},
		{BoardOperation{Kind: BoardShowPage, Page: 1}, []uint64{1, 2}},
		{newDraw(MaxPageCount, 5, 1), []uint64{1, 2}},
	} {
		board.Apply(&step.operation)
		if actual := listStrokeIDs(&board, 0); !slices.Equal(actual, step.expected) {
			t.Fatalf("step %d: strokes are %v, expected %v", i, actual, step.expected)
		}
	}
	first := slices.Collect(board.GetStrokes(0))[0]
	if len(first.Points) != 5 || board.CurrentPage != 1 || board.GetPageCount() != 2 ||
		!slices.Equal(listStrokeIDs(&board, 1), []uint64{9}) {
		t.Errorf("stroke 1 has %d points, the page is %d of %d", len(first.Points), board.CurrentPage, board.GetPageCount())
	}
}

func TestUndoDepthIsBounded(t *testing.T) {
	var board Board
	for id := range uint64(MaxUndoDepth + 2) {
		board.Apply(new(newDraw(0, id, 1)))
	}
	for range MaxUndoDepth + 2 {
		board.Apply(&BoardOperation{Kind: BoardUndo})
	}
	if actual := listStrokeIDs(&board, 0); !slices.Equal(actual, []uint64{0, 1}) {
		t.Errorf("strokes are %v, expected the two oldest", actual)
	}
}

func TestSweepIsOneUndoStep(t *testing.T) {
	const strokeCount = MaxUndoDepth + 20
	for laterCount, expectedCount := range map[int]int{0: strokeCount - 1, MaxUndoDepth - 1: strokeCount - 1, MaxUndoDepth: 0} {
		var state State
		applyEncoded := func(operation BoardOperation) {
			event, err := DecodeEvent(AppendEvent(nil, &Event{Index: state.Index + 1, Stamp: 5, Kind: EventBoard, Board: operation}))
			if err != nil {
				t.Fatal(err)
			}
			state.Apply(&event)
			size := state.Board.size
			if state, err = DecodeState(AppendState(nil, &state)); err != nil || state.Board.size != size {
				t.Fatalf("decoded size is %d, expected %d: %v", state.Board.size, size, err)
			}
		}
		for id := range uint64(strokeCount) {
			applyEncoded(newDraw(0, id, 1))
		}
		// Stroke 0 finds no sweep to extend, and stroke 1 starts another.
		for id := range uint64(strokeCount) {
			applyEncoded(BoardOperation{Kind: BoardErase, StrokeID: id, ExtendsSweep: id != 1})
		}
		for index := range laterCount {
			applyEncoded(newDraw(0, uint64(strokeCount+index), 1))
		}
		for range laterCount + 1 {
			applyEncoded(BoardOperation{Kind: BoardUndo})
		}
		if count := len(listStrokeIDs(&state.Board, 0)); count != expectedCount || count == 0 && state.Board.size != 0 {
			t.Errorf("laterCount %d: %d strokes of size %d remain, expected %d", laterCount, count, state.Board.size, expectedCount)
		}
	}
}

func TestFullBoardAcceptsDrawsAfterErase(t *testing.T) {
	var board Board
	draw := newDraw(0, 0, MaxOperationPointCount)
	for ; board.HasCapacity(&draw); draw.StrokeID++ {
		board.Apply(&draw)
	}
	board.Apply(&draw)
	if count := len(listStrokeIDs(&board, 0)); count != MaxBoardSize/getDrawSize(&draw) {
		t.Fatalf("the full board has %d strokes", count)
	}
	board.Apply(&BoardOperation{Kind: BoardErase, StrokeID: 5})
	board.Apply(&draw)
	if ids := listStrokeIDs(&board, 0); ids[len(ids)-1] != draw.StrokeID || board.size > MaxBoardSize {
		t.Errorf("after an erase the last stroke is %d and the size %d", ids[len(ids)-1], board.size)
	}
}

func TestDecodedStateFollowsOriginal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kinds := []BoardOperationKind{
		BoardDraw, BoardDraw, BoardDraw, BoardDraw, BoardErase, BoardErase, BoardUndo, BoardUndo,
		BoardClear, BoardShowPage, BoardDeletePage,
	}
	var original, restored State
	for index := EventIndex(1); index <= 5000; index++ {
		event := Event{
			Index: index, Stamp: 5, Kind: EventBoard, Board: newDraw(uint16(random.IntN(2)), random.Uint64N(12), 1+random.IntN(3)),
		}
		event.Board.Kind = kinds[random.IntN(len(kinds))]
		if index%7 == 0 {
			event = Event{
				Index: index, Stamp: 6, Kind: EventInvite + EventKind(random.IntN(3)), Slot: Slot(1 + random.IntN(6)), User: "user",
				Name: "name",
			}
		}
		original.Apply(&event)
		restored.Apply(&event)
		if index%50 != 0 {
			continue
		}
		encoded := AppendState(nil, &original)
		if !bytes.Equal(AppendState(nil, &restored), encoded) {
			t.Fatalf("states differ after event %d", index)
		}
		var err error
		if restored, err = DecodeState(encoded); err != nil || restored.Board.size != original.Board.size {
			t.Fatalf("decoded size is %d, expected %d: %v", restored.Board.size, original.Board.size, err)
		}
		expected := State{Index: index, Stamp: original.Stamp, Stage: original.Stage, Board: Board{CurrentPage: original.Board.CurrentPage}}
		expected.Board.deleted = original.Board.deleted
		if header, err := DecodeStateHeader(encoded); err != nil || !reflect.DeepEqual(header, expected) {
			t.Fatalf("header is %+v: %v", header, err)
		}
	}
}

func BenchmarkBoardWith50000Strokes(b *testing.B) {
	var state State
	for id := range uint64(50_000) {
		state.Board.Apply(new(newDraw(0, id, 30)))
	}
	encoded := AppendState(nil, &state)
	b.Run("draw, erase, clear and undo each", func(b *testing.B) {
		undo := BoardOperation{Kind: BoardUndo}
		operations := []BoardOperation{newDraw(0, 1<<20, 30), {Kind: BoardErase, StrokeID: 25_000}, {Kind: BoardClear}, undo, undo, undo}
		for b.Loop() {
			for i := range operations {
				state.Board.Apply(&operations[i])
			}
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			b.SetBytes(int64(len(AppendState(nil, &state))))
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			if _, err := DecodeState(encoded); err != nil {
				b.Fatal(err)
			}
		}
	})
}
