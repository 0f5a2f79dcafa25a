package replica

import (
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// commitProbeInterval is the time without a commit after which a leader proposes an empty entry.
	commitProbeInterval = 450 * time.Millisecond
	// commitTimeout is the time without a commit after which promotions are withheld. With a client's probe and its reply, it keeps
	// their refusal within 1 s of a stall of a majority's disks.
	commitTimeout = 800 * time.Millisecond
)

// commitProbe tests whether a majority can still write. Heartbeats do not: a replica answers them until stallTimeout after its next write.
type commitProbe struct {
	// isActive is set while the replica proposes ticks for a running class.
	isActive bool
	// commitIndex was first seen at committedAt.
	commitIndex uint64
	committedAt timeline.Instant
	isProposed  bool
}

func (p *commitProbe) runTimers(now timeline.Instant, g *group) {
	p.isActive = p.isActive && g.isCurrentLeader()
	if index := g.hardState.GetCommit(); index != p.commitIndex || !p.isActive {
		p.commitIndex, p.committedAt, p.isProposed = index, now, false
	}
	if !p.isProposed && now.Sub(p.committedAt) >= commitProbeInterval {
		p.isProposed = true
		g.handleProposal(now, link.Address{Node: g.node.config.Self}, floor.MessageDeferredProposal, floor.EncodeBody(&floor.Batch{}))
	}
}

// isCommitOverdue returns floor.Reply.IsCommitOverdue.
func (p *commitProbe) isCommitOverdue(now timeline.Instant, g *group) bool {
	return p.isActive && g.hardState.GetCommit() == p.commitIndex && now.Sub(p.committedAt) >= commitTimeout
}
