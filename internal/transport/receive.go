package transport

import (
	"net/netip"
	"slices"
	"unsafe"

	"zuhra.academy/classroom/internal/cpu/prefetch"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport/udp"
)

type packetType uint8

const (
	packetMalformed packetType = iota
	packetSTUN
	packetDTLS
	packetSRTP
	packetRTCP
)

// classifyPacket demultiplexes by the first two bytes (RFC 7983 and RFC 5761).
func classifyPacket(payload []byte) packetType {
	switch {
	case len(payload) < rtpHeaderSize || len(payload) > maxInboundPacketSize:
		return packetMalformed
	case payload[0]&0xc0 == rtpVersion2:
		if payload[1] >= 192 && payload[1] <= 223 {
			return packetRTCP
		}
		return packetSRTP
	case payload[0] <= 3:
		return packetSTUN
	case payload[0] >= 20 && payload[0] <= 63:
		return packetDTLS
	default:
		return packetMalformed
	}
}

// receivePacket is the entry point of every packet from the network.
func (l *Loop) receivePacket(packet *udp.Packet) {
	if len(packet.BatchRemotes) > 0 && packet.Socket == l.listener {
		l.prefetchReceivers(packet.BatchRemotes)
	}
	l.readClock()
	switch kind := classifyPacket(packet.Payload); {
	case kind == packetMalformed:
		l.countDrop(DropMalformed)
	case kind == packetRTCP:
		// The stream protocol has its own feedback, so a browser's reports are not needed.
	case packet.Socket == l.listener:
		l.receiveOnListener(kind, packet)
	default:
		if c := l.bySocket[packet.Socket]; c != nil {
			l.receiveOnConnection(c, kind, packet)
		}
	}
}

// prefetchReceivers loads the state that the packets from remotes need. Each step depends on the previous one, so it is done
// for all packets together, and their cache misses overlap.
func (l *Loop) prefetchReceivers(remotes []netip.AddrPort) {
	machine, isPrefetcher := l.acceptor.machine.(link.ReceivePrefetcher)
	if !isPrefetcher {
		return
	}
	for _, remote := range remotes {
		if c := l.byAddress.findConnection(remote); c != nil {
			prefetch.LoadRange(uintptr(unsafe.Pointer(c)), unsafe.Offsetof(c.previous))
			l.receivers = append(l.receivers, c)
		}
	}
	l.receiverIDs = l.receiverIDs[:0]
	for _, c := range l.receivers {
		c.receiver.prefetchKeys()
		l.receiverIDs = append(l.receiverIDs, c.id)
	}
	l.receivers = slices.Delete(l.receivers, 0, len(l.receivers))
	machine.PrefetchReceivers(l.receiverIDs)
}

func (l *Loop) receiveOnConnection(c *connection, kind packetType, packet *udp.Packet) {
	switch {
	case kind == packetSRTP:
		if reason, isAccepted := l.receiveSRTP(c, packet); !isAccepted {
			l.countDrop(reason)
		}
	case kind == packetDTLS:
		l.receiveDTLS(c, packet)
	case !l.decodeSTUN(packet.Payload):
		l.countDrop(DropMalformed)
	case c.kind == kindDialed:
		l.receiveCheckResponse(c, packet.Socket)
	default:
		l.answerCheck(c, packet)
	}
}

// receiveSRTP delivers packet's payload, or returns why it is not a new packet of c.
func (l *Loop) receiveSRTP(c *connection, packet *udp.Packet) (reason DropReason, isAccepted bool) {
	if c.state != stateOpen {
		return DropNotOpen, false
	}
	c.receiver.prefetchKeys()
	if c.candidate != nil && packet.Remote == c.remote {
		c.candidate.isOldAddressActive = true
	}
	hadSSRC := c.receiver.hasSSRC
	payload, verdict := c.receiver.openPacket(l.plaintext[:], packet.Payload, &l.nonce)
	switch verdict {
	case srtpMalformed:
		return DropMalformed, false
	case srtpReplayed:
		return DropReplayed, false
	case srtpUnauthenticated:
		return DropUnauthenticated, false
	case srtpProbe:
		return 0, true
	case srtpNewest:
		// Only the newest packet moves a connection, or reordering would move it back.
		if c.kind == kindAccepted {
			c.sender.payloadType = packet.Payload[1] & 0x7f
			l.migrateConnection(c, packet)
		}
	case srtpReordered:
	}
	c.lastReceived, c.lastSRTP = l.now, l.now
	if !hadSSRC && c.kind == kindAccepted {
		c.finalFlight, c.setup = nil, nil
		l.server.sessions.addSSRC(c, c.receiver.ssrc)
	}
	if len(payload) > link.LargeDatagramSize {
		return DropMalformed, false
	}
	if len(payload) == link.ProbeSize && l.handleProbe(c, packet, payload) {
		return 0, true
	}
	if len(payload) > 0 {
		l.deliverDatagram(c, payload[:len(payload):len(payload)])
	}
	return 0, true
}

// decodeSTUN parses payload into l.stunInbound.
func (l *Loop) decodeSTUN(payload []byte) bool {
	l.stunInbound.Raw = append(l.stunInbound.Raw[:0], payload...)
	return l.stunInbound.Decode() == nil
}
