// Package board holds what floor control keeps of a class's whiteboard beside class.State: the points of its strokes, the list of its
// slide images, and the pages that students have been shown.
package board

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// reservedBoardSize is what a board may grow to even while memory is full, so that ordinary lessons go on.
const reservedBoardSize = 2 << 20

// maxBoardSizeOfFormat8 replaces class.MaxBoardSize for the entries before disk format 9.
const maxBoardSizeOfFormat8 = 48 << 20

// DecideEvent returns the event for a teacher's operation, or the reason why the board cannot take it.
func DecideEvent(state *replicated.Class, shown ShownPages, operation class.BoardOperation) (class.Event, class.Refusal) {
	board, hasFormat9 := &state.Head.Board, state.HasRules(replicated.RulesOfFormat9)
	isInsertion := operation.Kind == class.BoardShowPage && operation.IsInsertion
	isWriting := operation.Kind == class.BoardDraw || operation.Kind == class.BoardErase || operation.Kind == class.BoardUndo
	maxSize := class.MaxBoardSize
	if !hasFormat9 {
		maxSize = maxBoardSizeOfFormat8
	}
	hasCapacity, needsHistoryCapacity := class.CheckCapacity(board, &operation, maxSize)
	switch {
	case (isInsertion || operation.IsHighlight || operation.Kind > class.BoardDeletePage) && !state.HasRules(replicated.RulesOfFormat8):
		return class.Event{}, class.RefusalInvalid
	case isInsertion:
		return decideInsertion(board, operation, hasFormat9)
	case isWriting && hasFormat9 && !shown.isPublic(operation.Page, &state.Head):
		// Every student's device receives every stroke. An erase or an undo can refer to a draw that has just been refused.
		return class.Event{}, class.RefusalPageNotShown
	case !hasCapacity:
		return class.Event{}, class.RefusalBoardFull
	case operation.Kind == class.BoardDraw && state.IsMemoryFull && board.GetSize() >= reservedBoardSize:
		return class.Event{}, class.RefusalStorageFull
	}
	return class.Event{Kind: class.EventBoard, Board: operation, DiscardsHistories: needsHistoryCapacity}, 0
}

func decideInsertion(board *class.Board, operation class.BoardOperation, hasFormat9 bool) (class.Event, class.Refusal) {
	switch isTaken := int(operation.Page) < board.GetPageCount(); {
	case isTaken && hasFormat9:
		// Another device has created the page, perhaps with a slide that students must not see yet.
		return class.Event{}, class.RefusalPageTaken
	case isTaken:
		return class.Event{}, class.RefusalInvalid
	case hasFormat9 && class.AppendsPage(board, &operation):
		// The layout needs no record of this page, so it does not count towards class.MaxInsertedPageCount.
		operation.IsInsertion, operation.AfterPage = false, 0
	case board.GetInsertedPageCount() >= class.MaxInsertedPageCount:
		return class.Event{}, class.RefusalLimitReached
	}
	return class.Event{Kind: class.EventBoard, Board: operation}, 0
}

// Content is the board of the finally stamped events. No decision reads it, so most of it stays on disk. A copy is a
// snapshot, because no byte is ever overwritten, and because a later stored part includes a prefix of events.
type Content struct {
	// The board at baseIndex is that of the class's stored part if isStored is set, and otherwise of the encoded class.State base.
	baseIndex class.EventIndex
	isStored  bool
	base      []byte
	// events holds the index, the length and the encoding of each board event after baseIndex.
	events []byte
}

// NewContent returns the board of an encoded class.State, which it retains. index is that state's.
func NewContent(index class.EventIndex, encodedState []byte) Content {
	return Content{baseIndex: index, base: encodedState}
}

// AddEvent takes each class.EventBoard in order.
func (b *Content) AddEvent(event *class.Event) {
	b.events = codec.AppendBytes(codec.AppendUint(b.events, event.Index), class.AppendEvent(nil, event))
}

// Fork returns a copy to which events can be added without affecting b.
func (b *Content) Fork() Content {
	fork := *b
	fork.events = slices.Clip(fork.events)
	return fork
}

func readBoardEvent(reader *codec.Reader) (class.EventIndex, []byte) {
	return class.EventIndex(reader.ReadUint(math.MaxUint32)), reader.ReadBytes(reader.Len())
}

// Release frees the board through the event storedIndex, which the class's stored part now holds.
func (b *Content) Release(storedIndex class.EventIndex) {
	if storedIndex < b.baseIndex {
		return
	}
	events := b.events
	for reader := codec.NewReader(events); reader.Len() > 0; events = events[len(events)-reader.Len():] {
		if index, _ := readBoardEvent(&reader); index > storedIndex {
			break
		}
	}
	*b = Content{baseIndex: storedIndex, isStored: true, events: slices.Clone(events)}
}

// AppendState appends the encoded class.State header to dst, with b in place of its board. loadStored returns the encoded state in
// the class's stored part. If that part has meanwhile been archived or discarded, both functions return nil.
func (b *Content) AppendState(dst, header []byte, loadStored func() []byte) []byte {
	base := b.base
	if b.isStored {
		if base = loadStored(); base == nil {
			return nil
		}
	}
	var replayed class.State
	if len(base) > 0 {
		replayed = replicated.RequireDecoded(class.DecodeState(base))
	}
	for reader := codec.NewReader(b.events); reader.Len() > 0; {
		if index, event := readBoardEvent(&reader); index > replayed.Index {
			replayed.Apply(new(replicated.RequireDecoded(class.DecodeEvent(event))))
		}
	}
	state := replicated.RequireDecoded(class.DecodeState(header))
	state.Board = replayed.Board
	return class.AppendState(dst, &state)
}
