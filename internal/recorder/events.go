package recorder

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

// checkpointSegmentCount segments share a checkpoint at most, which bounds the objects that a seek reads.
const checkpointSegmentCount = 15

// EventLog turns finally stamped events into entries that hold only what students saw. An entry depends only on its event and the
// class's state, so the entries of two recorders can be interleaved.
type EventLog struct {
	// state is the whole class, with its unshown pages.
	state class.State
}

// ApplyEvent returns the entry of the event after l.state.Index.
func (l *EventLog) ApplyEvent(event *class.Event) recording.Entry {
	board, operation := &l.state.Board, &event.Board
	entry := recording.Entry{Index: event.Index, Stamp: event.Stamp, Event: new(event.Clone())}
	getPeriod := func(stamp timeline.ClassTime) uint32 {
		return recording.GetSegmentNumber(stamp) / checkpointSegmentCount
	}
	needsCheckpoint, hadStarted := getPeriod(event.Stamp) != getPeriod(l.state.Stamp), l.state.Lifecycle.HasStarted
	isBoard, revealsStrokes := event.Kind == class.EventBoard, operation.Kind == class.BoardShowPage
	if isBoard && operation.Kind == class.BoardUndo {
		// A checkpoint's history has only the draws of its strokes. The real one can hold strokes that nobody saw.
		kind, _, _ := class.GetUndoTarget(board, operation.Page)
		revealsStrokes = kind != class.BoardDraw
	}
	pageCount := board.GetPageCount()
	l.state.Apply(event)
	// The numbers that people see depend on the pages that are not shown, too.
	changesLayout := hadStarted && isBoard && (operation.Kind == class.BoardDeletePage || board.GetPageCount() != pageCount)
	if isBoard && !l.isVisible(operation) {
		entry.Event, revealsStrokes = nil, false
	}
	if needsCheckpoint || revealsStrokes || changesLayout || hadStarted != l.state.Lifecycle.HasStarted {
		entry.Checkpoint = l.encodeCheckpoint()
	}
	return entry
}

// isVisible reports whether students saw the operation that has just been applied.
func (l *EventLog) isVisible(operation *class.BoardOperation) bool {
	board := &l.state.Board
	return l.state.Lifecycle.HasStarted && (operation.Page == board.CurrentPage || operation.Kind == class.BoardDeletePage) &&
		(operation.Kind != class.BoardDraw || board.FindVisibleStroke(operation.Page, operation.StrokeID) != nil)
}

// getShownSlide returns the slide that students see, or 0.
func (l *EventLog) getShownSlide() class.SlideID {
	if !l.state.Lifecycle.HasStarted {
		return 0
	}
	return l.state.Board.GetSlide(l.state.Board.CurrentPage).ID
}

// encodeCheckpoint encodes the state without the exclusions, and with only the visible part of the board.
func (l *EventLog) encodeCheckpoint() []byte {
	shown, board := l.state, &l.state.Board
	shown.Board, shown.Exclusions = class.Board{}, nil
	if page := board.CurrentPage; shown.Lifecycle.HasStarted {
		shown.Board = class.CopyPage(board, board.GetStrokes(page))
	}
	return class.AppendState(nil, &shown)
}

// floorSink passes floor control's updates to the captures. It implements floorclient.Sink.
type floorSink struct{ recorder *Recorder }

func (s floorSink) HandleEvent(now timeline.Instant, id class.ID, event *class.Event) {
	s.recorder.findCapture(id).applyEvent(now, event)
}

func (s floorSink) HandleSnapshot(_ timeline.Instant, id class.ID, snapshot []byte) {
	c := s.recorder.findCapture(id)
	// After an error the log stays behind, so the next tick asks again.
	if state, err := class.DecodeState(snapshot); err == nil && state.Index > c.log.state.Index && c.catchUp == nil {
		c.catchUp = &catchUp{snapshot: &state}
	}
}

func (s floorSink) HandleProgress(now timeline.Instant, update *floor.Update) {
	c := s.recorder.findCapture(update.Class)
	c.finalIndex, c.caughtUpAt = update.Head.FinalIndex, 0
	if c.finalIndex <= c.log.state.Index && s.recorder.floor.HasQuorum(now, update.Class) {
		c.caughtUpAt = now
	}
}

func (floorSink) HandleAnswer(timeline.Instant, link.ConnID, *class.Answer) {}
func (floorSink) HandleHandCount(timeline.Instant, class.ID, uint32)        {}
