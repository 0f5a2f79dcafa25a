package transport

import (
	"crypto/tls"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/admission"
	"zuhra.academy/classroom/internal/transport/udp"
)

// setup is the loop's state for a connection that is being established.
type setup struct {
	deadline    timeline.Instant
	certificate tls.Certificate
	verifyPeer  func(chain [][]byte) error
	// pipe leads to the handshake's goroutines in stateHandshaking.
	pipe *handshakePipe
	// isCheckAnswered is set when a dialer may start DTLS.
	isCheckAnswered bool
	// mappedAddress is where the server saw a dialer before its ClientHello.
	mappedAddress string
	// An unanswered dial moves to otherAddress at switchAt, if that address is valid.
	otherAddress netip.AddrPort
	switchAt     timeline.Instant
	// otherSocket, unless 0, stays open for a late answer from otherAddress, and for its fallback to TCP.
	otherSocket udp.SocketID
	// The last flight was first sent at flightStart, and is sent again at nextRepeat.
	flightStart, nextRepeat timeline.Instant
	// The server has asked a dialer to send nothing before quietUntil. isStandby is what the dialer's last check said.
	quietUntil timeline.Instant
	isStandby  bool

	// The remaining fields are a server's.
	identity *link.Identity
	// isDTLSClient is set if the peer's checks have activePasswordSuffix.
	isDTLSClient bool
	// sendBudget is the number of bytes that may be sent before the peer has proved its address.
	sendBudget int
	// repeatCount counts the repeats of the final flight.
	repeatCount int
	// entry is set while a student's session is in the backlog, and heldHello holds the datagrams of its ClientHello.
	entry     *admission.Entry[*connection]
	heldHello [][]byte
}

func (l *Loop) beginSetup(c *connection, s *setup) {
	s.deadline = l.now.Add(l.setupTimeout)
	c.setup = s
	l.maintenance.pending = append(l.maintenance.pending, c)
}

func (l *Loop) advanceSetup(c *connection) {
	s := c.setup
	if c.state == stateHandshaking && !s.pipe.renumbersRepeats && s.nextRepeat != 0 && l.now >= max(s.nextRepeat, s.quietUntil) {
		for _, datagram := range s.pipe.getFlight() {
			l.sendFlight(c, datagram)
		}
	}
	switch {
	case c.state == stateOpen:
		// A browser's retransmission timer backs off, so the server does not wait to be asked.
		if l.now >= s.nextRepeat {
			l.sendCopies(c, c.finalFlight, finalFlightCopyCount)
			s.nextRepeat = l.now.Add(flightInterval)
			s.repeatCount++
		}
		if s.repeatCount > finalFlightRepeatCount {
			c.setup = nil
		}
	case l.now >= s.deadline:
		l.closeConnection(c, notifyMachine)
	case l.now < s.quietUntil:
		if s.isStandby != c.endpoint.hasStandbyDials {
			s.quietUntil = 0
			l.sendCheck(c)
		}
	case c.state == stateChecking && s.isCheckAnswered:
		l.startHandshake(c)
	case c.state == stateChecking && s.otherAddress.IsValid() && l.now >= s.switchAt:
		l.switchAddress(c)
	case c.kind == kindDialed && l.now >= c.nextCheck:
		l.sendCheck(c)
	}
}

func (l *Loop) receiveDTLS(c *connection, packet *udp.Packet) {
	datagram := packet.Payload
	if c.state == stateOpen {
		l.receiveLateDTLS(c, datagram)
		return
	}
	if c.state == stateChecking && (c.kind == kindDialed || !startsWithMessage(datagram, handshake.TypeClientHello)) {
		l.countDrop(DropNotOpen)
		l.abortUnknownHandshake(c, packet)
		return
	}
	if c.kind == kindAccepted {
		if !slices.Contains(c.addresses, packet.Remote) {
			l.countDrop(DropUnknownPeer)
			return
		}
		// Every flight goes to the address of the ClientHello, which a completed handshake therefore proves.
		if c.state == stateChecking && c.setup.heldHello == nil {
			c.remote, c.local = packet.Remote, packet.Local
		}
		c.setup.sendBudget += amplificationFactor * len(datagram)
		if c.isPerson && hasOversizedCertificate(datagram) {
			l.countDrop(DropHandshakeLimit)
			l.sendFlight(c, encodeHandshakeFailure())
			l.closeConnection(c, notifyMachine)
			return
		}
	}
	if c.setup.entry != nil {
		l.queueHello(c, datagram)
		return
	}
	if c.state == stateChecking {
		l.startHandshake(c)
	}
	if c.state != stateHandshaking || !c.setup.pipe.offerDatagram(datagram) {
		l.countDrop(DropHandshakeLimit)
	}
}

// abortUnknownHandshake answers a client's second flight on a session that has had no ClientHello. The client began its
// handshake with a process that has since restarted, and would otherwise repeat the flight until its timeout.
func (l *Loop) abortUnknownHandshake(c *connection, packet *udp.Packet) {
	if c.kind != kindAccepted || !startsWithMessage(packet.Payload, handshake.TypeCertificate) ||
		!slices.Contains(c.addresses, packet.Remote) {
		return
	}
	if datagram := encodeHandshakeFailure(); len(datagram) <= len(packet.Payload) {
		l.sendPacket(udp.Message{Socket: l.listener, Remote: packet.Remote, Local: packet.Local}, datagram, 1)
	}
}

// receiveLateDTLS handles the two things that DTLS can still say on an open connection: an alert, and
// a repeated flight of a client that has lost the server's final one.
func (l *Loop) receiveLateDTLS(c *connection, datagram []byte) {
	switch {
	case protocol.ContentType(datagram[0]) != protocol.ContentTypeAlert:
		if len(c.finalFlight) > 0 {
			l.sendCopies(c, c.finalFlight, min(finalFlightCopyCount, len(datagram)/len(c.finalFlight)))
		}
	case c.alertKeys.isClosingAlert(datagram):
		l.closeConnection(c, notifyMachine)
	default:
		l.countDrop(DropUnauthenticated)
	}
}

// beginFlight sends a datagram that c's handshake has just written.
func (l *Loop) beginFlight(c *connection, datagram []byte) {
	if c.state == stateHandshaking {
		c.setup.flightStart, c.setup.quietUntil = l.now, 0
		if c.setup.isDTLSClient && startsWithMessage(datagram, handshake.TypeCertificate) {
			// The peer has proved its address by signing the ClientHello's random.
			c.setup.sendBudget = math.MaxInt32 / 2
		}
		l.sendFlight(c, datagram)
	}
}

func (l *Loop) sendFlight(c *connection, datagram []byte) {
	c.setup.nextRepeat = l.now.Add(flightInterval)
	if l.now.Sub(c.setup.flightStart) >= fastCheckDuration {
		c.setup.nextRepeat = l.now.Add(slowFlightInterval)
	}
	copyCount := flightCopyCount
	if c.kind == kindAccepted {
		copyCount = min(copyCount, c.setup.sendBudget/len(datagram))
		c.setup.sendBudget -= copyCount * len(datagram)
		if copyCount == 0 {
			l.countDrop(DropAmplificationLimit)
		}
	}
	l.sendCopies(c, datagram, copyCount)
}

func (l *Loop) getHandshakeCount(c *connection) (count *int, limit int) {
	if c.kind == kindAccepted {
		return &l.acceptedHandshakeCount, maxAcceptedHandshakeCount
	}
	return &l.dialedHandshakeCount, maxDialedHandshakeCount
}

// startHandshake moves c from stateChecking to stateHandshaking, unless too many handshakes run.
func (l *Loop) startHandshake(c *connection) {
	count, limit := l.getHandshakeCount(c)
	if *count >= limit {
		return
	}
	*count++
	pipe := newHandshakePipe(c.kind == kindAccepted && !c.setup.isDTLSClient, l.cryptoSlots, func(datagram []byte) {
		l.enqueue(&item{kind: itemFlight, connection: c}, datagram)
	})
	s := c.setup
	c.state, s.pipe, pipe.renumbersRepeats = stateHandshaking, pipe, s.isDTLSClient
	l.handshakes.Go(func() {
		keys, err := runHandshake(pipe, s.certificate, s.verifyPeer)
		l.enqueue(&item{kind: itemControl, connection: c, task: func(timeline.Instant) {
			if err != nil {
				l.closeConnection(c, notifyMachine)
			} else {
				l.completeHandshake(c, keys)
			}
		}}, nil)
	})
}

func (l *Loop) stopHandshake(c *connection) {
	if c.setup != nil && c.setup.entry != nil {
		c.setup.entry.Remove()
	}
	if c.setup != nil && c.setup.pipe != nil {
		_ = c.setup.pipe.Close()
		c.setup.pipe = nil
		count, _ := l.getHandshakeCount(c)
		*count--
	}
}

func (l *Loop) completeHandshake(c *connection, keys *sessionKeys) {
	if c.kind == kindAccepted {
		l.backlog.AddCostSample(l.convertToLoopTime(c.setup.pipe.getComputeTime()))
	}
	l.stopHandshake(c)
	l.counters.completedHandshakes.Add(1)
	c.sender = srtpSender{srtpCipher: keys.send, origin: l.now, ssrc: ServerSSRC, payloadType: defaultPayloadType}
	c.receiver = srtpReceiver{srtpCipher: keys.receive}
	c.alertKeys, c.finalFlight = keys.alert, keys.finalFlight
	c.state = stateOpen
	identity := c.setup.identity
	switch {
	case c.setup.isDTLSClient:
		c.setup = nil
	case c.kind == kindAccepted:
		c.setup.nextRepeat = l.now
		l.advanceSetup(c)
	default:
		c.setup, c.nextCheck = nil, l.now.Add(consentInterval)
		delete(c.endpoint.unprovenAddresses, c.credential.node)
		c.sender.ssrc = rand.Uint32()
	}
	l.openConnection(c, identity)
}
