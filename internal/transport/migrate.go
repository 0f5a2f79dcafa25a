package transport

import (
	"crypto/rand"
	"net/netip"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// challengeInterval is the least time between two challenges to one address.
	challengeInterval = 20 * time.Millisecond
	// challengeCopyCount challenges are less than amplificationFactor times the smallest SRTP packet.
	challengeCopyCount = 2
)

// candidate is an address that the peer has used and not yet proved to be its own.
type candidate struct {
	remote       netip.AddrPort
	nonce        link.ProbeNonce
	challengedAt timeline.Instant
}

// migrateConnection reacts to the addresses of an authenticated packet of the open connection c. An
// admitted client can forge its source address, so a new one gets only a challenge.
func (l *Loop) migrateConnection(c *connection, packet *udp.Packet) {
	if c.remote == packet.Remote {
		c.local = packet.Local
		return
	}
	if c.candidate == nil || c.candidate.remote != packet.Remote {
		c.candidate = &candidate{remote: packet.Remote}
		rand.Read(c.candidate.nonce[:])
		l.addAddress(c, packet.Remote)
	} else if l.now.Sub(c.candidate.challengedAt) < challengeInterval {
		return
	}
	c.candidate.challengedAt = l.now
	for range challengeCopyCount {
		challenge := c.sender.appendPacket(nil, link.NewChallenge(c.candidate.nonce), l.now, &l.nonce)
		l.sendPacket(udp.Message{Socket: c.socket, Remote: packet.Remote, Local: packet.Local}, challenge, 1)
	}
}

// handleProbe reports whether payload is a challenge or a response, and if so answers it or completes
// the move of c.
func (l *Loop) handleProbe(c *connection, packet *udp.Packet, payload []byte) bool {
	if c.kind == kindDialed {
		response := link.AnswerChallenge(payload)
		if response != nil {
			l.sendRun(c, [][]byte{response})
		}
		return response != nil
	}
	nonce, isResponse := link.ParseResponse(payload)
	if isResponse && c.candidate != nil && c.candidate.nonce == nonce && c.candidate.remote == packet.Remote {
		c.remote, c.local, c.candidate = packet.Remote, packet.Local, nil
		l.counters.migrations.Add(1)
	}
	return isResponse
}
