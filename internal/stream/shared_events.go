package stream

import (
	"bytes"

	"zuhra.academy/classroom/internal/class"
)

// sharedEventCount spans the events that arrive at different viewers at one time.
const sharedEventCount = 32

// SharedEvents lets the viewers of one class on one goroutine share the decoded form of an event. Each still compares every byte that
// it has received. They must not modify an event.
type SharedEvents [sharedEventCount]struct {
	encoding []byte
	event    *class.Event
}

// decodeEvent decodes the encoding of the event with the given index. s may be nil.
func (s *SharedEvents) decodeEvent(index uint64, encoding []byte) (*class.Event, error) {
	if s != nil {
		if entry := &s[index%sharedEventCount]; entry.event != nil && bytes.Equal(entry.encoding, encoding) {
			return entry.event, nil
		}
	}
	event, err := class.DecodeEvent(encoding)
	if s != nil && err == nil {
		entry := &s[index%sharedEventCount]
		entry.encoding, entry.event = append(entry.encoding[:0], encoding...), &event
	}
	return &event, err
}
