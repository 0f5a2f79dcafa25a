package view

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// batchDelay is the longest wait of an erase or undo, and the shortest interval between two of their "board" events.
const batchDelay = 40 * time.Millisecond

// Batcher emits one "board" event for consecutive erases and undos on the shown page. A sweep of the eraser has one for
// each stroke, and encoding the page for each would block the thread that also carries the audio.
type Batcher struct {
	events   []class.Event
	deadline timeline.Instant
}

// ApplyEvent adds event to the batch, or applies it to model after the batch.
func (b *Batcher) ApplyEvent(now timeline.Instant, model *Model, event *class.Event) {
	operation := &event.Board
	isBatched := event.Kind == class.EventBoard && (operation.Kind == class.BoardErase || operation.Kind == class.BoardUndo)
	if !isBatched || operation.Page != model.State.Board.CurrentPage {
		b.FlushEvents(model)
		model.ApplyEvent(event)
		return
	}
	if len(b.events) == 0 {
		b.deadline = now.Add(batchDelay)
	}
	b.events = append(b.events, *event)
}

// GetDeadline returns when FlushEvents is due, or timeline.Never.
func (b *Batcher) GetDeadline() timeline.Instant {
	if len(b.events) == 0 {
		return timeline.Never
	}
	return b.deadline
}

// FlushEvents applies the batch to model. It must precede any other change of model.
func (b *Batcher) FlushEvents(model *Model) {
	if len(b.events) == 0 {
		return
	}
	for index := range b.events {
		model.applyAndAnnounceEvent(&b.events[index])
	}
	b.events = nil
	model.emitBoard()
}
