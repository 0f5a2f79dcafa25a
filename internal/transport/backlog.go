package transport

import (
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// A session that waits for its handshake costs the loop more than a viewer does, because each of its repeated checks is answered.
// Without a bound, those answers displace the media and the handshakes, every dial times out, and the redials sustain the overload.

// setupBacklog counts the accepted sessions that wait for this node. One that waits for its peer does not count, so slow,
// lossy and dead peers keep nobody out.
type setupBacklog struct {
	// At the last set-up tick, computingCount sessions waited for a handshake's computation, and newCount were about to.
	// newCount includes those admitted since.
	computingCount, newCount int
	// checkedCount sessions had a check waiting in the socket at this poll, and previousCheckedCount at the one before.
	checkedCount, previousCheckedCount int
	pollNumber                         uint64
	// Until contendedUntil, refused students are waiting, and would take any room at once.
	contendedUntil timeline.Instant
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

// admitIdentity reports whether the loop admits a new session of identity. Nodes and teachers are few, and everyone depends on them.
func (b *setupBacklog) admitIdentity(now timeline.Instant, identity *link.Identity) bool {
	count := b.computingCount + max(b.checkedCount, b.previousCheckedCount)
	if now < b.contendedUntil {
		count += b.newCount
	}
	isAdmitted := identity.Role != link.RoleStudent || identity.Node != 0 || count < maxBacklogCount && b.newCount < maxNewSessionCount
	if !isAdmitted {
		b.contendedUntil = now.Add(contentionTimeout)
	}
	return isAdmitted
}

func (l *Loop) recountBacklog() {
	b := &l.backlog
	b.computingCount, b.newCount = 0, 0
	for _, c := range l.maintenance.pending {
		switch s := c.setup; {
		case c.kind != kindAccepted:
		case c.state == stateChecking && l.setupTimeout-s.deadline.Sub(l.now) < helloTimeout:
			b.newCount++
		case c.state == stateHandshaking && !s.pipe.isWaitingForPeer.Load():
			b.computingCount++
		}
	}
}
