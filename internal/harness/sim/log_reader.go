package sim

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// logReadInterval is far below the time for which floor control retains events.
const logReadInterval = time.Second

// logReader reads the finally stamped events of one class from floor control, on a node that no fault hits.
type logReader struct {
	events []class.Event
	next   class.EventIndex
	// unstamped holds the committed board events from next on, because a burst can exceed what floor control retains.
	unstamped map[class.EventIndex]class.Event
}

// startLogReaders returns a reader for each of routes.
func (c *cluster) startLogReaders(routes []link.ClassRoute) (readers []*logReader) {
	for _, route := range routes {
		reader := &logReader{next: 1, unstamped: map[class.EventIndex]class.Event{}}
		readers = append(readers, reader)
		host := c.kernel.AddNode(link.NodeID(len(c.nodes)+len(readers)), 0, kernel.Clock{}).AddHost(0)
		client := floorclient.New(c.floor, host.GetMesh(), reader)
		host.Start(client)
		// A watch delivers each event once, usually before its stamp, so it is restarted.
		var restartWatch func()
		restartWatch = func() {
			host.Call(func(now timeline.Instant) { client.Watch(now, route, reader.next) })
			c.kernel.Schedule(c.kernel.GetTime()+logReadInterval, restartWatch)
		}
		restartWatch()
	}
	return readers
}

func (r *logReader) HandleEvent(_ timeline.Instant, _ class.ID, event *class.Event) {
	if event.Index == r.next && event.Stamp != 0 {
		r.events, r.next = append(r.events, event.Clone()), r.next+1
		delete(r.unstamped, event.Index)
	} else if event.Index >= r.next && event.Kind == class.EventBoard {
		r.unstamped[event.Index] = event.Clone()
	}
}

func (r *logReader) HandleSnapshot(_ timeline.Instant, _ class.ID, snapshot []byte) {
	if state, err := class.DecodeStateHeader(snapshot); err == nil {
		for index := r.next; index <= state.Index; index++ {
			if event, exists := r.unstamped[index]; exists {
				r.events = append(r.events, event)
			}
		}
		r.next = state.Index + 1
	}
}

func (*logReader) HandleAnswer(timeline.Instant, link.ConnID, *class.Answer) {}
func (*logReader) HandleProgress(timeline.Instant, *floor.Update)            {}
func (*logReader) HandleHandCount(timeline.Instant, class.ID, uint32)        {}
