package kernel

import (
	"cmp"
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

// srtpOverhead is the RTP header and the AES-GCM tag.
const srtpOverhead = 28

type endpointState uint8

const (
	stateHandshaking endpointState = iota
	stateOpen
	stateClosed
)

// endpoint is one end of a connection.
type endpoint struct {
	host  *Host
	id    link.ConnID
	state endpointState
	// peer is nil while a dialer has found no acceptor.
	peer  *endpoint
	route *route
	// identity is the dialer's ticket. It is nil on the dialer's own endpoint.
	identity    *link.Identity
	lastArrival time.Duration
	handshake   handshake
	// address counts the dialer's address changes. The acceptor holds the newest that has answered a challenge.
	address uint32
	// candidate is a newer address, to which the acceptor may send candidateBudget bytes, and a challenge from challengeAt on.
	candidate       uint32
	candidateBudget int
	challengeAt     time.Duration
	// isOldAddressActive is set if a datagram has come from address since the candidate's first.
	isOldAddressActive bool
}

// hostNetwork is the link.Network view of a Host.
type hostNetwork Host

// Dial starts a handshake, or connects at once to a worker of the same process.
func (n *hostNetwork) Dial(target link.Address, classRoute link.ClassRoute) link.ConnID {
	host := (*Host)(n)
	dialer := &endpoint{host: host}
	dialer.assignID()
	identity := host.process.identity
	if host.process.node != 0 {
		identity.Class = classRoute
	}
	dialer.handshake = handshake{target: host.kernel.nodes[target.Node], ticket: identity, end: host.kernel.now + DialTimeout}
	switch dialer.handshake.target {
	case nil:
		dialer.scheduleEvent(host.kernel.now, eventClose)
	case host.process:
		dialer.connectInProcess(host.process.findHost(target.Port))
	default:
		dialer.beginFlight(flightCheck)
	}
	return dialer.id
}

// IsAnswered implements link.Network.
func (n *hostNetwork) IsAnswered(conn link.ConnID) bool {
	dialer := (*Host)(n).findEndpoint(conn)
	return dialer != nil && (dialer.handshake.current != flightCheck || dialer.handshake.isRefused) &&
		(dialer.state == stateOpen || dialer.host.kernel.now-cmp.Or(dialer.handshake.quietUntil, dialer.lastArrival) < answerLifetime)
}

// Send panics on a datagram that the real transport could not carry.
func (n *hostNetwork) Send(conn link.ConnID, datagrams [][]byte) {
	sender := (*Host)(n).findEndpoint(conn)
	if n.cpu != nil {
		(*Host)(n).chargeTime(n.cpu.cost.Send + time.Duration(len(datagrams))*n.cpu.cost.Datagram)
	}
	for index, datagram := range datagrams {
		if len(datagram) > link.LargeDatagramSize {
			panic(fmt.Sprintf("kernel: %T sent a datagram of %d bytes, above link.LargeDatagramSize (%d)", n.timer, len(datagram),
				link.LargeDatagramSize))
		}
		if sender == nil || sender.state != stateOpen {
			continue
		}
		size := len(datagram) + srtpOverhead
		if index == 0 && sender.candidate > sender.address && size+challengeCost <= sender.candidateBudget {
			sender.candidateBudget -= size
			sender.sendDatagram(datagram, sender.candidate)
		}
		if index == 0 && sender.candidate > sender.address && sender.candidateBudget >= challengeCost &&
			n.kernel.now >= sender.challengeAt-challengeInterval+challengeRepeatInterval {
			sender.challengeAddress(sender.candidate, 0)
		}
		if sender.candidate <= sender.address || sender.isOldAddressActive {
			sender.sendDatagram(datagram, sender.address)
		}
	}
}

func (e *endpoint) sendDatagram(datagram []byte, address uint32) {
	delivery := e.transmitPacket(len(datagram) + srtpOverhead)
	for _, arrival := range delivery.Arrivals[:delivery.Count] {
		packet := e.peer.scheduleEvent(arrival, eventDatagram)
		packet.data, packet.address = append(packet.data, datagram...), address
	}
}

// Close notifies the peer. If the alert is lost, the peer's idle timeout follows.
func (n *hostNetwork) Close(conn link.ConnID) {
	closed := (*Host)(n).findEndpoint(conn)
	if closed == nil {
		return
	}
	if closed.peer != nil && closed.peer.host.process == n.process {
		closed.peer.scheduleEvent(n.kernel.now+inProcessDelay, eventClose)
	} else if closed.state == stateOpen {
		closed.sendFlight(flightCloseAlert)
	} else if closed.peer != nil && closed.peer.handshake.entry != nil {
		closed.sendFlight(flightAbandonment)
	}
	closed.releaseID()
}

// Rebind moves every dialed connection to a new address, and announces it like transport.Endpoint.Rebind.
func (n *hostNetwork) Rebind() error {
	for _, e := range n.endpoints {
		if e == nil || e.identity != nil {
			continue
		}
		e.address++
		e.handshake.hasMoved = e.state == stateHandshaking && e.handshake.current != flightCheck
		if e.sendFlight(flightCheck); e.state == stateOpen {
			e.sendFlight(flightAddressNotice)
		}
	}
	return nil
}

// acceptAddress reports whether packet reaches e. A dialer gets nothing that was sent to an old address, and an acceptor
// challenges a new one.
func (e *endpoint) acceptAddress(packet *event) bool {
	switch {
	case e.identity == nil:
		// A check is answered at its own address.
		return packet.address == e.address || e.handshake.hasMoved && packet.kind == eventFlight && packet.flight == flightCheckResponse
	case packet.address <= e.address:
		e.isOldAddressActive = e.isOldAddressActive || packet.address == e.address && packet.kind == eventDatagram
	case e.state != stateOpen || packet.kind == eventFlight && packet.flight == flightChallengeResponse:
		e.address = packet.address
		if machine, isHandler := e.host.machine.(link.MigrationHandler); isHandler && e.state == stateOpen {
			machine.HandleMigration(e.host.beginCall(eventFlight, nil), e.id)
		}
	case packet.kind == eventDatagram:
		e.challengeAddress(packet.address, len(packet.data)+srtpOverhead)
	case packet.flight == flightAddressNotice:
		e.challengeAddress(packet.address, srtpOverhead)
	}
	return true
}

// challengeAddress reacts to an SRTP packet of size bytes from an address that is not proved.
func (e *endpoint) challengeAddress(address uint32, size int) {
	if e.candidate != address {
		e.candidate, e.candidateBudget, e.isOldAddressActive = address, 0, false
	}
	e.candidateBudget = min(e.candidateBudget+amplificationFactor*size, maxCandidateBudget)
	if now := e.host.kernel.now; now >= e.challengeAt {
		e.challengeAt, e.candidateBudget = now+challengeInterval, e.candidateBudget-challengeCost
		e.sendFlight(flightChallenge)
	}
}

func (h *Host) findEndpoint(conn link.ConnID) *endpoint {
	if conn == 0 || conn > link.ConnID(len(h.endpoints)) {
		return nil
	}
	return h.endpoints[conn-1]
}

func (e *endpoint) assignID() {
	e.host.endpoints = append(e.host.endpoints, e)
	e.id = link.ConnID(len(e.host.endpoints))
}

func (e *endpoint) releaseID() {
	e.state = stateClosed
	if e.id != 0 {
		e.host.endpoints[e.id-1] = nil
	}
}

func (e *endpoint) scheduleEvent(at time.Duration, kind eventKind) *event {
	scheduled := e.host.kernel.addEvent(at, kind)
	scheduled.host, scheduled.endpoint = e.host, e
	if e.peer != nil {
		scheduled.address = e.peer.address
	}
	return scheduled
}

// attachAcceptor creates the other end of a dialer's connection on host.
func (e *endpoint) attachAcceptor(host *Host) {
	k, ticket := e.host.kernel, e.handshake.ticket
	e.route = k.getRoute(e.host.process, host.process)
	e.peer = &endpoint{host: host, peer: e, route: k.getRoute(host.process, e.host.process), identity: &ticket}
}

func (e *endpoint) connectInProcess(host *Host) {
	at := e.host.kernel.now + inProcessDelay
	if host == nil || host.machine == nil {
		e.scheduleEvent(at, eventClose)
		return
	}
	e.attachAcceptor(host)
	e.peer.scheduleEvent(at, eventOpen)
	e.scheduleEvent(at, eventOpen)
}

// transmitPacket returns the arrivals at the peer of a packet with payloadSize bytes of UDP payload.
func (e *endpoint) transmitPacket(payloadSize int) netem.Delivery {
	k := e.host.kernel
	from, to := e.host.process, e.peer.host.process
	if e.route.isBlocked || isClientCut(from, to) {
		k.stats.PartitionDrops++
		return netem.Delivery{}
	}
	if e.route.path != nil {
		if from == to {
			return e.route.path.Send(k.now, payloadSize)
		}
		return netem.Route{Egress: from.nodeEgress, Path: e.route.path}.Send(k.now, payloadSize)
	}
	delivery := netem.Delivery{Count: 1, Arrivals: [2]time.Duration{k.now}}
	if accessLink := e.host.process.accessLink; accessLink != nil {
		delivery = accessLink.Up.Send(k.now, payloadSize)
	} else if accessLink := e.peer.host.process.accessLink; accessLink != nil {
		delivery = netem.Route{Egress: from.egress, Path: &accessLink.Down}.Send(k.now, payloadSize)
	}
	delivery.Arrivals[0] += e.route.delay
	delivery.Arrivals[1] += e.route.delay
	return delivery
}

func (e *endpoint) openConnection() {
	if e.state != stateHandshaking {
		return
	}
	if e.id == 0 {
		e.assignID()
	}
	e.state, e.lastArrival = stateOpen, e.host.kernel.now
	if e.peer.host.process != e.host.process {
		e.scheduleEvent(e.lastArrival+consentInterval, eventMaintenance)
	}
	e.host.machine.HandleOpen(e.host.beginCall(eventOpen, nil), e.id, e.identity)
}

// failConnection ends a dial or an open connection, and tells the machine.
func (e *endpoint) failConnection() {
	isKnownToMachine := e.state != stateClosed && e.id != 0
	if e.releaseID(); isKnownToMachine {
		e.host.machine.HandleClose(e.host.beginCall(eventClose, nil), e.id)
	}
}

func (e *endpoint) receiveDatagram(datagram []byte) {
	if e.state == stateOpen {
		e.lastArrival, e.handshake.end = e.host.kernel.now, e.host.kernel.now
		e.host.kernel.stats.DatagramCount++
		e.host.machine.HandleDatagram(e.host.beginCall(eventDatagram, datagram), e.id, datagram)
	}
}
