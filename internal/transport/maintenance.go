package transport

import (
	"slices"

	"zuhra.academy/classroom/internal/timeline"
)

// maintenance is a loop's one timer for all connections: it ticks those being set up, and sweeps the
// open ones for expiry and consent checks.
type maintenance struct {
	endpoint *Endpoint
	// pending holds the connections that have a setup, in the order of their creation.
	pending             []*connection
	nextTick, nextSweep timeline.Instant
	sweepPart           int
}

// Advance implements link.Timer.
func (m *maintenance) Advance(now timeline.Instant) timeline.Instant {
	l := m.endpoint.loop
	if now >= m.nextTick {
		m.nextTick = now.Add(setupTickInterval)
		// HandleClose may dial, which appends to m.pending behind the range.
		for _, c := range m.pending {
			if c.setup != nil {
				l.advanceSetup(c)
			}
		}
		m.pending = slices.DeleteFunc(m.pending, func(c *connection) bool { return c.setup == nil })
		l.advanceBacklog()
	}
	if now >= m.nextSweep {
		m.nextSweep = now.Add(sweepInterval)
		m.sweepPart = (m.sweepPart + 1) % sweepPartCount
		for index := m.sweepPart; index < len(l.connections.slots); index += sweepPartCount {
			if c := l.connections.slots[index]; c != nil && c.state == stateOpen && c.kind != kindInProcess {
				l.sweepConnection(c)
			}
		}
	}
	switch {
	case len(m.pending) > 0:
		return min(m.nextTick, m.nextSweep)
	case l.counters.connectionCount.Load() > 0:
		return m.nextSweep
	default:
		return timeline.Never
	}
}

func (l *Loop) sweepConnection(c *connection) {
	if l.now.Sub(c.lastReceived) > l.idleTimeout || l.isRevoked(c) {
		l.closeConnection(c, notifyPeer|notifyMachine)
	} else if c.kind == kindDialed && l.now >= c.nextCheck {
		l.sendCheck(c)
	}
}
