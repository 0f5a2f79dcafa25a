package class

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLayoutFollowsAListAndSurvivesTheHeader(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var state State
		expected, grids := []uint16{0}, map[uint16]bool{}
		for range 100 {
			position, newPage := random.IntN(len(expected)), uint16(state.Board.GetPageCount())
			operation := BoardOperation{Kind: BoardShowPage, Page: newPage}
			switch page, choice := expected[position], random.IntN(4); {
			case choice == 0:
				expected = append(expected, newPage)
			case choice == 1:
				operation.IsInsertion, operation.AfterPage, expected = true, page, slices.Insert(expected, position+1, newPage)
			case choice == 2 && page != state.Board.CurrentPage:
				operation, expected = BoardOperation{Kind: BoardDeletePage, Page: page}, slices.Delete(expected, position, position+1)
			default:
				operation = BoardOperation{Kind: BoardShowGrid + BoardOperationKind(random.IntN(2)), Page: page}
				grids[page] = operation.Kind == BoardShowGrid
			}
			event, err := DecodeEvent(AppendEvent(nil, &Event{Index: state.Index + 1, Kind: EventBoard, Board: operation}))
			if err != nil {
				t.Fatal(err)
			}
			state.Apply(&event)
			if state, err = DecodeState(AppendStateHeader(nil, &state)); err != nil || !slices.Equal(state.Board.ListPages(), expected) {
				t.Fatalf("seed %d: pages = %v, expected %v (error: %v)", seed, state.Board.ListPages(), expected, err)
			}
		}
		for position, page := range expected {
			if number := state.Board.GetPageNumber(page); int(number) != position+1 || state.Board.HasGrid(page) != grids[page] {
				t.Fatalf("seed %d: page %d has the number %d, expected %d and HasGrid = %t", seed, page, number, position+1, grids[page])
			}
		}
	}
}

func TestHighlightsAndPointersAreEncodedExactly(t *testing.T) {
	highlight := newDraw(0, 1, 3)
	highlight.Color, highlight.IsHighlight = maxColor, true
	checkCodec(t, []Event{
		{Index: 1, Kind: EventBoard, Board: highlight},
		{Index: 2, Kind: EventBoard, Board: BoardOperation{Kind: BoardPoint, Points: []Point{{X: 1, Y: 2}}}},
		{Index: 3, Kind: EventBoard, Board: BoardOperation{Kind: BoardPoint, Points: []Point{}}},
	}, AppendEvent, DecodeEvent)
}

func FuzzLayout(f *testing.F) {
	var state State
	state.Board.Apply(&BoardOperation{Kind: BoardShowGrid, Page: 2})
	state.Board.Apply(&BoardOperation{Kind: BoardShowPage, Page: 3, IsInsertion: true, AfterPage: 1})
	f.Add(AppendStateHeader(nil, &state))
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := DecodeState(data)
		if err != nil {
			return
		}
		for position, page := range state.Board.ListPages() {
			if number := state.Board.GetPageNumber(page); int(number) != position+1 {
				t.Fatalf("page %d has the number %d, expected %d", page, number, position+1)
			}
		}
		encoded := AppendStateHeader(nil, &state)
		if decoded, err := DecodeState(encoded); err != nil || !bytes.Equal(AppendStateHeader(nil, &decoded), encoded) {
			t.Fatalf("the header changes when it is encoded again (error: %v)", err)
		}
	})
}
