package floor

import "zuhra.academy/classroom/internal/class"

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

// freezeFinalState prepares the encoding of final after prefix. No decision reads the board of final, so
// its events can wait.
func (c *classState) freezeFinalState(prefix []byte) Encoding {
	appendState := class.PrepareState(&c.final)
	c.isFrozen = true
	return Encoding{SizeBound: len(prefix) + c.final.Board.GetSize(), Encode: func() []byte { return appendState(prefix) }, Release: c.thawFinalState}
}

func (c *classState) applyFinalEvent(event *class.Event) {
	if c.isFrozen && event.Kind == class.EventBoard {
		c.final.Index, c.final.Stamp, c.frozenEvents = event.Index, event.Stamp, append(c.frozenEvents, *event)
	} else {
		c.final.Apply(event)
	}
}

func (c *classState) thawFinalState() {
	index := c.final.Index
	for i := range c.frozenEvents {
		c.final.Apply(&c.frozenEvents[i])
	}
	c.final.Index, c.isFrozen, c.frozenEvents = index, false, nil
}
