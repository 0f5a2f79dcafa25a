package replica

import (
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// commitProbeInterval is the time without a commit after which a leader proposes an empty entry.
const commitProbeInterval = 450 * time.Millisecond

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
	if index := g.hardState.GetCommit(); index != p.commitIndex || !p.expectsCommit(g) {
		p.commitIndex, p.committedAt, p.isProposed = index, now, false
	}
	if p.isActive && !p.isProposed && now.Sub(p.committedAt) >= commitProbeInterval {
		p.isProposed = true
		g.handleProposal(now, link.Address{Node: g.node.config.Self}, floor.MessageDeferredProposal, floor.EncodeBody(&floor.Batch{}))
	}
}

// expectsCommit also holds for a new leader, until the first entry of its term commits.
func (p *commitProbe) expectsCommit(g *group) bool {
	return p.isActive || g.election.isLeader && !g.isCurrentLeader()
}

// getCommitAge returns floor.Reply.CommitAge.
func (p *commitProbe) getCommitAge(now timeline.Instant, g *group) time.Duration {
	if !p.expectsCommit(g) || g.hardState.GetCommit() != p.commitIndex {
		return 0
	}
	return now.Sub(p.committedAt)
}
