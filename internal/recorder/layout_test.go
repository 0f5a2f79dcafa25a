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
