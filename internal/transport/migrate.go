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
	// A send repeats a challenge that is challengeRepeatInterval old, because a burst of loss can hide the peer's further packets.
	challengeRepeatInterval = 2 * challengeInterval
	// challengeCopyCount challenges are less than amplificationFactor times the smallest SRTP packet.
	challengeCopyCount = 2
	challengeSize      = link.ProbeSize + srtpOverhead
	// maxCandidateBudget keeps a peer from saving its budget up for a burst.
	maxCandidateBudget = 2 * link.MaxDatagramSize
)

// candidate is an address that the peer has used and not yet proved to be its own.
type candidate struct {
	remote       netip.AddrPort
	local        netip.Addr
	nonce        link.ProbeNonce
	challengedAt timeline.Instant
	// sendBudget is amplificationFactor times the bytes from remote, less those sent to it.
	sendBudget int
	// isOldAddressActive is set by any later packet from the connection's address, even a replayed one. So someone who
	// races the peer's packets from another address cannot stop its stream.
	isOldAddressActive bool
}

// migrateConnection reacts to the addresses of an authenticated packet of the open connection c. An
// admitted client can forge its source address, so a new one gets only its sendBudget until it has answered a challenge.
func (l *Loop) migrateConnection(c *connection, packet *udp.Packet) {
	if c.remote == packet.Remote {
		c.local = packet.Local
		return
	}
	if c.candidate == nil || c.candidate.remote != packet.Remote {
		c.candidate = &candidate{remote: packet.Remote, isOldAddressActive: c.candidate != nil && c.candidate.isOldAddressActive}
		rand.Read(c.candidate.nonce[:])
		l.addAddress(c, packet.Remote)
	}
	c.candidate.local = packet.Local
	c.candidate.sendBudget = min(c.candidate.sendBudget+amplificationFactor*len(packet.Payload), maxCandidateBudget)
	l.challengeCandidate(c, challengeInterval)
}

// challengeCandidate challenges the candidate of c, if the last challenge is minInterval old and the budget has room.
func (l *Loop) challengeCandidate(c *connection, minInterval time.Duration) {
	if l.now.Sub(c.candidate.challengedAt) < minInterval || c.candidate.sendBudget < challengeCopyCount*challengeSize {
		return
	}
	c.candidate.challengedAt = l.now
	for range challengeCopyCount {
		l.sendToCandidate(c, link.NewChallenge(c.candidate.nonce), 0)
	}
}

// sendToCandidate sends datagram to the candidate of c, if that leaves reservedSize bytes of its budget.
func (l *Loop) sendToCandidate(c *connection, datagram []byte, reservedSize int) {
	remainingBudget := c.candidate.sendBudget - len(datagram) - srtpOverhead
	if remainingBudget < reservedSize || len(datagram) > link.LargeDatagramSize {
		return
	}
	c.candidate.sendBudget = remainingBudget
	packet := c.sender.appendPacket(nil, datagram, l.now, &l.nonce)
	l.sendPacket(udp.Message{Socket: c.socket, Remote: c.candidate.remote, Local: c.candidate.local}, packet, 1)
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
		if machine, isHandler := c.endpoint.machine.(link.MigrationHandler); isHandler {
			c.endpoint.Schedule()
			machine.HandleMigration(l.now, c.id)
		}
	}
	return isResponse
}
