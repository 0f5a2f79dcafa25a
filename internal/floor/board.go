package floor

import (
	"fmt"
	"math"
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
}

// NewFinishedEncoding returns an Encoding with nothing left to do.
func NewFinishedEncoding(data []byte) Encoding {
	return Encoding{SizeBound: len(data), Encode: func() []byte { return data }}
}

// encodedBoard is the board of the finally stamped events. No decision reads it, so most of it stays on disk. A copy is a
// snapshot, because no byte is ever overwritten, and because a later stored part includes a prefix of events.
type encodedBoard struct {
	// The board at baseIndex is that of the class's stored part if isStored is set, and otherwise of the encoded class.State base.
	baseIndex class.EventIndex
	isStored  bool
	base      []byte
	// events holds the index, the length and the encoding of each board event after baseIndex.
	events []byte
}

func (b *encodedBoard) addEvent(event *class.Event) {
	b.events = codec.AppendBytes(codec.AppendUint(b.events, event.Index), class.AppendEvent(nil, event))
}

func readBoardEvent(reader *codec.Reader) (class.EventIndex, []byte) {
	return class.EventIndex(reader.ReadUint(math.MaxUint32)), reader.ReadBytes(reader.Len())
}

// ReleaseBoard frees what a part holds of its board, once LoadPart returns that part or a later one.
func (s *Shard) ReleaseBoard(part *Part) {
	state := s.classes[class.ID(part.ID)]
	if state == nil || part.finalIndex < state.finalBoard.baseIndex {
		return
	}
	events := state.finalBoard.events
	for reader := codec.NewReader(events); reader.Len() > 0; events = events[len(events)-reader.Len():] {
		if index, _ := readBoardEvent(&reader); index > part.finalIndex {
			break
		}
	}
	*state.finalBoard = encodedBoard{baseIndex: part.finalIndex, isStored: true, events: slices.Clone(events)}
}

// prepareState returns the function, for any goroutine, that appends the encoded class.State header with board in place of its own.
// That function returns nil if the stored part has meanwhile been archived or discarded.
func (c *classState) prepareState(header []byte, board encodedBoard) func(dst []byte) []byte {
	id, loadPart := PartID(c.id), c.shard.LoadPart
	return func(dst []byte) []byte {
		base := board.base
		if board.isStored {
			var (
				stored struct {
					IsArchived bool `cbor:"60,keyasint"`
				}
				err error
			)
			data := loadPart(id)
			if base, err = decodeMode.UnmarshalFirst(data, &stored); data == nil || requireDecoded(stored, err).IsArchived {
				return nil
			}
		}
		var replayed class.State
		if len(base) > 0 {
			replayed = requireDecoded(class.DecodeState(base))
		}
		for reader := codec.NewReader(board.events); reader.Len() > 0; {
			if index, event := readBoardEvent(&reader); index > replayed.Index {
				replayed.Apply(new(requireDecoded(class.DecodeEvent(event))))
			}
		}
		state := requireDecoded(class.DecodeState(header))
		state.Board = replayed.Board
		return class.AppendState(dst, &state)
	}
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
		c.recordLiveness()
	}
}

// restoreStates sets final, finalBoard and head to an encoded class.State, which it retains.
func (c *classState) restoreStates(encoded []byte) (err error) {
	c.head, err = class.DecodeState(encoded)
	if err != nil {
		return err
	}
	if missing := c.head.Board.GetMissingPages(); !missing.IsEmpty() {
		return fmt.Errorf("the state lacks %d pages", missing.Len())
	}
	c.final = requireDecoded(class.DecodeState(c.encodeHeadHeader()))
	c.head.Board.OmitPoints()
	c.finalBoard.baseIndex, c.finalBoard.base = c.final.Index, encoded
	return nil
}

// encodeHeadHeader encodes head without its board.
func (c *classState) encodeHeadHeader() []byte {
	head := c.head
	head.Board = class.Board{}
	return class.AppendState(nil, &head)
}

// prepareFinalState prepares the encoding of final and finalBoard after prefix.
func (c *classState) prepareFinalState(prefix []byte) Encoding {
	appendState := c.prepareState(class.AppendState(nil, &c.final), *c.finalBoard)
	return Encoding{SizeBound: len(prefix) + c.head.Board.GetSize(), Encode: func() []byte { return appendState(prefix) }}
}

// prepareHeadState returns the function, for any goroutine, that encodes the state with every committed event.
func (c *classState) prepareHeadState() func() []byte {
	// Only a restored head has stamps, so the header derives from final, which is the same on every replica.
	header, board := requireDecoded(class.DecodeState(class.AppendState(nil, &c.final))), *c.finalBoard
	board.events = slices.Clip(board.events)
	for i := range c.unstamped {
		if event := &c.unstamped[i].Event.Event; event.Kind == class.EventBoard {
			board.addEvent(event)
			header.Index = event.Index
		} else {
			header.Apply(event)
		}
	}
	encodedHeader := class.AppendState(nil, &header)
	if !c.shard.conditions.HasRules(RulesOfFormat6) {
		encodedHeader = c.encodeHeadHeader()
	}
	appendState := c.prepareState(encodedHeader, board)
	return func() []byte { return appendState(nil) }
}
