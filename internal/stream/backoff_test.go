package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// dialCounter numbers its connections from 1, and opens none.
type dialCounter struct {
	link.Network
	dialCount link.ConnID
}

func (n *dialCounter) Dial(link.Address, link.ClassRoute) link.ConnID {
	n.dialCount++
	return n.dialCount
}

func TestDialsThatFailAtOnceBackOffAndThoseThatTimeOutDoNot(t *testing.T) {
	const duration = 30 * time.Second
	for failureDelay, expected := range map[time.Duration]struct{ minCount, maxCount link.ConnID }{
		10 * time.Millisecond: {13, 30}, 3 * time.Second: {10, 10},
	} {
		network := &dialCounter{}
		source := NewUpstream(NewHost(network), link.ClassRoute{}, nil).AddSource(link.Address{Node: 1}, Policy{})
		for now, end := timeline.Instant(1), timeline.Instant(1).Add(duration); now < end; now = source.dialAt {
			source.maintainConnection(now)
			source.handleClose(now.Add(failureDelay), source.conn)
		}
		if network.dialCount < expected.minCount || network.dialCount > expected.maxCount {
			t.Errorf("%d dials in %s that fail after %s, expected %+v", network.dialCount, duration, failureDelay, expected)
		}
	}
}
