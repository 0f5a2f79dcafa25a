package transport

import (
	"net/netip"
	"slices"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/admission"
	"zuhra.academy/classroom/internal/transport/dtlssrtp"
	"zuhra.academy/classroom/internal/transport/udp"
)

// setup is the loop's state for a connection that is being established.
type setup struct {
	deadline    timeline.Instant
	credentials dtlssrtp.Config
	// handshake is set in stateHandshaking.
	handshake *runningHandshake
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
	if c.state == stateHandshaking && s.nextRepeat != 0 && l.now >= max(s.nextRepeat, s.quietUntil) {
		l.sendFlight(c)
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
	}
	if c.setup.entry != nil {
		l.queueHello(c, datagram)
		return
	}
	if c.state == stateChecking {
		l.startHandshake(c)
	}
	l.receiveHandshakeDatagram(c, datagram)
}

// abortUnknownHandshake answers a client's second flight on a session that has had no ClientHello. The client began its
// handshake with a process that has since restarted, and would otherwise repeat the flight until its timeout.
func (l *Loop) abortUnknownHandshake(c *connection, packet *udp.Packet) {
	if c.kind != kindAccepted || !startsWithMessage(packet.Payload, handshake.TypeCertificate) ||
		!slices.Contains(c.addresses, packet.Remote) {
		return
	}
	if datagram := dtlssrtp.EncodeFailure(); len(datagram) <= len(packet.Payload) {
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
	case c.recordKeys.IsClosingAlert(datagram):
		l.closeConnection(c, notifyMachine)
	default:
		l.countDrop(DropUnauthenticated)
	}
}
