package relay

import (
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// searchInterval separates two steps of a search. Lists of nodes pass each level of the tree in one step.
	searchInterval = 100 * time.Millisecond
	// unattendedDelay is how long a relay whose path lacks the teacher dials further parents, although nobody asks it to.
	unattendedDelay = 10 * time.Second
)

// search finds the leads among the nodes that a worker's children list, and among its own candidate parents. A lead is a node that
// may have a better path to the teacher. An edge passes the question on to its hubs, and a further worker to the class's home worker.
// So only the hubs connect to the listed nodes, and each answers for its whole region.
type search struct {
	stepAt timeline.Instant
	// isEdge is set for a home worker whose first parent is a relay.
	isEdge bool
	// delegates are the parents that answer for this worker. Without any, it uses probes.
	delegates []*stream.Source
	probes    map[link.NodeID]*probe
	// listed holds the nodes of the current step, and whether each is a lead.
	listed map[link.NodeID]bool
	// attendedAt is the last time at which a child asked, or the primary lacked no teacher.
	attendedAt timeline.Instant
}

// advanceSearch tells the children their leads, and sets the worker's own.
func (c *relayedClass) advanceSearch(now timeline.Instant) {
	s := &c.search
	if now < s.stepAt {
		return
	}
	s.stepAt, c.parents.leads = now.Add(searchInterval), nil
	clear(s.listed)
	asked, isHome := c.channel.GetSearch(now), c.home == c.worker.config.Self
	depth := asked.Depth
	s.delegates = c.parents.appendDelegates(s.delegates[:0], now, !isHome || s.isEdge && !asked.IsDelegated)
	isLead := func(node link.NodeID) bool { return c.isLead(now, node, depth) }
	c.worker.server.SendLeads(now, c.channel, isLead)

	source := c.parents.getVideoSource()
	mayLackTeacher := source != nil && source.MayLackTeacher()
	if depth > 0 || !mayLackTeacher {
		s.attendedAt = now
	}
	c.parents.isUnattended, c.parents.delegatesSearch = now.Sub(s.attendedAt) >= unattendedDelay, len(s.delegates) > 0
	if mayLackTeacher && !c.parents.isUnattended {
		c.findOwnLeads(depth, isLead)
	}

	var nodes []link.NodeID
	if len(s.listed) > 0 {
		nodes = slices.Sorted(maps.Keys(s.listed))
	}
	asked.IsDelegated = asked.IsDelegated || isHome && len(nodes) > 0
	for _, delegate := range s.delegates {
		delegate.SetCandidates(nodes, asked)
	}
	c.closeUnusedProbes()
}

// findOwnLeads takes the cores for leads without asking, because they are few. The other candidates count only while a child asks.
func (c *relayedClass) findOwnLeads(depth uint8, isLead func(link.NodeID) bool) {
	cores := c.upstream.GetCores()
	for _, candidate := range c.parents.selector.GetCandidates() {
		if node := candidate.Address.Node; slices.Contains(cores[:], node) || depth > 0 && !candidate.IsPinned && isLead(node) {
			c.parents.leads = append(c.parents.leads, node)
		}
	}
}

// isLead adds node to the search, and reports whether no delegate or probe rules it out.
func (c *relayedClass) isLead(now timeline.Instant, node link.NodeID, depth uint8) bool {
	s, config := &c.search, &c.worker.config
	if node == config.Self.Node || config.HasRelayDeparted != nil && config.HasRelayDeparted(node) {
		return false
	}
	if isLead, isListed := s.listed[node]; isListed || len(s.listed) == wire.MaxDelegatedNodeCount {
		return isLead || !isListed
	}
	if len(s.delegates) == 0 {
		s.listed[node] = c.probeNode(now, node, depth)
	} else {
		s.listed[node] = !slices.ContainsFunc(s.delegates, func(delegate *stream.Source) bool {
			return !slices.Contains(delegate.GetLeads(), node)
		})
	}
	return s.listed[node]
}

// listReplacedCores returns the cores at which a teacher can join with a ticket from before change. Disk formats before 7 and
// restored directories have no record of them, so any core may be one.
func (w *Worker) listReplacedCores(change *link.CoreChange) []link.NodeID {
	if recorded := change.ReplacedCores.GetNodes(); len(recorded) > 0 || w.config.ListCores == nil {
		return recorded
	}
	return w.config.ListCores()
}
