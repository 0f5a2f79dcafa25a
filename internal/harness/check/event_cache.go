package check

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// eventCacheSize spans the events that viewers with different delays apply at one time.
const eventCacheSize = 32

// eventCache holds the board events that the recorders of one goroutine have recently added to one ClassRecord.
// Nearly every viewer would add the same again, and all loops would wait for the record's lock.
type eventCache [eventCacheSize]struct {
	// event agreed with the record. Its Stamp, and displayed, are the largest reported.
	event     class.Event
	displayed timeline.ClassTime
}

func (s *Summary) getEventCache(record *ClassRecord) *eventCache {
	if s.eventCaches == nil {
		s.eventCaches = map[*ClassRecord]*eventCache{}
	}
	if s.eventCaches[record] == nil {
		s.eventCaches[record] = new(eventCache)
	}
	return s.eventCaches[record]
}

// coversEvent reports whether event agrees with the record, and reporting it and displayed would change nothing.
func (c *eventCache) coversEvent(event *class.Event, displayed timeline.ClassTime) bool {
	known := &c[event.Index%eventCacheSize]
	return known.event.Index == event.Index && event.Stamp <= known.event.Stamp && displayed <= known.displayed &&
		areEventsEqual(&known.event, event)
}

// addEvent notes that event agreed with the record, and that displayed was reported for its index.
func (c *eventCache) addEvent(event *class.Event, displayed timeline.ClassTime) {
	known := &c[event.Index%eventCacheSize]
	if known.event.Index != event.Index {
		known.event, known.displayed = *event, 0
		known.event.Board.Points = slices.Clone(event.Board.Points)
	}
	known.event.Stamp, known.displayed = max(known.event.Stamp, event.Stamp), max(known.displayed, displayed)
}
