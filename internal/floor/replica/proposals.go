package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// maxHeldSize is about 400 hands. Their own cost exceeds that of a round, so a longer wait saves nothing.
const maxHeldSize = 32 << 10

// proposalQueue holds the entries of a leader's next Raft round. A round costs each replica a sync and several wake-ups, however many
// entries it has (journal/decisions/fixed-costs.md).
type proposalQueue struct {
	entries []*raftpb.Entry
	size    int
	// lead is the time by which the round must precede the next heartbeat.
	lead time.Duration
}

// handleProposal queues a client's proposal as one entry. The entry names the client, so whichever
// replica leads when it commits can answer.
func (g *group) handleProposal(now timeline.Instant, from link.Address, kind floor.MessageKind, proposal []byte) {
	if !g.election.isLeader {
		g.clients.recipients = append(g.clients.recipients, from)
		return
	}
	conditions := g.capacity.getGroupConditions(now)
	if from.Node != g.node.config.Self {
		conditions.LogEpoch = floor.GetLogEpoch(g.hardState.GetTerm())
	}
	g.proposals.addEntry(from, kind, floor.AppendConditions(slices.Clip(proposal), conditions))
}

// queueProposal queues an entry without Conditions, which does not wait.
func (g *group) queueProposal(from link.Address, proposal []byte) {
	g.proposals.addEntry(from, floor.MessageProposal, proposal)
}

func (q *proposalQueue) addEntry(from link.Address, kind floor.MessageKind, proposal []byte) {
	data := binary.BigEndian.AppendUint16(make([]byte, 0, entryHeaderSize+len(proposal)), uint16(from.Node))
	q.entries = append(q.entries, &raftpb.Entry{Data: append(append(data, from.Port), proposal...)})
	q.size += len(proposal)
	if kind == floor.MessageProposal || q.size >= maxHeldSize {
		q.lead = tickInterval
	} else if kind == floor.MessagePacedProposal {
		q.lead = max(q.lead, tickInterval/2)
	}
}

// getProposalDeadline returns when the queued entries must go to Raft.
func (g *group) getProposalDeadline() timeline.Instant {
	if len(g.proposals.entries) == 0 {
		return timeline.Never
	}
	return g.election.nextBroadcast.Add(-g.proposals.lead)
}

func (g *group) stepProposals() {
	if entries := g.proposals.entries; len(entries) > 0 {
		if g.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.node.config.Self)), Entries: entries}) != nil {
			g.node.stats.DroppedProposals += uint64(len(entries))
		}
		g.proposals = proposalQueue{}
	}
}
