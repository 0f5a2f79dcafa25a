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

// maxHeldSize is about 500 hands. Their own cost exceeds that of a round, so a longer wait saves nothing.
const maxHeldSize = 32 << 10

// proposalQueue holds the entries of a leader's next Raft round. A round costs each replica a sync and several wake-ups, however many
// entries it has (journal/decisions/fixed-costs.md).
type proposalQueue struct {
	// The first urgentCount of entries are urgent. They precede the others, so that the state machine answers them first.
	entries     []*raftpb.Entry
	urgentCount int
	size        int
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
	if g.id != floor.DirectoryGroup {
		if label := floor.ReadBatchLabel(proposal); label.Number != 0 {
			g.holdBatch(now, from, getRoundInterval(kind), label, proposal)
			return
		}
	}
	// A paced stroke waits for its round, but then precedes the students' batches in it.
	g.addProposal(now, from, getRoundInterval(kind), kind != floor.MessageDeferredProposal, proposal)
}

// getRoundInterval returns the time after the last Raft round until which a proposal of kind may wait.
func getRoundInterval(kind floor.MessageKind) time.Duration {
	switch kind {
	case floor.MessageDeferredProposal:
		return tickInterval
	case floor.MessagePacedProposal:
		return tickInterval / 2
	default:
		return 0
	}
}

// addProposal queues the entry of a leader's proposal with its Conditions, and returns the entry's data.
func (g *group) addProposal(now timeline.Instant, from link.Address, roundInterval time.Duration, isUrgent bool, proposal []byte) []byte {
	conditions := g.capacity.getGroupConditions(now)
	if from.Node != g.node.config.Self {
		conditions.LogEpoch = floor.GetLogEpoch(g.hardState.GetTerm())
	}
	return g.proposals.addEntry(from, roundInterval, isUrgent, floor.AppendConditions(slices.Clip(proposal), conditions))
}

// queueProposal queues an entry without Conditions, which does not wait.
func (g *group) queueProposal(from link.Address, proposal []byte) {
	g.proposals.addEntry(from, 0, true, proposal)
}

func (q *proposalQueue) addEntry(from link.Address, roundInterval time.Duration, isUrgent bool, proposal []byte) []byte {
	data := binary.BigEndian.AppendUint16(make([]byte, 0, entryHeaderSize+len(proposal)), uint16(from.Node))
	data = append(append(data, from.Port), proposal...)
	if isUrgent {
		q.entries, q.urgentCount = slices.Insert(q.entries, q.urgentCount, &raftpb.Entry{Data: data}), q.urgentCount+1
	} else {
		q.entries = append(q.entries, &raftpb.Entry{Data: data})
	}
	q.size += len(proposal)
	if q.size >= maxHeldSize {
		roundInterval = 0
	}
	q.lead = max(q.lead, tickInterval-roundInterval)
	return data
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
			g.admission.dropProposed(entries)
		}
		g.proposals = proposalQueue{}
	}
}
