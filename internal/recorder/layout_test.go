package recorder

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

func TestRecordingNumbersPagesAsTheClassDoes(t *testing.T) {
	var log EventLog
	var part recording.Part
	log.ApplyEvent(&class.Event{Index: 1, Stamp: getTime(1), Kind: class.EventStart})
	for _, operation := range []class.BoardOperation{
		{Kind: class.BoardSetSlide, Page: 4, Slide: class.Slide{ID: 1, Width: 1, Height: 1}},
		{Kind: class.BoardShowPage, Page: 2}, {Kind: class.BoardDeletePage, Page: 1},
	} {
		entry := log.ApplyEvent(&class.Event{Index: log.state.Index + 1, Stamp: getTime(2), Kind: class.EventBoard, Board: operation})
		replayed, err := class.DecodeState(entry.Checkpoint)
		if actual, expected := replayed.Board.ListPages(), log.state.Board.ListPages(); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("after %+v, the checkpoint has the pages %v and the error %v, expected %v", operation, actual, err, expected)
		}
		part.Entries = append(part.Entries, entry)
	}
	if chapter := part.BuildSummary().Chapters[log.state.Index]; chapter.Page != 1 {
		t.Errorf("the deletion's chapter is %+v, expected Page 1", chapter)
	}
}

func TestOnlyADeletionThatRenumbersTheShownPageStartsAChapter(t *testing.T) {
	// The pages are in the order 0, 4, 1, 2, 3 or 0, 1, 4, 2, 3, and page 1 is shown.
	for afterPage, earlierPages := range map[uint16][]uint16{0: {0, 4}, 1: {0}} {
		for deletedPage := range uint16(5) {
			var log EventLog
			var part recording.Part
			log.ApplyEvent(&class.Event{Index: 1, Stamp: getTime(1), Kind: class.EventStart})
			for _, operation := range []class.BoardOperation{
				{Kind: class.BoardShowPage, Page: 3}, {Kind: class.BoardShowPage, Page: 4, IsInsertion: true, AfterPage: afterPage},
				{Kind: class.BoardShowPage, Page: 1}, {Kind: class.BoardDeletePage, Page: deletedPage},
			} {
				event := &class.Event{Index: log.state.Index + 1, Stamp: getTime(2), Kind: class.EventBoard, Board: operation}
				part.Entries = append(part.Entries, log.ApplyEvent(event))
			}
			if _, hasChapter := part.BuildSummary().Chapters[log.state.Index]; hasChapter != slices.Contains(earlierPages, deletedPage) {
				t.Errorf("deleting page %d with the pages %v before the shown one: hasChapter = %t", deletedPage, earlierPages, hasChapter)
			}
		}
	}
}
