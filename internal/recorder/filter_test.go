package recorder

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func getTime(milliseconds int) timeline.ClassTime {
	return timeline.ClassTime(0).Add(time.Duration(milliseconds) * time.Millisecond)
}

func describePage(board *class.Board, page uint16) string {
	description := fmt.Sprint(board.GetSlide(page))
	for stroke := range board.GetStrokes(page) {
		description += fmt.Sprint(stroke.ID, stroke.Color, stroke.Width, stroke.Points)
	}
	return description
}

const pageCount = 3

func drawOperation(random *rand.Rand) class.BoardOperation {
	operation := class.BoardOperation{Kind: class.BoardOperationKind(max(1, random.IntN(12)-4)), Page: uint16(random.IntN(pageCount))}
	switch operation.Kind {
	case class.BoardDraw:
		operation.StrokeID, operation.Points = 1+random.Uint64N(20), []class.Point{{X: uint16(random.Uint32())}}
	case class.BoardErase:
		operation.StrokeID = 1 + random.Uint64N(20)
	case class.BoardSetSlide:
		operation.Slide = class.Slide{ID: class.SlideID(1 + random.IntN(9)), Width: 1, Height: 1}
	default:
	}
	return operation
}

func TestReplayShowsTheCurrentPageAndNothingUnshown(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var log EventLog
		var replayed class.State
		wasShown := map[string]bool{describePage(&replayed.Board, 0): true}
		for index := 1; index <= 200; index++ {
			event := class.Event{
				Index: class.EventIndex(index), Stamp: getTime(1000 * index), Kind: class.EventBoard, Board: drawOperation(random),
			}
			if index == 20 {
				event.Kind, event.Board = class.EventStart, class.BoardOperation{}
			}
			if entry := log.ApplyEvent(&event); entry.Checkpoint != nil {
				var err error
				if replayed, err = class.DecodeState(entry.Checkpoint); err != nil {
					t.Fatal(err)
				}
			} else if entry.Event != nil {
				replayed.Apply(entry.Event)
			}
			if page := log.state.Board.CurrentPage; index >= 20 {
				actual, expected := describePage(&replayed.Board, replayed.Board.CurrentPage), describePage(&log.state.Board, page)
				wasShown[expected] = true
				if actual, expected := replayed.Board.ListPages(), log.state.Board.ListPages(); !slices.Equal(actual, expected) {
					t.Fatalf("seed %d, event %d (%+v): the pages are %v, expected %v", seed, index, event.Board, actual, expected)
				}
				if actual != expected || replayed.Board.CurrentPage != page {
					t.Fatalf("seed %d, event %d (%+v): the replay shows %s, expected %s", seed, index, event.Board, actual, expected)
				}
			}
			for page := range uint16(pageCount) {
				if description := describePage(&replayed.Board, page); !wasShown[description] {
					t.Fatalf("seed %d, event %d: page %d has %s, which nobody saw", seed, index, page, description)
				}
			}
		}
	}
}

func TestSpeakerIsStoredOnlyWhileStudentsHeardTheVoice(t *testing.T) {
	var filter speakerFilter
	filter.applyEvent(&class.Event{Index: 1, Stamp: getTime(500), Kind: class.EventInvite, Slot: 1, User: "a"})
	filter.applyEvent(&class.Event{Index: 2, Stamp: getTime(1000), Kind: class.EventGrant, Slot: 1, User: "a"})
	requireAdmissions := func(grant class.EventIndex, expectedByTime map[int]bool) {
		t.Helper()
		for milliseconds, expected := range expectedByTime {
			if filter.admitsFrame(&wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: grant}, Capture: getTime(milliseconds)}) != expected {
				t.Errorf("the admission of grant %d at %d ms is %v", grant, milliseconds, !expected)
			}
		}
	}
	requireAdmissions(2, map[int]bool{999: false, 1000: false, 2499: false, 2500: false})
	for milliseconds, expected := range map[int]bool{999: false, 1000: true, 2499: true, 2500: false} {
		if filter.isUndecided(&wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: 2}, Capture: getTime(milliseconds)}) != expected {
			t.Errorf("without a watermark, isUndecided at %d ms is %v", milliseconds, !expected)
		}
	}
	watermark := wire.Watermark{Time: getTime(6000), Grants: wire.Grants{1: 2}}
	filter.addWatermark(&watermark)
	filter.addMutes(&class.Mutes{1: {Invitation: 1, Version: getTime(3000), IsMuted: true}})
	filter.addMutes(&class.Mutes{1: {Invitation: 1, Version: getTime(4000)}})
	filter.applyEvent(&class.Event{Index: 3, Stamp: getTime(6100), Kind: class.EventRelease, Slot: 1})
	filter.addWatermark(&watermark)
	requireAdmissions(2, map[int]bool{999: false, 1000: true, 2999: true, 3000: false, 3999: false, 4000: true, 6099: true, 6100: false})
	requireAdmissions(9, map[int]bool{2000: false})
}

func TestFramesAfterTheWatermarkWaitForTheRelease(t *testing.T) {
	var filter speakerFilter
	var segment openSegment
	filter.applyEvent(&class.Event{Index: 2, Stamp: getTime(1000), Kind: class.EventGrant, Slot: 1, User: "a"})
	filter.addWatermark(&wire.Watermark{Time: getTime(2000), Grants: wire.Grants{1: 2}})
	for _, milliseconds := range []int{1999, 2000, 2500} {
		segment.frames = append(segment.frames, wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: 2}, Capture: getTime(milliseconds)})
	}
	requireFrame := func(expectedMilliseconds, expectedKeptCount int) {
		t.Helper()
		taken := segment.takeAdmittedFrames(&filter)
		if len(taken) != 1 || taken[0].Capture != getTime(expectedMilliseconds) || len(segment.frames) != expectedKeptCount {
			t.Errorf("took %+v and kept %d, expected the frame at %d ms and %d", taken, len(segment.frames), expectedMilliseconds,
				expectedKeptCount)
		}
	}
	requireFrame(1999, 2)
	filter.applyEvent(&class.Event{Index: 3, Stamp: getTime(2500), Kind: class.EventRelease, Slot: 1})
	requireFrame(2000, 0)
}
