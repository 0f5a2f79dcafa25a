package transport

import (
	"zuhra.academy/classroom/internal/link"
)

// A session that waits for its handshake costs the loop more than a viewer does, because each of its repeated checks is answered.
// Without a bound, those answers displace the media and the handshakes, every dial times out, and the redials sustain the overload.

// setupBacklog counts the accepted sessions that wait for this node. One that waits for its peer does not count, so slow,
// lossy and dead peers keep nobody out.
type setupBacklog struct {
	// computingCount is countComputingSessions at the last set-up tick, plus the sessions admitted since.
	computingCount int
	// checkedCount sessions had a check waiting in the socket at this poll, and previousCheckedCount at the one before.
	checkedCount, previousCheckedCount int
	pollNumber                         uint64
}

func (b *setupBacklog) beginPoll() {
	b.pollNumber++
	b.previousCheckedCount, b.checkedCount = b.checkedCount, 0
}

func (b *setupBacklog) addCheck(s *setup) {
	if s.pollNumber != b.pollNumber {
		s.pollNumber = b.pollNumber
		b.checkedCount++
	}
}

// hasRoomFor reports whether the loop admits a new session of identity. Nodes and teachers are few, and everyone depends on them.
func (b *setupBacklog) hasRoomFor(identity *link.Identity) bool {
	return identity.Role != link.RoleStudent || identity.Node != 0 ||
		b.computingCount+max(b.checkedCount, b.previousCheckedCount) < maxBacklogCount
}

// countComputingSessions returns the number of accepted sessions that wait for a handshake's computation, or are about to.
func (l *Loop) countComputingSessions() (count int) {
	for _, c := range l.maintenance.pending {
		s := c.setup
		expectsHello := c.state == stateChecking && l.setupTimeout-s.deadline.Sub(l.now) < helloTimeout
		if c.kind == kindAccepted && (expectsHello || c.state == stateHandshaking && !s.pipe.isWaitingForPeer.Load()) {
			count++
		}
	}
	return count
}
