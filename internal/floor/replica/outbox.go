package replica

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// peerOutbox sends the Raft goroutine's messages to other replicas. Those that are not urgent wait for the next that is, so that they
// share its write and the peer's wake-up.
type peerOutbox struct {
	node *Node
	// waiting is in order of deadline.
	waiting []waitingMessage
	sentAt  map[link.NodeID]timeline.Instant
}

type waitingMessage struct {
	peer     link.NodeID
	data     []byte
	deadline timeline.Instant
}

// sendMessage sends data after the messages that wait for peer.
func (o *peerOutbox) sendMessage(now timeline.Instant, peer link.NodeID, data []byte) {
	o.flushPeer(peer)
	o.node.mesh.Send(link.Address{Node: peer}, data)
	o.sentAt[peer] = now
}

// deferMessage holds data for at most tickInterval, unless peer has got no message in that time and so is unlikely to get one.
func (o *peerOutbox) deferMessage(now timeline.Instant, peer link.NodeID, data []byte) {
	o.waiting = append(o.waiting, waitingMessage{peer: peer, data: data, deadline: now.Add(tickInterval)})
	if sentAt, hasSent := o.sentAt[peer]; !hasSent || now.Sub(sentAt) > tickInterval {
		o.flushPeer(peer)
	}
}

func (o *peerOutbox) flushPeer(peer link.NodeID) {
	o.waiting = slices.DeleteFunc(o.waiting, func(message waitingMessage) bool {
		if message.peer == peer {
			o.node.mesh.Send(link.Address{Node: peer}, message.data)
		}
		return message.peer == peer
	})
}

// sendDue returns the next deadline.
func (o *peerOutbox) sendDue(now timeline.Instant) timeline.Instant {
	for len(o.waiting) > 0 {
		if now < o.waiting[0].deadline {
			return o.waiting[0].deadline
		}
		o.flushPeer(o.waiting[0].peer)
	}
	return timeline.Never
}
