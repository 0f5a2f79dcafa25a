// Package replica replicates floor control with Raft. A Node holds one replica of each group that its
// configuration assigns to it, and does no I/O of its own; a Server drives a Node on Pebble.
package replica

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// defaultSnapshotLogSize makes a restart replay at most a few hundred milliseconds of entries.
const defaultSnapshotLogSize = 8 << 20

// Config describes one floor node. Every node and client must have the same Shards and Directory.
type Config struct {
	Self link.NodeID
	// HasPredecessor is set if another machine has had the ID Self.
	HasPredecessor bool
	// Generation, unless 0, exceeds that of every machine that has had the ID Self.
	Generation uint64
	// Shards lists the replicas of each shard, and Directory those of the directory.
	Shards    [][]link.NodeID
	Directory []link.NodeID
	// SnapshotLogSize is the least number of log bytes between two snapshots of a group. 0 selects 8 MiB.
	SnapshotLogSize int
	// RunJob runs work in the background, then calls finish and Advance on the node's goroutine. If it is nil,
	// the node runs both itself.
	RunJob func(work func(), finish func(now timeline.Instant))
	// RunStateMachine is RunJob for the work of the state machine of group id, of which one runs at a time. work sends on the mesh.
	RunStateMachine func(id floor.Group, work func(), finish func(now timeline.Instant))
	// ObserveConditions, if set, returns the wall clock and whether this node is full. It must not block.
	ObserveConditions func() floor.Conditions
	// Witness is optional. Without it, a restarted replica always waits for a marker or for every peer.
	Witness Witness
	// Logger may be nil.
	Logger *slog.Logger
}

// Stats counts the messages that a Node has discarded, and reads.
type Stats struct {
	// MalformedMessages could not be decoded, or name a group or sender that does not belong here.
	MalformedMessages uint64
	// DroppedProposals arrived while the leader had too many uncommitted entries.
	DroppedProposals uint64
	// StalledMessages arrived while the disk was full or stalled.
	StalledMessages uint64
	// SlideReads counts the chunks of slides that cores have asked for.
	SlideReads uint64
	// WonElections counts the times that this node has become the leader of a group without one, and ReceivedHandovers those at the
	// previous leader's request.
	WonElections, ReceivedHandovers uint64
	// MeanLateness is the mean time for which the machine delays a timer. A leader with over 2 ms hands over to a faster replica.
	MeanLateness time.Duration
}

// Node is a floor node's logic. It implements link.Timer and link.MessageHandler, and serves all of its
// groups on one mesh port. Its behaviour is a function of its inputs and of random.
type Node struct {
	config  Config
	mesh    link.Mesh
	outbox  peerOutbox
	random  *rand.Rand
	storage *storage
	groups  []*group
	stats   Stats
	// incarnation tells this run of the node from all others. It is random, because the disk may be old.
	incarnation uint64
	isStalled   bool
	delays      delayMeter
	// lastWrite is of this incarnation.
	lastWrite writeRecord
	// lineage ends with this incarnation. Each earlier one has left all its writes to the next, as the Witness has confirmed.
	lineage              []uint64
	incarnationHistories map[link.NodeID]incarnationHistory
	generations          generationTable
}

// NewNode restores a node from disk. It initializes an empty disk, and replaces a damaged one.
func NewNode(config Config, disk link.Disk, mesh link.Mesh, random *rand.Rand) (*Node, error) {
	if len(config.Shards) > int(floor.DirectoryGroup) {
		return nil, fmt.Errorf("shard count %d exceeds %d", len(config.Shards), floor.DirectoryGroup)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.SnapshotLogSize == 0 {
		config.SnapshotLogSize = defaultSnapshotLogSize
	}
	node := &Node{config: config, mesh: mesh, random: random, storage: &storage{disk: disk}, incarnation: random.Uint64() | 1}
	node.outbox = peerOutbox{node: node, sentAt: make(map[link.NodeID]timeline.Instant)}
	node.incarnationHistories = make(map[link.NodeID]incarnationHistory)
	node.generations.byNode = make(map[link.NodeID]uint64)
	node.generations.raiseGeneration(config.Self, config.Generation)
	loader := newLogLoader(config.Self)
	err := disk.Load([]byte{keyFile}, loader.loadPair)
	if err == nil {
		err = node.loadGenerations(disk)
	}
	var (
		previousWrite writeRecord
		lineage       []uint64
	)
	if err == nil && config.Witness != nil {
		previousWrite, lineage, err = loadWitnessedRecord(disk, config.Witness)
	}
	if err == nil {
		err = node.storage.upgradeLogs(loader)
	}
	if err == nil {
		err = node.addGroups(loader.logs, false)
	}
	if errors.Is(err, link.ErrDamagedStore) {
		config.Logger.Error("replacing the damaged store; the replicas recover from their peers", slog.Any("error", err))
		node.groups, node.storage, previousWrite, lineage = nil, &storage{disk: disk}, writeRecord{}, nil
		if err = node.addGroups(nil, true); err == nil {
			err = disk.Replace(node.storage.mutations)
			node.storage.mutations = nil
		}
	}
	if err != nil {
		return nil, err
	}
	node.extendLineage(&previousWrite, lineage)
	return node, nil
}

// listGroups yields the groups that node Self belongs to, with their replicas.
func (c *Config) listGroups() iter.Seq2[floor.Group, []link.NodeID] {
	return func(yield func(floor.Group, []link.NodeID) bool) {
		for index, replicas := range append(slices.Clip(c.Shards), c.Directory) {
			id := floor.Group(index)
			if index == len(c.Shards) {
				id = floor.DirectoryGroup
			}
			if slices.Contains(replicas, c.Self) && !yield(id, replicas) {
				return
			}
		}
	}
}

func (n *Node) addGroups(logs map[floor.Group]*storedLog, hasLostData bool) error {
	// This also upgrades an older store, before any entry that an older program would misread.
	n.storage.putHeader(formatVersion, n.config.Self)
	for id, replicas := range n.config.listGroups() {
		stored := logs[id]
		if stored == nil {
			stored = newInitialLog(replicas, hasLostData)
			n.storage.putLog(id, stored)
		}
		added, err := newGroup(n, id, replicas, stored)
		if err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
		n.groups = append(n.groups, added)
	}
	if len(n.groups) == 0 {
		return fmt.Errorf("node %d is not a replica of any shard or of the directory", n.config.Self)
	}
	for id := range logs {
		if !slices.ContainsFunc(n.groups, func(g *group) bool { return g.id == id }) {
			return fmt.Errorf("the store holds group %d, but the cluster file does not assign it to node %d", id, n.config.Self)
		}
	}
	return nil
}

// ForceRecovery lets the groups of this node that have lost a majority's data continue with the newest log, once all their
// replicas answer. Acknowledged writes can be lost.
func (n *Node) ForceRecovery(now timeline.Instant) {
	n.config.Logger.Warn("an operator has forced the recovery")
	for _, g := range n.groups {
		g.recovery.commandedUntil = now.Add(forceLifetime)
		g.recovery.startOverride(now)
	}
}

// HandleMessage implements link.MessageHandler.
func (n *Node) HandleMessage(now timeline.Instant, from link.Address, data []byte) {
	message, err := floor.ParseMessage(data)
	index := slices.IndexFunc(n.groups, func(g *group) bool { return g.id == message.Group })
	if n.isStalled && message.Kind != floor.MessageRecoveryQuery {
		n.stats.StalledMessages++
	} else if err != nil || index < 0 || !n.groups[index].handleMessage(now, from, message) {
		n.stats.MalformedMessages++
	}
}

// Advance implements link.Timer. Proposals that arrived since the last call share one Raft round.
func (n *Node) Advance(now timeline.Instant) timeline.Instant {
	latenessDeadline := n.delays.measureLateness(now, n.countBusyClients)
	n.storage.runCompletions(now)
	wasStalled := n.isStalled
	n.isStalled = n.storage.isStalled(now)
	if n.isStalled != wasStalled {
		n.config.Logger.Warn("disk state changed", slog.Bool("is_full_or_stalled", n.isStalled))
		for _, g := range n.groups {
			g.election.restartTimeout(now)
		}
	}
	if n.isStalled {
		// A leader cannot apply what it has not stored. Its silence makes the others elect a new one.
		return min(latenessDeadline, n.storage.flushWrites(now))
	}
	isHeartbeatDue := slices.ContainsFunc(n.groups, func(g *group) bool { return g.election.isLeader && now >= g.election.getDeadline() })
	for _, g := range n.groups {
		if isHeartbeatDue {
			g.election.joinHeartbeat(now)
		}
		g.runTimers(now)
	}
	deadline := timeline.Never
	for hasWork := true; hasWork; {
		hasWork, deadline = false, timeline.Never
		for _, g := range n.groups {
			next, hasWorked := g.runPendingWork(now)
			deadline, hasWork = min(deadline, next), hasWork || hasWorked
		}
		hasWork = n.storage.runCompletions(now) || hasWork
		// The state machines come last, so that a batch holds all tasks of this call.
		for i := 0; !hasWork && i < len(n.groups); i++ {
			hasWork = n.groups[i].startTasks(now)
		}
	}
	n.recordWrite()
	deadline = min(deadline, latenessDeadline, n.outbox.sendDue(now), n.storage.flushWrites(now))
	for _, g := range n.groups {
		if len(n.storage.mutations) == 0 && g.resumeAppends(now) {
			deadline = now
		}
		g.clients.sendRoles(now)
		deadline = min(deadline, g.election.getDeadline())
	}
	return deadline
}

// sendBulk sends a message that must not delay heartbeats.
func (n *Node) sendBulk(to link.Address, message []byte) {
	if mesh, hasBulk := n.mesh.(link.BulkMesh); hasBulk {
		mesh.SendBulk(to, message)
	} else {
		n.mesh.Send(to, message)
	}
}

// GetStatus describes the node's replicas.
func (n *Node) GetStatus() []GroupStatus {
	statuses := make([]GroupStatus, len(n.groups))
	for i, g := range n.groups {
		statuses[i] = g.getStatus()
	}
	return statuses
}

// GetStats returns the counters.
func (n *Node) GetStats() Stats {
	stats := n.stats
	stats.MeanLateness = n.delays.meanLateness
	return stats
}
