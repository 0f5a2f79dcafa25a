package replica

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// A replacement has a higher generation than its predecessor, which may still run, and which peers with an old cluster file accept.
// Each node keeps the highest generation that it knows for every ID, and drops the Raft and recovery messages of a lower one.
//
// Those messages carry the sender's table, and the receiver stores it no later than their entries. So whoever has a replacement's
// marker, committed or not, in its log or in a snapshot, has revoked the predecessor. Every leader that can commit after a committed
// marker has it, so the predecessor then counts in no quorum. A replica that has lost the table gets it with its admission.

// keyGenerations holds the encoded generationTable. A backup omits it.
var keyGenerations = []byte{0xFF, 3}

const (
	generationRecordSize = 2 + 8
	// generationsField is a number that raftpb.Message does not use.
	generationsField protowire.Number = 700
)

// generationTable omits generation 0, so it is empty in a cluster without a replacement.
type generationTable struct {
	byNode  map[link.NodeID]uint64
	encoded []byte
}

// generationHeader is the part of a recovery message that holds its sender's table.
type generationHeader struct {
	Generations []byte `cbor:"701,keyasint,omitempty"`
}

func (t *generationTable) raiseGeneration(id link.NodeID, generation uint64) (isRaised bool) {
	if generation <= t.byNode[id] {
		return false
	}
	t.byNode[id], t.encoded = generation, nil
	for _, id := range slices.Sorted(maps.Keys(t.byNode)) {
		t.encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(t.encoded, uint16(id)), t.byNode[id])
	}
	return true
}

// mergeTable also returns the generation that encoded has for sender.
func (t *generationTable) mergeTable(sender link.NodeID, encoded []byte) (senderGeneration uint64, isRaised bool) {
	for ; len(encoded) >= generationRecordSize; encoded = encoded[generationRecordSize:] {
		id, generation := link.NodeID(binary.BigEndian.Uint16(encoded)), binary.BigEndian.Uint64(encoded[2:])
		if id == sender {
			senderGeneration = generation
		}
		isRaised = t.raiseGeneration(id, generation) || isRaised
	}
	return senderGeneration, isRaised
}

func (n *Node) loadGenerations(disk link.Disk) error {
	return disk.Scan(keyGenerations, append(slices.Clip(keyGenerations), 0), func(_, value []byte) error {
		n.generations.mergeTable(0, value)
		return nil
	})
}

// isRevoked reports whether this node has a successor. It then sends and accepts no Raft or recovery message, so a sender's own
// record in its table is its generation.
func (n *Node) isRevoked() bool { return n.generations.byNode[n.config.Self] > n.config.Generation }

// acceptGenerations merges the table of a message from peer, and reports whether the message may be handled.
func (n *Node) acceptGenerations(now timeline.Instant, peer link.NodeID, encoded []byte) bool {
	generation, isRaised := n.generations.mergeTable(peer, encoded)
	if isRaised {
		n.config.Logger.Info("a floor node has been replaced", slog.Any("generations", maps.Clone(n.generations.byNode)))
		n.storage.putMutations([]link.Mutation{{Key: keyGenerations, Value: n.generations.encoded}})
		for _, g := range n.groups {
			// A predecessor's report does not cover what its successor has acknowledged.
			g.recovery.startRound(now)
		}
	}
	return !n.isRevoked() && generation == n.generations.byNode[peer]
}

// appendGenerations appends the table to an encoded raftpb.Message.
func (n *Node) appendGenerations(data []byte) []byte {
	if len(n.generations.encoded) == 0 {
		return data
	}
	return protowire.AppendBytes(protowire.AppendTag(data, generationsField, protowire.BytesType), n.generations.encoded)
}

func getMessageGenerations(message *raftpb.Message) []byte {
	unknown := message.ProtoReflect().GetUnknown()
	number, kind, tagSize := protowire.ConsumeTag(unknown)
	if tagSize < 0 || number != generationsField || kind != protowire.BytesType {
		return nil
	}
	encoded, _ := protowire.ConsumeBytes(unknown[tagSize:])
	return encoded
}

func (g *group) sendRecoveryQuery(peer link.NodeID, query recoveryQuery) {
	if !g.node.isRevoked() {
		g.sendMessage(peer, floor.MessageRecoveryQuery, &struct {
			recoveryQuery
			generationHeader
		}{query, generationHeader{g.node.generations.encoded}})
	}
}

func (g *group) sendRecoveryReport(peer link.NodeID, report *recoveryReport) {
	if !g.node.isRevoked() {
		g.sendMessage(peer, floor.MessageRecoveryReport, &struct {
			recoveryReport
			generationHeader
		}{*report, generationHeader{g.node.generations.encoded}})
	}
}

// handleRecoveryMessage reports whether the message was well-formed.
func (g *group) handleRecoveryMessage(now timeline.Instant, peer link.NodeID, message floor.Message) bool {
	var header generationHeader
	if floor.DecodeBody(message.Body, &header) != nil {
		return false
	}
	switch isAccepted, isQuery := g.node.acceptGenerations(now, peer, header.Generations), message.Kind == floor.MessageRecoveryQuery; {
	case isAccepted && isQuery:
		g.maintenance.sendEndAges(now, peer)
		return dispatchBody(now, peer, message.Body, g.recovery.handleQuery)
	case isAccepted:
		return dispatchBody(now, peer, message.Body, g.recovery.handleReport)
	case isQuery:
		// This report answers no query. Its table lets the status of peer name the cause.
		g.sendRecoveryReport(peer, &recoveryReport{})
	}
	return true
}
