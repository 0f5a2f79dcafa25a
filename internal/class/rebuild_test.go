package class

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// describeVisibleBoard returns all that people can see of board.
func describeVisibleBoard(board *Board) string {
	text := fmt.Sprintln(board.CurrentPage, board.GetPageCount(), board.ListPages())
	for page := range uint16(board.GetPageCount()) {
		text += fmt.Sprintln(page, board.GetSlide(page), board.HasGrid(page))
		for stroke := range board.GetStrokes(page) {
			text += fmt.Sprintln(stroke.ID, stroke.Color, stroke.Width, stroke.IsHighlight, stroke.Points)
		}
	}
	return text
}

func TestRebuildEventsYieldTheSameBoardAndShowNoOtherPage(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		source := State{Lifecycle: Lifecycle{HasStarted: seed%4 != 0, NeedsStart: seed%8 == 0}}
		source.Exclusions = Exclusions{"banned": {IsBan: true}, "removed": {}}
		for range random.IntN(80) {
			page := uint16(random.IntN(source.Board.GetPageCount() + 2))
			source.Board.Apply(&BoardOperation{
				Kind: BoardDraw + BoardOperationKind(random.IntN(int(BoardPoint-BoardDraw))), Page: page, StrokeID: random.Uint64N(3),
				Color: random.Uint32N(maxColor), IsHighlight: random.IntN(2) == 0, Slide: Slide{ID: SlideID(page + 1), Width: 4, Height: 3},
				Points:      slices.Repeat([]Point{{X: page}}, 1+random.IntN(MaxOperationPointCount)),
				IsInsertion: page > 0 && random.IntN(2) == 0, AfterPage: uint16(random.IntN(max(int(page), 1))),
			})
		}
		isShown := func(page uint16) bool { return page%2 == 0 || page == source.Board.CurrentPage }
		hasBeenCurrent := func(page uint16) bool { return isShown(page) || page%3 == 0 }
		var rebuilt State
		seenPages := map[uint16]bool{}
		for _, event := range ListRebuildEvents(&source, isShown, hasBeenCurrent) {
			event.Index = rebuilt.Index + 1
			decoded, err := DecodeEvent(AppendEvent(nil, &event))
			if err != nil {
				t.Fatalf("seed %d: event %+v: %v", seed, event, err)
			}
			if rebuilt.Apply(&decoded); !rebuilt.Lifecycle.HasStarted {
				continue
			}
			current := rebuilt.Board.CurrentPage
			seenPages[current] = true
			if !hasBeenCurrent(current) || !isShown(current) && rebuilt.Board.GetSlide(current).ID != 0 {
				t.Fatalf("seed %d: the unshown page or slide %d is current after the start", seed, current)
			}
		}
		for _, page := range source.Board.ListPages() {
			if source.Lifecycle.HasStarted && hasBeenCurrent(page) && !seenPages[page] {
				t.Fatalf("seed %d: page %d has not been current, expected it among the shown pages", seed, page)
			}
		}
		if actual, expected := describeVisibleBoard(&rebuilt.Board), describeVisibleBoard(&source.Board); actual != expected {
			t.Fatalf("seed %d: the board is\n%s\nexpected\n%s", seed, actual, expected)
		}
		if rebuilt.Lifecycle != source.Lifecycle || len(rebuilt.Exclusions) != 1 || !rebuilt.Exclusions["banned"].IsBan {
			t.Fatalf("seed %d: the lifecycle is %+v and the exclusions are %v", seed, rebuilt.Lifecycle, rebuilt.Exclusions)
		}
	}
}
