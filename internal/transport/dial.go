package transport

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

// DialTarget is where a node listens, and the credentials for it.
type DialTarget struct {
	Address netip.AddrPort
	// FallbackAddress, if valid, alternates with Address until either answers.
	FallbackAddress netip.AddrPort
	// Ticket is the server's ICE username fragment, and Password its ICE password.
	Ticket, Password string
	// Fingerprint is the SHA-256 digest of the server's certificate. If it is zero,
	// DialConfig.VerifyNode checks the certificate.
	Fingerprint [sha256.Size]byte
}

// Resolver maps the arguments of link.Network's Dial to a DialTarget. It runs on the loop's goroutine
// and must not block. An error fails the dial.
type Resolver func(target link.Address, route link.ClassRoute) (DialTarget, error)

// NodeVerifier returns nil if chain (DER, leaf first) leads to the cluster's CA and names node. It
// runs on many goroutines at once.
type NodeVerifier func(chain [][]byte, node link.NodeID) error

// DialConfig says how an endpoint dials.
type DialConfig struct {
	// Certificate is the ECDSA certificate that the endpoint's tickets are bound to.
	Certificate tls.Certificate
	Resolve     Resolver
	VerifyNode  NodeVerifier
	// LocalAddress, if valid, is the source address. Each address of 127.0.0.0/8 has its own ports.
	LocalAddress netip.Addr
	// FindSourceAddress, if set, makes the connections follow a change of the device's address. See udp.FindSourceAddress.
	FindSourceAddress func(remote netip.AddrPort) netip.Addr
	// Tag becomes the udp.SocketConfig.Tag of the endpoint's sockets.
	Tag any
}

// ICE attribute values of a dialer, which has one candidate pair and always controls. The priority is
// that of a peer-reflexive candidate; a lite agent never contests the tie-breaker.
var (
	checkPriority    = stun.RawAttribute{Type: stun.AttrPriority, Value: []byte{110, 255, 255, 255}}
	checkControlling = stun.RawAttribute{Type: stun.AttrICEControlling, Value: []byte{7: 1}}
	checkNomination  = stun.RawAttribute{Type: stun.AttrUseCandidate}
)

// clientFragmentSize gives 60 random bits, which keep the sessions of one ticket apart.
const clientFragmentSize = 12

// addressSwitchInterval is how long a dial with two addresses sends its checks to each.
const addressSwitchInterval = 500 * time.Millisecond

// Dial implements link.Network.
func (e *Endpoint) Dial(target link.Address, route link.ClassRoute) link.ConnID {
	l := e.loop
	c := &connection{loop: l, kind: kindDialed}
	l.addConnection(e, c)
	var err error
	if l.server != nil && target.Node == l.server.config.Node {
		err = l.dialInProcess(c, int(target.Port), route)
	} else {
		err = l.dialRemote(c, target, route)
	}
	if err != nil {
		// Dial must not call back into the machine.
		l.enqueueControl(func(timeline.Instant) { l.closeConnection(c, notifyMachine) })
	}
	return c.id
}

// IsAnswered implements link.Network. A refusal is an answer, as it is for a browser.
func (e *Endpoint) IsAnswered(conn link.ConnID) bool {
	c := e.findConnection(conn)
	return c != nil && (c.setup == nil ||
		(c.setup.isCheckAnswered || c.setup.quietUntil != 0) && e.loop.now.Sub(max(c.lastReceived, c.setup.quietUntil)) < answerLifetime)
}

func (l *Loop) dialRemote(c *connection, address link.Address, route link.ClassRoute) error {
	config := &c.endpoint.config
	if config.Resolve == nil {
		return errors.New("DialConfig.Resolve is nil")
	}
	target, err := config.Resolve(address, route)
	if err != nil {
		return fmt.Errorf("resolve node %d: %w", address.Node, err)
	}
	if target.FallbackAddress.IsValid() && target.Address == c.endpoint.unprovenAddresses[address.Node] {
		target.Address, target.FallbackAddress = target.FallbackAddress, target.Address
	}
	c.remote = target.Address
	c.username = target.Ticket + ":" + rand.Text()[:clientFragmentSize]
	c.password = stun.NewShortTermIntegrity(target.Password)
	err = l.openDialedSocket(c)
	if err != nil && target.FallbackAddress.IsValid() {
		c.remote, target.FallbackAddress = target.FallbackAddress, c.remote
		err = l.openDialedSocket(c)
	}
	if err != nil {
		return err
	}
	verifyPeer := c.recordCredential(address.Node, func(chain [][]byte) error {
		if target.Fingerprint != [sha256.Size]byte{} {
			return verifyFingerprint(chain, target.Fingerprint[:])
		}
		return verifyNode(config.VerifyNode, chain, address.Node)
	})
	l.beginSetup(c, &setup{certificate: config.Certificate, verifyPeer: verifyPeer})
	c.setup.otherAddress, c.setup.switchAt = target.FallbackAddress, l.now.Add(addressSwitchInterval)
	l.sendCheck(c)
	return nil
}

// switchAddress continues the unanswered dial c at its other address.
func (l *Loop) switchAddress(c *connection) {
	c.setup.switchAt = l.now.Add(addressSwitchInterval)
	c.swapAddresses()
	if c.socket == 0 && l.openDialedSocket(c) != nil {
		c.swapAddresses()
	}
	l.sendCheck(c)
}

func (c *connection) swapAddresses() {
	c.remote, c.setup.otherAddress = c.setup.otherAddress, c.remote
	c.socket, c.setup.otherSocket = c.setup.otherSocket, c.socket
}

func (c *connection) recordUnprovenAddress() {
	if !c.setup.otherAddress.IsValid() {
		return
	}
	if c.endpoint.unprovenAddresses == nil {
		c.endpoint.unprovenAddresses = make(map[link.NodeID]netip.AddrPort)
	}
	c.endpoint.unprovenAddresses[c.credential.node] = c.remote
}

// openDialedSocket gives c a new socket, and closes its previous one only if that succeeds.
func (l *Loop) openDialedSocket(c *connection) error {
	config := &c.endpoint.config
	socket, _, err := l.poller.Open(udp.SocketConfig{
		Local: netip.AddrPortFrom(config.LocalAddress, 0), Remote: c.remote, BufferSize: dialBufferSize, Tag: config.Tag,
	})
	if err != nil {
		l.counters.localDialErrors.Add(1)
		return fmt.Errorf("transport: dial %v: %w", c.remote, err)
	}
	l.closeDialedSocket(c.socket)
	c.socket, l.bySocket[socket] = socket, c
	if config.FindSourceAddress != nil {
		c.source = config.FindSourceAddress(c.remote)
	}
	return nil
}

func (l *Loop) closeDialedSocket(socket udp.SocketID) {
	if socket != 0 {
		l.flushBatch()
		l.poller.CloseSocket(socket)
		delete(l.bySocket, socket)
	}
}

func (l *Loop) closeOtherSocket(c *connection) {
	if c.setup != nil {
		l.closeDialedSocket(c.setup.otherSocket)
		c.setup.otherSocket = 0
	}
}

// Rebind moves every dialed connection to a new socket, as after a change of network, and announces
// the new address. The machine sees no event. A connection whose socket cannot be opened is unchanged.
func (e *Endpoint) Rebind() error {
	l := e.loop
	var result error
	for c := e.firstConnection; c != nil; c = c.next {
		if c.kind != kindDialed || c.socket == 0 {
			continue
		}
		if err := l.openDialedSocket(c); err != nil {
			result = errors.Join(result, err)
			continue
		}
		l.closeOtherSocket(c)
		l.sendCheck(c)
		if c.state == stateOpen {
			var emptyDatagrams [notificationCopyCount][]byte
			l.sendRun(c, emptyDatagrams[:])
		}
	}
	return result
}

// getCheckInterval returns the time from a binding request at now to the next.
func (l *Loop) getCheckInterval(c *connection, now timeline.Instant) time.Duration {
	switch {
	case c.state == stateOpen:
		return consentInterval
	case c.setup.isCheckAnswered || l.setupTimeout-c.setup.deadline.Sub(now) >= fastCheckDuration:
		return handshakeCheckInterval
	default:
		return firstCheckInterval
	}
}

// sendCheck sends a binding request and schedules the next.
func (l *Loop) sendCheck(c *connection) {
	c.nextCheck = l.now.Add(l.getCheckInterval(c, l.now))
	if c.setup != nil {
		c.setup.isStandby = c.endpoint.hasStandbyDials
	}
	l.sendRequest(c, flagAttribute{attrStandby, c.setup != nil && c.setup.isStandby})
}

// SetStandbyDials implements link.DialPrioritizer.
func (e *Endpoint) SetStandbyDials(isStandby bool) { e.hasStandbyDials = isStandby }

func (l *Loop) sendRequest(c *connection, flag flagAttribute) {
	request := &l.stunReply
	err := request.Build(stun.TransactionID, stun.BindingRequest, stun.NewUsername(c.username),
		checkPriority, checkControlling, checkNomination, flag, c.password, stun.Fingerprint)
	if err != nil {
		l.countDrop(DropBadTicket) // The username exceeds the limit of STUN.
		return
	}
	l.sendCopies(c, request.Raw, 1)
}

// receiveCheckResponse handles the STUN message in l.stunInbound from a socket of a dialed connection.
func (l *Loop) receiveCheckResponse(c *connection, socket udp.SocketID) {
	if l.stunInbound.Type != stun.BindingSuccess || c.password.Check(&l.stunInbound) != nil {
		l.countDrop(DropUnauthenticated)
		return
	}
	c.lastReceived = l.now
	var mapped stun.XORMappedAddress
	switch retryDelay := readDelay(&l.stunInbound, attrRetryDelay); {
	case c.state == stateOpen:
	case mapped.GetFrom(&l.stunInbound) != nil:
		l.countDrop(DropMalformed)
	case retryDelay > 0:
		// A refusal that arrives after an admission is the answer to an earlier request.
		if !c.setup.isCheckAnswered {
			c.setup.quietUntil = l.now.Add(retryDelay)
		}
	case c.state == stateChecking:
		if socket != c.socket {
			c.swapAddresses()
		}
		l.closeOtherSocket(c)
		c.recordUnprovenAddress()
		c.setup.isCheckAnswered, c.setup.mappedAddress, c.setup.quietUntil = true, mapped.String(), 0
		c.nextCheck = l.now.Add(handshakeCheckInterval)
		l.startHandshake(c)
	case mapped.String() != c.setup.mappedAddress:
		// The server sends every flight to the address of the ClientHello, so this handshake cannot finish.
		l.closeConnection(c, notifyMachine)
	default:
		c.setup.quietUntil = l.now.Add(readDelay(&l.stunInbound, attrQuietTime))
	}
}
