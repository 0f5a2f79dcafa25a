// Package replica replicates floor control with Raft. A Node holds one replica of each group that its
// configuration assigns to it, and does no I/O of its own; a Server drives a Node on Pebble.
package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// defaultSnapshotLogSize makes a restart replay at most a few hundred milliseconds of entries.
const defaultSnapshotLogSize = 8 << 20

// Config describes one floor node. Every node and client must have the same Shards and Directory.
type Config struct {
	Self link.NodeID
	// Shards lists the replicas of each shard, and Directory those of the directory.
	Shards    [][]link.NodeID
	Directory []link.NodeID
	// SnapshotLogSize is the least number of log bytes between two snapshots of a group. 0 selects 8 MiB.
	SnapshotLogSize int
	// Logger may be nil.
	Logger *slog.Logger
}

// GroupStatus describes one replica.
type GroupStatus struct {
	Group floor.Group
	// Leader is 0 while the replica knows of none.
	Leader                            link.NodeID
	IsLeader                          bool
	Term, AppliedIndex, SnapshotIndex uint64
}

// Stats counts the messages that a Node has discarded.
type Stats struct {
	// MalformedMessages could not be decoded, or name a group or sender that does not belong here.
	MalformedMessages uint64
	// DroppedProposals arrived while the leader had too many uncommitted entries.
	DroppedProposals uint64
}

// Node is a floor node's logic. It implements link.Timer and link.MessageHandler, and serves all of its
// groups on one mesh port. Its behaviour is a function of its inputs and of random.
type Node struct {
	config  Config
	mesh    link.Mesh
	random  *rand.Rand
	storage *storage
	groups  []*group
	stats   Stats
}

// NewNode restores a node from disk, or initializes an empty disk.
func NewNode(config Config, disk Disk, mesh link.Mesh, random *rand.Rand) (*Node, error) {
	if len(config.Shards) > int(floor.DirectoryGroup) {
		return nil, fmt.Errorf("shard count %d exceeds %d", len(config.Shards), floor.DirectoryGroup)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.SnapshotLogSize == 0 {
		config.SnapshotLogSize = defaultSnapshotLogSize
	}
	store, logs, err := openStorage(disk, config.Self)
	if err != nil {
		return nil, err
	}
	node := &Node{config: config, mesh: mesh, random: random, storage: store}
	for index, replicas := range config.Shards {
		id := floor.Group(index)
		err = errors.Join(err, node.addGroup(id, replicas, floor.NewShard(), logs[id]))
	}
	err = errors.Join(err, node.addGroup(floor.DirectoryGroup, config.Directory, floor.NewDirectory(), logs[floor.DirectoryGroup]))
	if err != nil {
		return nil, err
	}
	if len(node.groups) == 0 {
		return nil, fmt.Errorf("node %d is not a replica of any shard or of the directory", config.Self)
	}
	return node, nil
}

func (n *Node) addGroup(id floor.Group, replicas []link.NodeID, machine floor.StateMachine, stored *storedLog) error {
	if !slices.Contains(replicas, n.config.Self) {
		return nil
	}
	added, err := newGroup(n, id, replicas, machine, stored)
	if err != nil {
		return fmt.Errorf("group %d: %w", id, err)
	}
	n.groups = append(n.groups, added)
	return nil
}

// HandleMessage implements link.MessageHandler.
func (n *Node) HandleMessage(now timeline.Instant, from link.Address, data []byte) {
	message, err := floor.ParseMessage(data)
	index := slices.IndexFunc(n.groups, func(g *group) bool { return g.id == message.Group })
	if err != nil || index < 0 || !n.groups[index].handleMessage(now, from, message) {
		n.stats.MalformedMessages++
	}
}

// Advance implements link.Timer. Proposals that arrived since the last call share one Raft round.
func (n *Node) Advance(now timeline.Instant) timeline.Instant {
	for _, g := range n.groups {
		g.runTimers(now)
	}
	for hasWork := true; hasWork; {
		hasWork = n.storage.runCompletions(now)
		for _, g := range n.groups {
			hasWork = g.processReady(now) || hasWork
		}
	}
	deadline := n.storage.flushWrites(now)
	for _, g := range n.groups {
		g.service.sendReplies(now)
		deadline = min(deadline, g.election.getDeadline())
	}
	return deadline
}

// GetStatus describes the node's replicas.
func (n *Node) GetStatus() []GroupStatus {
	statuses := make([]GroupStatus, len(n.groups))
	for i, g := range n.groups {
		statuses[i] = GroupStatus{
			Group: g.id, Leader: link.NodeID(g.raft.BasicStatus().Lead), IsLeader: g.election.isLeader,
			Term: g.hardState.GetTerm(), AppliedIndex: g.appliedIndex, SnapshotIndex: g.snapshotIndex,
		}
	}
	return statuses
}

// GetStats returns the counters.
func (n *Node) GetStats() Stats { return n.stats }
