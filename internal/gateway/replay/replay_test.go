package replay

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestPicturesAreWholeAndDecodable(t *testing.T) {
	frames := []wire.Frame{
		{Sequence: 5, ReferenceDistance: 1, Payload: []byte("continues the previous segment")},
		{Sequence: 7, ReferenceDistance: 1, Payload: []byte("lacks its reference")},
		{Sequence: 8, ReferenceDistance: 1, Payload: []byte("depends on that")},
		{Sequence: 9, IsPartial: true, Payload: []byte("key")},
		{Sequence: 10, ReferenceDistance: 1, Payload: []byte("frame")},
		{Sequence: 11, ReferenceDistance: 1},
		{Sequence: 12, ReferenceDistance: 1, Payload: []byte("follows an empty frame")},
		{Sequence: 13, ReferenceDistance: 1, IsPartial: true, Payload: []byte("lacks its end")},
	}
	for index := range frames {
		frames[index].Stream.Track = wire.GetVideoTrack(0)
	}
	var payloads []string
	for _, picture := range joinPictures(frames) {
		payloads = append(payloads, string(picture.Payload))
	}
	if expected := []string{"continues the previous segment", "keyframe", "follows an empty frame"}; !slices.Equal(payloads, expected) {
		t.Errorf("pictures = %q, expected %q", payloads, expected)
	}
}

// A recording with gaps applies events to a state that they do not follow.
func FuzzAnyEntriesYieldJSON(f *testing.F) {
	f.Add(recording.EncodeEntries([]recording.Entry{
		{Index: 1, Stamp: 1, Checkpoint: class.AppendState(nil, &class.State{Index: 1})},
		{Index: 4, Stamp: 2, Event: &class.Event{Index: 4, Kind: class.EventQuizClose}},
		{Index: 9, Stamp: 3, Event: &class.Event{Index: 9, Kind: class.EventBoard, Board: class.BoardOperation{Kind: class.BoardUndo}}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := recording.DecodeEntries(data)
		buildTimeline(recording.Summaries{0: (&recording.Part{Entries: entries}).BuildSummary()}, nil, 1)
		if repair, err := recording.BuildStrokeRepair(entries, recording.FinalBoard{}); err == nil {
			_ = repair.CompleteEntries(entries)
		}
		if state, changes, err := encodeEvents(entries, 2); err == nil && (!json.Valid(state) || !json.Valid(changes)) {
			t.Errorf("state %s or changes %s is not JSON", state, changes)
		}
	})
}

func TestReplayOmitsTheTeachersIDOfAnEarlierRelease(t *testing.T) {
	event := class.Event{Index: 1, Stamp: 5, Kind: class.EventEpoch, User: "teacher-id", Name: "Amina"}
	var state class.State
	state.Apply(&event)
	for _, checkpoint := range [][]byte{nil, class.AppendState(nil, &state)} {
		for _, start := range []timeline.ClassTime{0, 10} {
			first, changes, err := encodeEvents([]recording.Entry{{Index: 1, Stamp: 5, Event: &event, Checkpoint: checkpoint}}, start)
			text := string(first) + string(changes)
			if err != nil || strings.Contains(text, "teacher-id") || !strings.Contains(text, "stage") {
				t.Errorf("events = %s with the error %v, expected a state without the teacher's ID", text, err)
			}
		}
	}
}

func TestSecondEndAfterARollbackSettlesAnew(t *testing.T) {
	library := NewLibrary(nil, nil)
	synctest.Test(t, func(t *testing.T) {
		record := &floordirectory.ClassRecord{Ended: true, EndUnixSeconds: 100}
		library.getEndedDuration(record)
		time.Sleep(time.Hour)
		record.EndUnixSeconds += 3600
		if duration := library.getEndedDuration(record); duration != 0 {
			t.Errorf("the second end has the age %s, expected 0", duration)
		}
	})
}
