package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// probeMarker is the first byte of a probeMessage on the mesh.
	probeMarker   = 0xA6
	probeInterval = 200 * time.Millisecond
	// leadDelay outlasts the mesh's handshakes, and the difference between the times at which two relays get a returning teacher.
	leadDelay = 4 * probeInterval
	// searchLease is how long a relay searches unless a viewer asks again. Each dial and probe keeps the class on another relay.
	searchLease = 10 * time.Second
	// maxProbeCount bounds the relays that the viewers of one class can make a worker probe. Any further one is a lead.
	maxProbeCount = 256
)

// probeMessage asks a relay for its heartbeat of Class, and makes it subscribe to that class. The reply has Heartbeat set.
type probeMessage struct {
	Class     link.ClassRoute `cbor:"1,keyasint"`
	Heartbeat *wire.Heartbeat `cbor:"2,keyasint,omitempty"`
	// Lease is the time for which the receiver must search too. It shrinks with each hop, so relays cannot renew each other's for ever.
	Lease time.Duration `cbor:"3,keyasint,omitempty"`
}

// probe is this worker's knowledge of another relay, which it asks on behalf of all its viewers who search for the teacher.
type probe struct {
	// sentAt is the time of the last probeMessage. clearedAt is that of the last reply without a better path, or else of the first message.
	sentAt, clearedAt timeline.Instant
}

// advanceSearch finds the leads of the viewers, and the relay's own.
func (c *relayedClass) advanceSearch(now timeline.Instant) {
	if now < c.probeAt {
		return
	}
	c.probeAt, c.parents.leads = now.Add(probeInterval), nil
	if c.worker.server.SendLeads(now, c.channel, c.probeRelay) {
		c.searchUntil = now.Add(searchLease)
	}
	source := c.parents.getVideoSource()
	if source == nil || !source.MayLackTeacher() {
		c.completeAt = now
	} else if now < c.searchUntil {
		for _, candidate := range c.parents.selector.GetCandidates() {
			if c.probeRelay(now, candidate.Address.Node) {
				c.parents.leads = append(c.parents.leads, candidate.Address.Node)
			}
		}
	}
	c.parents.isUnattended = now >= max(c.searchUntil, c.completeAt.Add(searchLease))
	maps.DeleteFunc(c.probes, func(_ link.NodeID, p *probe) bool { return p.sentAt != now })
}

// probeRelay sends node at most one probeMessage for each value of now. It reports whether node is a lead: a relay that has for
// leadDelay been unreachable from this one, or had a better path.
func (c *relayedClass) probeRelay(now timeline.Instant, node link.NodeID) (isLead bool) {
	p := c.probes[node]
	switch hasDeparted := c.worker.config.HasRelayDeparted; {
	case hasDeparted != nil && hasDeparted(node):
		return false
	case p == nil && len(c.probes) == maxProbeCount:
		return true
	case p == nil:
		p = &probe{clearedAt: now}
		c.probes[node] = p
	}
	if p.sentAt != now {
		p.sentAt = now
		to := link.Address{Node: node}
		if node == c.home.Node {
			to = c.home
		}
		c.worker.sendProbe(to, probeMessage{Class: c.route, Lease: c.searchUntil.Sub(now) * 2 / 3})
	}
	return node != c.home.Node && now.Sub(p.clearedAt) >= leadDelay
}

func (w *Worker) sendProbe(to link.Address, message probeMessage) {
	if encoded, err := cbor.Marshal(message); err == nil {
		w.mesh.Send(to, slices.Insert(encoded, 0, probeMarker))
	}
}

// IsProbeMessage reports whether encoded has the marker of a probeMessage.
func IsProbeMessage(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == probeMarker }

// handleProbe reports whether encoded is a probeMessage.
func (w *Worker) handleProbe(now timeline.Instant, from link.Address, encoded []byte) bool {
	var message probeMessage
	if !IsProbeMessage(encoded) || cbor.Unmarshal(encoded[1:], &message) != nil {
		return false
	}
	if message.Heartbeat == nil {
		c := w.joinClass(now, message.Class)
		c.idleSince, c.searchUntil = now, max(c.searchUntil, now.Add(message.Lease))
		w.sendProbe(from, probeMessage{Class: message.Class, Heartbeat: c.getLiveHeartbeat()})
		return true
	}
	for _, c := range w.classes {
		if p := c.probes[from.Node]; c.route == message.Class && p != nil && !hasBetterPath(message.Heartbeat, c.getLiveHeartbeat()) {
			p.clearedAt = now
		}
	}
	return true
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

// listReplacedCores returns the cores at which a teacher can join with a ticket from before change. Disk formats before 7 and
// restored directories have no record of them, so any core may be one.
func (w *Worker) listReplacedCores(change *link.CoreChange) []link.NodeID {
	if recorded := change.ReplacedCores.GetNodes(); len(recorded) > 0 || w.config.ListCores == nil {
		return recorded
	}
	return w.config.ListCores()
}
