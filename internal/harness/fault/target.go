package fault

import (
	"cmp"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

func (in *Injector) filterNodes(matches func(*node) bool) []*node {
	var nodes []*node
	for index := range in.nodes {
		if n := &in.nodes[index]; matches(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// isExclusive reports whether f needs running nodes that no other fault holds. A path fault that chooses none
// among its matches describes the network alone, so it overlaps with anything. So does a slowdown of all matches.
func isExclusive(f *scenario.Fault) bool {
	return !f.IsPathFault() && !f.IsSlowdown() || !f.Target.TakesAllMatches()
}

func setHeld(f *scenario.Fault, nodes []*node, isHeld bool) {
	if isExclusive(f) {
		for _, n := range nodes {
			n.isHeld = isHeld
		}
	}
}

// selectNodes returns the targets of the fault with index in Plan.Faults, and the peers of a path fault.
func (in *Injector) selectNodes(index int) (targets, peers []*node, err error) {
	f := &in.plan.Faults[index]
	if f.Action == scenario.ActionAdd {
		return in.filterNodes(func(n *node) bool { return n.AddedBy == index+1 }), nil, nil
	}
	if targets, err = in.selectTarget(f.Target, func(n *node) bool { return !isExclusive(f) || !n.isDown && !n.isHeld }); err != nil {
		return nil, nil, err
	}
	if !f.IsPathFault() || f.Cut == scenario.CutClients {
		return targets, nil, nil
	}
	var peerTarget scenario.Target
	if f.Peers != nil {
		peerTarget = *f.Peers
	}
	if peerTarget.Select == "" && peerTarget.Count == 0 {
		peerTarget.Select = scenario.SelectAll
	}
	// Peers may be down, so that one which starts again stays on its side.
	peers, err = in.selectTarget(peerTarget, func(n *node) bool { return !slices.Contains(targets, n) })
	return targets, peers, err
}

func (in *Injector) selectTarget(t scenario.Target, isCandidate func(*node) bool) ([]*node, error) {
	classIndex := max(in.plan.FindClassIndex(t.Class), 0)
	route := in.layout.Routes[classIndex]
	attachments := in.listAttachments(&t, classIndex)
	isShardOnly := t.Class != "" || t.Select == scenario.SelectLeader || t.Select == scenario.SelectFollower
	nodes := in.filterNodes(func(n *node) bool {
		return isCandidate(n) && t.MatchesNode(n.Node) && (t.Tier == "" || t.Tier == in.getTier(n, route)) &&
			(n.Role != scenario.RoleFloor || !isShardOnly || slices.Contains(in.layout.Shards[route.Shard], n.ID)) &&
			(t.Serves == "" || slices.ContainsFunc(attachments, func(a actor.Attachment) bool {
				return a.Node == n.ID && a.Kind == t.Serves
			}))
	})
	if !t.TakesAllMatches() {
		nodes = in.rankNodes(nodes, t.Select, int(route.Shard))
		if count := in.countTargets(&t, nodes); len(nodes) >= count {
			nodes = nodes[:count]
		} else {
			nodes = nil
		}
	}
	if t.Standbys != "" {
		nodes = in.selectStandbys(nodes, t.Standbys == scenario.StandbysAlso, attachments, isCandidate)
	}
	if selected := nodes; t.WholeMachine {
		nodes = in.filterNodes(func(n *node) bool {
			return isCandidate(n) && slices.ContainsFunc(selected, func(other *node) bool { return other.Machine == n.Machine })
		})
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%w %+v", errNoTarget, t)
	}
	return nodes, nil
}

// selectStandbys returns the relays that are the standbys of the viewers of primaries.
func (in *Injector) selectStandbys(
	primaries []*node, includesPrimaries bool, attachments []actor.Attachment, isCandidate func(*node) bool,
) []*node {
	return in.filterNodes(func(n *node) bool {
		if slices.Contains(primaries, n) {
			return includesPrimaries
		}
		return isCandidate(n) && n.Role == scenario.RoleRelay && slices.ContainsFunc(attachments, func(a actor.Attachment) bool {
			return a.Standby == n.ID && a.Node != 0 && int(a.Node) <= len(in.nodes) && slices.Contains(primaries, &in.nodes[a.Node-1])
		})
	})
}

// listAttachments returns the clients' connections that t depends on.
func (in *Injector) listAttachments(t *scenario.Target, classIndex int) []actor.Attachment {
	if t.Serves == "" && t.Standbys == "" {
		return nil
	}
	return slices.DeleteFunc(in.cluster.GetAttachments(), func(a actor.Attachment) bool {
		return a.ClassIndex != classIndex && (t.Class != "" || t.Serves != "")
	})
}

// countTargets returns how many of the ranked nodes t takes. It exceeds their number if they do not suffice.
func (in *Injector) countTargets(t *scenario.Target, ranked []*node) int {
	if t.ViewerShare == 0 {
		return max(t.Count, 1)
	}
	missingCount := t.ViewerShare * float64(in.plan.Scenario.GetViewerCount())
	for index, n := range ranked {
		if missingCount -= float64(in.readStatus(n).ViewerCount); missingCount <= 0 {
			return index + 1
		}
	}
	return len(ranked) + 1
}

// rankNodes orders nodes from the best match of selection, with ties in random order.
func (in *Injector) rankNodes(nodes []*node, selection scenario.Selection, shard int) []*node {
	in.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if selection == "" || selection == scenario.SelectRandom {
		return nodes
	}
	scores := map[*node]float64{}
	for _, n := range nodes {
		status := in.readStatus(n)
		switch {
		case selection == scenario.SelectLeader || selection == scenario.SelectFollower:
			if slices.Contains(status.LedShards, shard) {
				scores[n] = 1
			}
		case selection == scenario.SelectGainedMost:
			scores[n] = float64(status.ViewerCount - n.viewersAtLastFault)
		case n.Role == scenario.RoleRelay:
			scores[n] = float64(status.ViewerCount)
		default:
			scores[n] = status.CPUSeconds
		}
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(scores[b], scores[a]) })
	if selection == scenario.SelectFollower {
		return slices.DeleteFunc(nodes, func(n *node) bool { return scores[n] > 0 })
	}
	if selection == scenario.SelectLeader && len(nodes) > 0 && scores[nodes[0]] == 0 {
		return nil
	}
	return nodes
}

// readStatus returns the zero status for a node that is down or still starting.
func (in *Injector) readStatus(n *node) NodeStatus {
	if !n.isDown && !n.isStalled {
		if status, err := in.cluster.ReadNode(n.ID); err == nil {
			return status
		}
	}
	return NodeStatus{}
}

// getTier returns the empty tier for a node outside the class's tree. A hub's first parent is a core.
func (in *Injector) getTier(n *node, route link.ClassRoute) scenario.Tier {
	switch {
	case n.ID == route.Cores[0]:
		return scenario.TierPrimaryCore
	case n.ID == route.Cores[1]:
		return scenario.TierSecondCore
	case n.Role != scenario.RoleRelay:
		return ""
	case in.nodes[in.layout.Topology.GetParents(n.ID, route)[0]-1].Role == scenario.RoleCore:
		return scenario.TierHub
	}
	return scenario.TierEdge
}
