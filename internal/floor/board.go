package floor

import (
	"fmt"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// prepareState returns the function, for any goroutine, that appends the encoded class.State header with content in place of its board.
// That function returns nil if the stored part has meanwhile been archived or discarded.
func (c *classState) prepareState(header []byte, content board.Content) func(dst []byte) []byte {
	id, loadPart := PartID(c.id), c.shard.LoadPart
	loadState := func() []byte {
		var stored struct {
			IsArchived bool `cbor:"60,keyasint"`
		}
		data := loadPart(id)
		state, err := replicated.DecodeFirst(data, &stored)
		if data == nil || replicated.RequireDecoded(stored, err).IsArchived {
			return nil
		}
		return state
	}
	return func(dst []byte) []byte { return content.AppendState(dst, header, loadState) }
}

func (c *classState) applyFinalEvent(event *class.Event) {
	if event.Kind == class.EventBoard {
		c.final.Index, c.final.Stamp = event.Index, event.Stamp
		c.finalBoard.AddEvent(event)
	} else {
		c.final.Apply(event)
		c.register.RecordLiveness()
	}
}

// restoreStates sets final, finalBoard and head to an encoded class.State, which it retains.
func (c *classState) restoreStates(encoded []byte) (err error) {
	*c.head, err = class.DecodeState(encoded)
	if err != nil {
		return err
	}
	if missing := c.head.Board.GetMissingPages(); !missing.IsEmpty() {
		return fmt.Errorf("the state lacks %d pages", missing.Len())
	}
	*c.final = replicated.RequireDecoded(class.DecodeState(c.encodeHeadHeader()))
	c.head.Board.OmitPoints()
	c.finalBoard = board.NewContent(c.final.Index, encoded)
	return nil
}

// encodeHeadHeader encodes head without its board.
func (c *classState) encodeHeadHeader() []byte {
	head := *c.head
	head.Board = class.Board{}
	return class.AppendState(nil, &head)
}

// prepareFinalState prepares the encoding of final and finalBoard.
func (c *classState) prepareFinalState() Encoding {
	appendState := c.prepareState(class.AppendState(nil, c.final), c.finalBoard)
	encode := func() []byte { return appendState(nil) }
	if c.final.Lifecycle.NeedsStart {
		encode = func() []byte { return withholdPreparedStrokes(appendState(nil)) }
	}
	return Encoding{SizeBound: c.head.Board.GetSize(), Encode: encode}
}

// prepareHeadState returns the function, for any goroutine, that encodes the state with every committed event.
func (c *classState) prepareHeadState() func() []byte {
	// Only a restored head has stamps, so the header derives from final, which is the same on every replica.
	header, content := replicated.RequireDecoded(class.DecodeState(class.AppendState(nil, c.final))), c.finalBoard.Fork()
	for i := range c.unstamped {
		if event := &c.unstamped[i].Event.Event; event.Kind == class.EventBoard {
			content.AddEvent(event)
			header.Index = event.Index
		} else {
			header.Apply(event)
		}
	}
	encodedHeader := class.AppendState(nil, &header)
	if !c.state.HasRules(replicated.RulesOfFormat6) {
		encodedHeader = c.encodeHeadHeader()
	}
	appendState := c.prepareState(encodedHeader, content)
	return func() []byte { return appendState(nil) }
}

// tracksShownPages reports whether shownPages covers all events through head, and the entry being applied maintains it.
func (c *classState) tracksShownPages() bool {
	return c.state.HasRules(replicated.RulesOfFormat8) && c.shownPages.IsKnown(c.head.Lifecycle.HasStarted)
}

// encodeShownPages returns the content of ShownPagesFile, or nil if the shown pages are unknown.
func (c *classState) encodeShownPages() []byte {
	if !c.tracksShownPages() {
		return nil
	}
	return EncodeBody(&c.shownPages)
}
