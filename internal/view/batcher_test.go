package view

import (
	"encoding/json"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestSweepAndItsUndoEachEncodeThePageOnce(t *testing.T) {
	var batcher Batcher
	var strokeCounts []int
	var lastIndex, emittedIndex class.EventIndex
	model := &Model{Emit: func(data []byte) {
		var event struct {
			Type    string           `json:"type"`
			Index   class.EventIndex `json:"index"`
			Strokes []any            `json:"strokes"`
		}
		if err := json.Unmarshal(data, &event); err != nil {
			t.Fatal(err)
		}
		switch event.Type {
		case "board":
			strokeCounts = append(strokeCounts, len(event.Strokes))
		case "event":
			if emittedIndex++; event.Index != emittedIndex {
				t.Fatalf("index = %d, expected %d", event.Index, emittedIndex)
			}
		}
	}}
	const now = timeline.Instant(1)
	applyOperations := func(kind class.BoardOperationKind, count uint64) {
		for id := range count {
			lastIndex++
			operation := class.BoardOperation{Kind: kind, StrokeID: id + 1, Points: []class.Point{{}}}
			batcher.ApplyEvent(now, model, &class.Event{Index: lastIndex, Kind: class.EventBoard, Board: operation})
		}
	}
	applyOperations(class.BoardDraw, 80)
	applyOperations(class.BoardErase, 50)
	if deadline := batcher.GetDeadline(); deadline != now.Add(batchDelay) {
		t.Errorf("deadline = %d, expected %d", deadline, now.Add(batchDelay))
	}
	batcher.FlushEvents(model)
	applyOperations(class.BoardUndo, 50)
	applyOperations(class.BoardDraw, 1)
	if !slices.Equal(strokeCounts, []int{30, 80}) || emittedIndex != lastIndex {
		t.Errorf("stroke counts = %v after %d events, expected [30 80] after %d", strokeCounts, emittedIndex, lastIndex)
	}
}
