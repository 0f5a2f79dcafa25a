package floor

import (
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
)

// reservedBoardSize is what a board may grow to even while memory is full, so that ordinary lessons go on.
const reservedBoardSize = 2 << 20

// Encoding is the encoding of a state at one point of the log, which can take long for a large board.
type Encoding struct {
	// SizeBound is about the largest size that Encode can return.
	SizeBound int
	// Encode may run on any goroutine, while the StateMachine applies entries.
	Encode func() []byte
	// Release must follow Encode, before the next Encoding of the same class is prepared.
	Release func()
}

// NewFinishedEncoding returns an Encoding with nothing left to do.
func NewFinishedEncoding(data []byte) Encoding {
	return Encoding{SizeBound: len(data), Encode: func() []byte { return data }, Release: func() {}}
}

// encodedBoard is the board of the finally stamped events. No decision reads it, so it stays encoded, and the
// class holds each point once. A copy is a snapshot, because no byte is ever overwritten.
type encodedBoard struct {
	// base is empty, or an encoded class.State of which only the board counts.
	base []byte
	// events holds the board events after base, each with its length.
	events []byte
}

func (b *encodedBoard) addEvent(event *class.Event) {
	b.events = codec.AppendBytes(b.events, class.AppendEvent(nil, event))
}

// appendState appends the encoded class.State header with this board in place of its own.
func (b *encodedBoard) appendState(dst, header []byte) []byte {
	var replayed class.State
	if len(b.base) > 0 {
		replayed = requireDecoded(class.DecodeState(b.base))
	}
	for reader := codec.NewReader(b.events); reader.Len() > 0; {
		replayed.Apply(new(requireDecoded(class.DecodeEvent(reader.ReadBytes(len(b.events))))))
	}
	state := requireDecoded(class.DecodeState(header))
	state.Board = replayed.Board
	return class.AppendState(dst, &state)
}

func requireDecoded[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("floor: cannot decode a value of type %T that this replica has encoded or checked: %v", value, err))
	}
	return value
}

func (c *classState) decideBoardEvent(operation *class.BoardOperation) (class.Event, class.Refusal) {
	board := &c.head.Board
	switch {
	case !board.HasCapacity(operation):
		return class.Event{}, class.RefusalBoardFull
	case operation.Kind == class.BoardDraw && c.shard.conditions.IsMemoryFull && board.GetSize() >= reservedBoardSize:
		return class.Event{}, class.RefusalStorageFull
	}
	return class.Event{Kind: class.EventBoard, Board: *operation, DiscardsHistories: board.NeedsHistoryCapacity(operation)}, 0
}

func (c *classState) applyFinalEvent(event *class.Event) {
	if event.Kind == class.EventBoard {
		c.final.Index, c.final.Stamp = event.Index, event.Stamp
		c.finalBoard.addEvent(event)
	} else {
		c.final.Apply(event)
		c.lifecycle.recordLiveness(&c.final)
	}
}

// restoreStates sets final, finalBoard and head to an encoded class.State.
func (c *classState) restoreStates(encoded []byte) (err error) {
	if c.head, err = class.DecodeState(encoded); err != nil {
		return err
	}
	if missing := c.head.Board.GetMissingPages(); !missing.IsEmpty() {
		return fmt.Errorf("the state lacks %d pages", missing.Len())
	}
	c.final = requireDecoded(class.DecodeState(c.encodeHeadHeader()))
	c.head.Board.OmitPoints()
	c.finalBoard.base = slices.Clone(encoded)
	return nil
}

// encodeHeadHeader encodes head without its board.
func (c *classState) encodeHeadHeader() []byte {
	head := c.head
	head.Board = class.Board{}
	return class.AppendState(nil, &head)
}

// prepareFinalState prepares the encoding of final and finalBoard after prefix. Release makes it the board's base.
func (c *classState) prepareFinalState(prefix []byte) Encoding {
	current, board, header := c.finalBoard, *c.finalBoard, class.AppendState(nil, &c.final)
	var base []byte
	return Encoding{
		SizeBound: len(prefix) + len(header) + len(board.base) + len(board.events),
		Encode: func() []byte {
			data := board.appendState(prefix, header)
			if base = board.base; len(board.events) > 0 {
				base = slices.Clone(data[len(prefix):])
			}
			return data
		},
		Release: func() { current.base, current.events = base, slices.Clone(current.events[len(board.events):]) },
	}
}

// prepareHeadState returns the function, for any goroutine, that encodes the state with every committed event.
func (c *classState) prepareHeadState() func() []byte {
	board, header := encodedBoard{c.finalBoard.base, slices.Clip(c.finalBoard.events)}, c.encodeHeadHeader()
	for i := range c.unstamped {
		if event := &c.unstamped[i].Event.Event; event.Kind == class.EventBoard {
			board.addEvent(event)
		}
	}
	return func() []byte { return board.appendState(nil, header) }
}
