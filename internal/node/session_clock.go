package node

import (
	"context"
	"encoding/binary"
	"time"

	"zuhra.academy/classroom/internal/gateway"
	"zuhra.academy/classroom/internal/link"
)

// sessionClockInterval is the longest time for which a gateway that has just started lacks the others' clock.
const sessionClockInterval = 250 * time.Millisecond

// sendSessionClock sends the other gateways this one's reading, in nanoseconds.
func (p *process) sendSessionClock(ctx context.Context, clock *gateway.SessionClock) error {
	port := p.mesh.GetPort(sessionClockPort)
	return repeatUntilDone(ctx, func() time.Duration {
		for _, other := range p.settings.Load().gateways {
			if other.ID != p.self.ID {
				port.Send(link.Address{Node: other.ID, Port: sessionClockPort}, binary.AppendVarint(nil, int64(clock.Merge(0))))
			}
		}
		return sessionClockInterval
	})
}

// mergeSessionClock reports whether message is a reading.
func mergeSessionClock(clock *gateway.SessionClock, message []byte) bool {
	reading, size := binary.Varint(message)
	if size > 0 {
		clock.Merge(time.Duration(reading))
	}
	return size > 0
}
