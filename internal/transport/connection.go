package transport

import (
	"cmp"
	"net/netip"

	"github.com/pion/stun/v4"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/admission"
	"zuhra.academy/classroom/internal/transport/udp"
)

type connectionKind uint8

const (
	kindAccepted connectionKind = iota
	kindDialed
	kindInProcess
)

type connectionState uint8

const (
	// stateChecking: STUN only. A dialer waits for a response, a server for a ClientHello.
	stateChecking connectionState = iota
	stateHandshaking
	stateOpen
	stateClosed
)

// connection belongs to its loop's goroutine. Other goroutines read only the loop field, which never
// changes. The fields that a send reads come first, to share cache lines.
type connection struct {
	id       link.ConnID
	endpoint *Endpoint
	kind     connectionKind
	state    connectionState
	socket   udp.SocketID
	remote   netip.AddrPort
	local    netip.Addr
	// candidate is nil unless the peer of an accepted connection has used an address other than remote.
	candidate *candidate
	sender    srtpSender

	receiver srtpReceiver
	// lastReceived is the time of the last authenticated packet, lastSRTP of the last such SRTP packet.
	lastReceived, lastSRTP timeline.Instant

	loop *Loop
	// previous and next link the connections of endpoint.
	previous, next *connection
	// peer is the other half of an in-process connection.
	peer *connection
	// setup is nil once no set-up timer is needed.
	setup *setup
	// finalFlight is a server's last DTLS datagram, kept until SRTP shows that it arrived.
	finalFlight []byte
	alertKeys   alertKeys
	// credential is nil unless the peer is a node in another process.
	credential *nodeCredential
	// keyGeneration is that of the ticket if isPerson is set.
	keyGeneration uint32
	isPerson      bool

	// username is the STUN USERNAME, "ticket:client fragment".
	username string
	password stun.MessageIntegrity
	// source is the result of DialConfig.FindSourceAddress when the socket was opened.
	source netip.Addr
	// nextCheck is when a dialer sends its next STUN request.
	nextCheck timeline.Instant
	// The remaining fields are set on an accepted connection.
	holder holder
	// clientPrefix is 0 unless a gateway has relayed a check of the peer. It then replaces the prefix of remote.
	clientPrefix uint32
	// addresses are the peer's authenticated addresses, the most recently added last.
	addresses []netip.AddrPort
	// recentTransactions holds prefixes of the latest STUN transaction IDs, newest first.
	recentTransactions [8]uint32
}

// slotBits is the width of the slot index in a ConnID. The bits above it are a serial number.
const slotBits = 24

// connectionTable finds a connection by its ID without hashing.
type connectionTable struct {
	slots      []*connection
	freeSlots  []uint32
	lastSerial uint64
}

func getSlotIndex(id link.ConnID) uint32 { return uint32(id & (1<<slotBits - 1)) }

func (t *connectionTable) find(id link.ConnID) *connection {
	if index := int(getSlotIndex(id)); index < len(t.slots) {
		if c := t.slots[index]; c != nil && c.id == id {
			return c
		}
	}
	return nil
}

func (t *connectionTable) insert(c *connection) {
	index := uint32(len(t.slots))
	if last := len(t.freeSlots) - 1; last >= 0 {
		index, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		t.slots = append(t.slots, nil)
	}
	t.lastSerial++
	c.id = link.ConnID(t.lastSerial<<slotBits | uint64(index))
	t.slots[index] = c
}

func (t *connectionTable) remove(c *connection) {
	index := getSlotIndex(c.id)
	t.slots[index] = nil
	t.freeSlots = append(t.freeSlots, index)
}

func (l *Loop) addConnection(e *Endpoint, c *connection) {
	l.connections.insert(c)
	c.endpoint, c.next, c.lastReceived = e, e.firstConnection, l.now
	if c.next != nil {
		c.next.previous = c
	}
	e.firstConnection = c
	l.counters.connectionCount.Add(1)
	l.maintenance.endpoint.Schedule()
}

// openConnection reports c to its machine. identity is nil if the machine dialed.
func (l *Loop) openConnection(c *connection, identity *link.Identity) {
	e := c.endpoint
	if e.machine == nil {
		l.closeConnection(c, notifyPeer)
		return
	}
	c.state, c.lastReceived = stateOpen, l.now
	if identity != nil {
		identity.Prefix = cmp.Or(c.clientPrefix, admission.GetPrefix(c.remote.Addr()))
	}
	e.Schedule()
	e.machine.HandleOpen(l.now, c.id, identity)
}

func (l *Loop) deliverDatagram(c *connection, datagram []byte) {
	if e := c.endpoint; e.machine != nil {
		e.Schedule()
		e.machine.HandleDatagram(l.now, c.id, datagram)
	}
}

// notification is the set of parties that closeConnection tells.
type notification uint8

const (
	notifyNobody  notification = 0
	notifyPeer    notification = 1
	notifyMachine notification = 2
)

// closeConnection releases c. A call from a link.Network method must not pass notifyMachine.
func (l *Loop) closeConnection(c *connection, notify notification) {
	if c.state == stateClosed {
		return
	}
	// The machine learns of an accepted connection only when it opens.
	isKnownToMachine := c.state == stateOpen || c.kind != kindAccepted
	if c.kind != kindInProcess && c.state != stateOpen {
		l.counters.failedHandshakes.Add(1)
		if c.kind == kindDialed && c.setup != nil && c.setup.isCheckAnswered {
			l.sendRequest(c, flagAttribute{attrAbandoned, true})
		}
	} else if c.kind != kindInProcess && notify&notifyPeer != 0 {
		l.sendCopies(c, c.alertKeys.sealCloseNotify(), notificationCopyCount)
	}
	l.stopHandshake(c)
	l.closeOtherSocket(c)
	c.state, c.setup = stateClosed, nil
	switch c.kind {
	case kindAccepted:
		l.removeSession(c)
	case kindDialed:
		l.closeDialedSocket(c.socket)
	case kindInProcess:
		closeInProcessPeer(c)
	}

	e := c.endpoint
	if c.previous != nil {
		c.previous.next = c.next
	} else {
		e.firstConnection = c.next
	}
	if c.next != nil {
		c.next.previous = c.previous
	}
	c.previous, c.next = nil, nil
	l.connections.remove(c)
	l.counters.connectionCount.Add(-1)

	if notify&notifyMachine != 0 && isKnownToMachine && e.machine != nil {
		e.Schedule()
		e.machine.HandleClose(l.now, c.id)
	}
}
