package scenario

import (
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// Action is what a fault does to its target.
type Action string

// Actions.
const (
	// ActionKill ends a node silently and for good: its peers get no reset and no ICMP error.
	ActionKill Action = "kill"
	// ActionPause freezes a node for Fault.Duration.
	ActionPause Action = "pause"
	// ActionRestart crashes a node, and starts it again on the same disk after Fault.Duration.
	ActionRestart Action = "restart"
)

// NodeRole is a node's job.
type NodeRole string

// Node roles.
const (
	RoleFloor   NodeRole = "floor"
	RoleCore    NodeRole = "core"
	RoleRelay   NodeRole = "relay"
	RoleGateway NodeRole = "gateway"
)

// Selection chooses among the nodes that match a target's role and region.
type Selection string

// Selections. The empty value means SelectRandom.
const (
	SelectRandom  Selection = "random"
	SelectBusiest Selection = "busiest"
	SelectLeader  Selection = "leader"
	SelectAll     Selection = "all"
)

// Fault is one timed failure.
type Fault struct {
	At       time.Duration `yaml:"at"`
	Action   Action        `yaml:"action"`
	Duration time.Duration `yaml:"duration"`
	Target   Target        `yaml:"target"`
}

// Target describes the nodes that a fault hits. An empty Role or Region matches any.
type Target struct {
	Role   NodeRole  `yaml:"role"`
	Region string    `yaml:"region"`
	Select Selection `yaml:"select"`
}

// NodeState describes a running node at the time when a fault fires.
type NodeState struct {
	ID     link.NodeID
	Role   NodeRole
	Region string
	// Load is comparable among the nodes of one role, such as a relay's viewer count.
	Load float64
	// IsLeader is set on a floor node that leads a shard.
	IsLeader bool
}

// SelectNodes returns the nodes that t names among running, which is in a stable order. The result is
// empty if none matches.
func (t Target) SelectNodes(running []NodeState, random *rand.Rand) []NodeState {
	matches := slices.DeleteFunc(slices.Clone(running), func(node NodeState) bool {
		return t.Role != "" && node.Role != t.Role || t.Region != "" && node.Region != t.Region ||
			t.Select == SelectLeader && !node.IsLeader
	})
	if len(matches) == 0 || t.Select == SelectAll {
		return matches
	}
	index := random.IntN(len(matches))
	if t.Select == SelectBusiest {
		for candidate, node := range matches {
			if node.Load > matches[index].Load {
				index = candidate
			}
		}
	}
	return matches[index : index+1]
}
