package relay

import (
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	probeInterval = 2 * searchInterval
	// leadDelay outlasts a dial, and the difference between the times at which two relays get a returning teacher.
	leadDelay = 4 * probeInterval
)

// probe is an idle subscription to another node. It makes that node join the class, and the answers to its pings carry that
// node's heartbeats.
type probe struct {
	source *stream.Source
	// clearedAt is the last time at which the node answered without a better path, or else dialedAt.
	clearedAt, dialedAt timeline.Instant
}

// probeNode reports whether node has for leadDelay been unreachable from this worker, or has had a better path.
func (c *relayedClass) probeNode(now timeline.Instant, node link.NodeID, depth uint8) (isLead bool) {
	p := c.search.probes[node]
	if p == nil {
		p = &probe{source: c.upstream.AddSource(link.Address{Node: node}, stream.Policy{IsProvisioned: true})}
		p.clearedAt, p.dialedAt = now, now
		p.source.IsClockPeer, c.search.probes[node] = true, p
	}
	// The node must search too, because its own parents may lack the teacher as well.
	p.source.SetCandidates(nil, wire.Search{Depth: depth - 1})
	if p.isCleared(now, c.getLiveHeartbeat()) {
		p.clearedAt = now
	}
	return now.Sub(p.clearedAt) >= leadDelay
}

// isCleared reports whether the node answers, and has no better path than the sender of own.
func (p *probe) isCleared(now timeline.Instant, own *wire.Heartbeat) bool {
	observed := p.source.Observe(now)
	if !observed.IsOpen {
		// A busy node needs longer for the handshake. But a path can also pass the dial's small packets, and none of the handshake's.
		return observed.IsAnswered && now.Sub(p.dialedAt) < leadDelay
	}
	// A node without a path repeats its last heartbeat.
	hasPath := observed.HeartbeatAt == observed.RepeatedAt && now.Sub(observed.HeartbeatAt) < leadDelay
	return p.source.Probe(now, probeInterval) && (!hasPath || !hasBetterPath(observed.Heartbeat, own))
}

func (c *relayedClass) closeUnusedProbes() {
	s := &c.search
	if len(s.probes) == 0 {
		return
	}
	// The order keeps a simulation deterministic.
	for _, node := range slices.Sorted(maps.Keys(s.probes)) {
		if _, isListed := s.listed[node]; !isListed || len(s.delegates) > 0 {
			s.probes[node].source.Close()
			delete(s.probes, node)
		}
	}
}

// getLiveHeartbeat returns the last heartbeat, or one without any teacher, epoch or quorum if that has expired.
func (c *relayedClass) getLiveHeartbeat() *wire.Heartbeat {
	if c.heartbeatExpiry == 0 {
		return &wire.Heartbeat{TeacherAge: stream.MaxAudioAge}
	}
	return &c.heartbeat
}

// hasBetterPath reports whether the sender of other has a teacher, an epoch or a quorum that the sender of own lacks.
func hasBetterPath(other, own *wire.Heartbeat) bool {
	return own.IsStale() && !other.IsStale() || own.TeacherCore == 0 && other.TeacherCore != 0 || own.Epoch < other.Epoch ||
		!own.HasQuorum && other.HasQuorum
}
