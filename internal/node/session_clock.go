package node

import (
	"context"
	"encoding/binary"
	"time"

	"zuhra.academy/classroom/internal/gateway/join"
	"zuhra.academy/classroom/internal/link"
)

// sessionClockInterval is the longest time for which a gateway that has just started lacks the others' clock.
const sessionClockInterval = 250 * time.Millisecond

// sendSessionClock sends the other gateways a reading that the session clock has reached, in nanoseconds. A core's is that of its newest
// session, so the numbers also grow after every gateway has lost its clock.
func (p *process) sendSessionClock(ctx context.Context, getReading func() time.Duration) error {
	port := p.mesh.GetPort(sessionClockPort)
	return repeatUntilDone(ctx, func() time.Duration {
		reading := int64(getReading())
		for _, other := range p.settings.Load().gateways {
			if other.ID != p.self.ID {
				port.Send(link.Address{Node: other.ID, Port: sessionClockPort}, binary.AppendVarint(nil, reading))
			}
		}
		return sessionClockInterval
	})
}

// mergeSessionClock reports whether message is a reading.
func mergeSessionClock(clock *join.SessionClock, message []byte) bool {
	reading, size := binary.Varint(message)
	if size > 0 {
		clock.Merge(time.Duration(reading))
	}
	return size > 0
}
