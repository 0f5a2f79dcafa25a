package class

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// makeRandomEvent returns an event that follows state, as floor control would decide it.
func makeRandomEvent(random *rand.Rand, state *State) *Event {
	event := &Event{Index: state.Index + 1, Stamp: 1, Kind: EventBoard}
	page, id := uint16(random.IntN(5)), uint64(random.IntN(30))
	switch choice := random.IntN(20); {
	case choice < 10:
		event.Board = newDraw(page, id, 1+random.IntN(3))
		// Floor control sets this only on a full board, but every state must follow it.
		event.DiscardsHistories = random.IntN(40) == 0
	case choice < 18:
		event.Board = BoardOperation{Kind: BoardErase + BoardOperationKind(random.IntN(4)), Page: page, StrokeID: id}
	default:
		event.Kind, event.User = EventRemove+EventKind(random.IntN(3)), UserID(rune('a'+page))
	}
	decoded, _ := DecodeEvent(AppendEvent(nil, event))
	return &decoded
}

func TestPagesOfAnyAgeCompleteAHeader(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var original State
		for range 100 {
			original.Apply(makeRandomEvent(random, &original))
		}
		joiner, err := DecodeState(AppendStateHeader(nil, &original))
		if err != nil || !joiner.Board.IsPageMissing(0) {
			t.Fatalf("seed %d: page 0 of a header is not missing: %v", seed, err)
		}
		images := map[uint16]*PageImage{}
		for !joiner.Board.missing.IsEmpty() {
			event := makeRandomEvent(random, &original)
			original.Apply(event)
			joiner.Apply(event)
			page := []uint16{0, 1, 2, 3, 4, ExclusionsPage}[random.IntN(6)]
			if !joiner.Board.IsPageMissing(page) || random.IntN(4) != 0 {
				continue
			}
			if images[page] == nil {
				images[page] = &PageImage{Page: page, Index: original.Index, Data: original.AppendPage(nil, page)}
			} else if err := joiner.ApplyPage(images[page]); err != nil {
				t.Fatalf("seed %d: page %d: %v", seed, page, err)
			}
		}
		if !bytes.Equal(AppendState(nil, &joiner), AppendState(nil, &original)) || joiner.Board.size != original.Board.size {
			t.Fatalf("seed %d: the joiner's state differs after event %d", seed, original.Index)
		}
	}
}

func TestUnusablePageIsRefused(t *testing.T) {
	var original State
	original.Apply(&Event{Index: 1, Kind: EventBoard, Board: newDraw(0, 1, 1)})
	joiner, _ := DecodeState(AppendStateHeader(nil, &original))
	data := original.AppendPage(nil, 0)
	for name, image := range map[string]PageImage{
		"ahead of the state": {Index: 2, Data: data}, "not missing": {Page: 1, Index: 1, Data: data},
		"truncated": {Index: 1, Data: data[:3]},
	} {
		if joiner.ApplyPage(&image) == nil {
			t.Errorf("a page that is %s was applied", name)
		}
	}
	image := &PageImage{Index: 1, Data: data}
	if first, second := joiner.ApplyPage(image), joiner.ApplyPage(image); first != nil || !errors.Is(second, ErrUnexpectedPage) {
		t.Errorf("errors of applying a page twice = %v, %v", first, second)
	}
}

func TestLargestHeaderFitsOneChunk(t *testing.T) {
	state := State{Index: math.MaxUint32, Stamp: MaxStamp}
	state.Lifecycle = Lifecycle{DepartureIndex: math.MaxUint32, TeacherName: strings.Repeat("n", MaxNameSize)}
	for slot := 1; slot < SlotCount; slot++ {
		state.Stage[slot] = SlotState{
			UserID(strings.Repeat("u", MaxUserIDSize)), strings.Repeat("n", MaxNameSize), math.MaxUint32, math.MaxUint32, MaxStamp,
		}
		state.Mutes[slot] = Mute{math.MaxUint32, MaxStamp, true, MaxStamp, 0}
	}
	state.Epoch = Epoch{math.MaxUint32, MaxStamp, math.MaxUint32 - 1, math.MaxUint64, math.MaxUint64 - 1, MaxStamp}
	for page := uint16(MaxPageCount - MaxInsertedPageCount); page < MaxPageCount; page++ {
		state.Board.Apply(&BoardOperation{Kind: BoardShowPage, Page: page, IsInsertion: true})
	}
	state.Board.Apply(&BoardOperation{Kind: BoardShowGrid})
	state.Board.Apply(&BoardOperation{Kind: BoardDeletePage})
	encoded := AppendStateHeader(nil, &state)
	if header, err := DecodeStateHeader(encoded); err != nil || len(encoded) > MaxEncodedSize || header.Mutes != state.Mutes ||
		header.Board.missing.Len() != MaxPageCount {
		t.Errorf("header of %d bytes decodes to %+v: %v", len(encoded), header, err)
	}
}

func TestMutesConvergeInAnyOrder(t *testing.T) {
	ascending := []Mute{{3, 9, true, 0, 0}, {3, 10, false, 0, 0}, {3, 10, true, 0, 0}, {3, 1, false, 5, 0}, {7, 2, false, 0, 0}}
	for first := range ascending {
		for second := range ascending {
			merged := Mutes{2: ascending[first]}
			if hasChanged := merged.Merge(&Mutes{2: ascending[second]}); merged[2] != ascending[max(first, second)] ||
				hasChanged != (second > first) {
				t.Errorf("merge of %+v and %+v = %+v", ascending[first], ascending[second], merged[2])
			}
		}
	}
}

func FuzzApplyPage(f *testing.F) {
	var original State
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		original.Apply(makeRandomEvent(random, &original))
	}
	header := AppendStateHeader(nil, &original)
	f.Add(uint16(0), original.AppendPage(nil, 0))
	f.Add(uint16(ExclusionsPage), original.AppendPage(nil, ExclusionsPage))
	f.Fuzz(func(t *testing.T, page uint16, data []byte) {
		state, _ := DecodeState(header)
		state.Apply(&Event{Index: state.Index + 1, Kind: EventBoard, Board: BoardOperation{Kind: BoardUndo}})
		wasMissing := state.Board.IsPageMissing(page)
		if err := state.ApplyPage(&PageImage{Page: page, Index: original.Index,
			Data: data}); state.Board.IsPageMissing(page) != (wasMissing && err != nil) {
			t.Errorf("page %d is missing: %t, after error %v", page, state.Board.IsPageMissing(page), err)
		}
	})
}

func TestTransferNumbersAreDistinctAndKeepTheExclusionsAt256(t *testing.T) {
	var all PageSet
	for page := range uint16(LastPage + 1) {
		if all.Add(page); GetTransferredPage(GetTransferNumber(page)) != page {
			t.Errorf("page %d has the number %d of another page", page, GetTransferNumber(page))
		}
	}
	pages := slices.Collect(all.IterateBackward())
	if slices.Reverse(pages); len(pages) != LastPage+1 || !slices.IsSorted(pages) || pages[LastPage] != LastPage {
		t.Errorf("the set yields, in reverse, %v", pages)
	}
	if all.Len() != LastPage+1 || GetTransferNumber(ExclusionsPage) != 256 {
		t.Errorf("the set has %d pages, and the exclusions have the number %d", all.Len(), GetTransferNumber(ExclusionsPage))
	}
}

func TestDeletedPagesAreKnownWithoutTheirImages(t *testing.T) {
	var state State
	state.Board.Apply(&BoardOperation{Kind: BoardDeletePage, Page: 300})
	state.Board.Apply(&BoardOperation{Kind: BoardDeletePage, Page: 2})
	joiner, err := DecodeState(AppendStateHeader(nil, &state))
	if err != nil {
		t.Fatal(err)
	}
	for _, operation := range []BoardOperation{{Kind: BoardDeletePage}, {Kind: BoardDeletePage, Page: 1}, {Kind: BoardShowPage, Page: 2}} {
		joiner.Apply(&Event{Index: joiner.Index + 1, Kind: EventBoard, Board: operation})
	}
	for page, expected := range map[uint16]bool{0: false, 1: true, 2: false, 300: true} {
		if joiner.Board.IsPageDeleted(page) != expected {
			t.Errorf("IsPageDeleted(%d) = %v, expected %v", page, !expected, expected)
		}
	}
}
