package transport

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/pion/stun/v4"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport/udp"
)

// activePasswordSuffix, appended to the ICE password, makes the server the DTLS client (a=setup:active). Its ClientHello then
// accompanies the first check's response, which saves the dialer a round trip.
const activePasswordSuffix = "/active"

// receiveOnListener finds the session of a packet on the server's port. The kernel picks a worker by
// the packet's addresses, so after an address change it is often not the session's owner.
func (l *Loop) receiveOnListener(kind packetType, packet *udp.Packet) {
	if packet.IsStale && l.byAddress.findConnection(packet.Remote) == nil {
		// Only dialers are unbounded in number, and a late answer would make them ask again. The loss of a connected student's
		// acknowledgements would cause repairs, and at last a new handshake.
		l.countDrop(DropStaleInput)
		return
	}
	if kind == packetSTUN {
		l.receiveCheck(packet)
		return
	}
	local, reason := l.byAddress.findConnection(packet.Remote), DropUnknownPeer
	if kind == packetSRTP && local != nil {
		var isAccepted bool
		if reason, isAccepted = l.receiveSRTP(local, packet); isAccepted {
			return
		}
	}
	// The directory overrides the local entry, whose address may have passed to another session.
	var owner *connection
	if kind == packetSRTP {
		owner = l.server.sessions.findBySSRC(getSSRC(packet.Payload))
	}
	if owner == nil || owner != local {
		owner = l.selectOwner(owner, local, packet.Remote)
	}
	switch {
	case owner == nil || (owner == local && kind == packetSRTP):
		l.countDrop(reason)
	case owner.loop == l:
		l.receiveOnConnection(owner, kind, packet)
	default:
		l.forwardPacket(owner, packet)
	}
}

// selectOwner prefers the session that authenticated remote, unless that is local, which has refused
// the packet. An SSRC alone is a guess, because peers choose theirs and two may collide.
func (l *Loop) selectOwner(bySSRC, local *connection, remote netip.AddrPort) *connection {
	if byAddress := l.server.sessions.findByAddress(remote); bySSRC == nil || (byAddress != nil && byAddress != local) {
		return byAddress
	}
	return bySSRC
}

func (l *Loop) forwardPacket(c *connection, packet *udp.Packet) {
	l.counters.forwardedPackets.Add(1)
	c.loop.enqueue(&item{kind: itemPacket, connection: c, remote: packet.Remote, local: packet.Local}, packet.Payload)
}

func (l *Loop) receiveForwardedPacket(c *connection, packet *udp.Packet) {
	l.receiveOnConnection(c, classifyPacket(packet.Payload), packet)
}

// receiveCheck handles a STUN packet as an ICE-lite agent (RFC 8445, section 7.3). A request that
// fails a check gets no answer.
func (l *Loop) receiveCheck(packet *udp.Packet) {
	if !l.decodeSTUN(packet.Payload) || l.stunInbound.Type != stun.BindingRequest {
		l.countDrop(DropMalformed)
		return
	}
	username, err := l.stunInbound.Get(stun.AttrUsername)
	if err != nil {
		l.countDrop(DropMalformed)
		return
	}
	// A known session is found without its ticket, so it outlives the ticket's expiry.
	c := l.server.sessions.findByUsername(username)
	if c == nil && !l.stunInbound.Contains(attrAbandoned) {
		c = l.admitSession(username, packet)
	}
	if c != nil && c.loop == l {
		l.answerCheck(c, packet)
	} else if c != nil {
		l.forwardPacket(c, packet)
	}
}

// admitSession creates the session for the request in l.stunInbound. It returns nil if the request
// is refused, and another worker's session if that worker was first.
func (l *Loop) admitSession(username []byte, packet *udp.Packet) *connection {
	ticket, _, hasSeparator := bytes.Cut(username, []byte{':'})
	if !hasSeparator {
		l.countDrop(DropMalformed)
		return nil
	}
	admission, err := l.server.config.OpenTicket(string(ticket))
	if err != nil {
		l.countDrop(DropBadTicket)
		return nil
	}
	password := stun.NewShortTermIntegrity(admission.Password)
	isDTLSClient := password.Check(&l.stunInbound) != nil
	if isDTLSClient {
		password = stun.NewShortTermIntegrity(admission.Password + activePasswordSuffix)
		if password.Check(&l.stunInbound) != nil {
			l.countDrop(DropUnauthenticated)
			return nil
		}
	}
	if admission.Identity.IsStudentDevice() && l.refuseIfBacklogged(password, packet) {
		return nil
	}
	c := &connection{
		loop: l, kind: kindAccepted, socket: l.listener,
		username: string(username), password: password, holder: getHolder(&admission.Identity),
		keyGeneration: admission.Identity.KeyGeneration, isPerson: admission.Identity.Role != link.RoleNode,
	}
	owner := l.server.sessions.addSession(l.now, c)
	switch owner {
	case nil:
		l.countDrop(DropSessionLimit)
	case c:
		l.addConnection(l.acceptor, c)
		verifyPeer := l.server.newClientVerifier(&admission)
		if admission.Identity.Role == link.RoleNode {
			verifyPeer = c.recordCredential(admission.Identity.Node, verifyPeer)
		} else if gateway := admission.Identity.Node; gateway != 0 {
			c.credential = &nodeCredential{node: gateway}
		}
		l.beginSetup(c, &setup{identity: &admission.Identity, certificate: l.server.config.Certificate, verifyPeer: verifyPeer})
		c.setup.isDTLSClient = isDTLSClient
		if admission.Identity.IsStudentDevice() {
			c.setup.entry = l.backlog.Add(l.now, c, readPriority(&l.stunInbound))
		}
	}
	return owner
}

// answerCheck answers the binding request in l.stunInbound.
func (l *Loop) answerCheck(c *connection, packet *udp.Packet) {
	request := &l.stunInbound
	if c.password.Check(request) != nil {
		l.countDrop(DropUnauthenticated)
		return
	}
	if c.state != stateOpen && request.Contains(attrAbandoned) {
		l.closeConnection(c, notifyNobody)
		return
	}
	advice := delayAttribute{kind: attrQuietTime}
	isQueued := c.setup != nil && c.setup.entry != nil
	if isQueued && c.setup.entry.IsReady && c.setup.entry.Priority == readPriority(request) {
		advice.delay = c.setup.entry.GetQuietTime(l.now)
	}
	if !l.sendCheckResponse(c.password, packet, advice) || !c.recordTransaction(request.TransactionID) {
		return
	}
	if isQueued {
		c.setup.entry.Priority = readPriority(request)
	}
	c.lastReceived = l.now
	l.addAddress(c, packet.Remote)
	if c.state != stateOpen {
		c.clientPrefix = cmp.Or(l.server.readClientPrefix(packet), c.clientPrefix)
		c.setup.sendBudget += amplificationFactor*len(packet.Payload) - len(l.stunReply.Raw)
		if c.state == stateChecking && c.setup.isDTLSClient {
			l.initiateHandshake(c, packet)
		}
	} else if request.Contains(stun.AttrUseCandidate) && l.now.Sub(c.lastSRTP) >= stunMigrationSilence {
		// STUN has no replay window, so it never takes a connection from an address that sends SRTP.
		l.migrateConnection(c, packet)
	}
}

// initiateHandshake sends a server's ClientHello to the address of check, at once or when the backlog reaches it.
func (l *Loop) initiateHandshake(c *connection, check *udp.Packet) {
	c.remote, c.local = check.Remote, check.Local
	if c.setup.entry == nil {
		l.startHandshake(c)
	} else {
		l.markHandshakeReady(c)
	}
}

// sendCheckResponse answers the binding request in l.stunInbound from l.stunReply, and reports whether it has.
func (l *Loop) sendCheckResponse(password stun.MessageIntegrity, packet *udp.Packet, advice delayAttribute) bool {
	reply := &l.stunReply
	mapped := stun.XORMappedAddress{IP: packet.Remote.Addr().AsSlice(), Port: int(packet.Remote.Port())}
	if reply.Build(&l.stunInbound, stun.BindingSuccess, &mapped, advice, password, stun.Fingerprint) != nil {
		return false
	}
	// Anyone who saw the request can replay it from a forged address.
	if len(reply.Raw) > len(packet.Payload) {
		l.countDrop(DropAmplificationLimit)
		return false
	}
	l.sendPacket(udp.Message{Socket: l.listener, Remote: packet.Remote, Local: packet.Local}, reply.Raw, 1)
	return true
}

// recordTransaction reports whether id is not among the recent ones, and then remembers it.
func (c *connection) recordTransaction(id [stun.TransactionIDSize]byte) bool {
	prefix := binary.BigEndian.Uint32(id[:])
	if slices.Contains(c.recentTransactions[:], prefix) {
		return false
	}
	copy(c.recentTransactions[1:], c.recentTransactions[:])
	c.recentTransactions[0] = prefix
	return true
}

func (l *Loop) addAddress(c *connection, address netip.AddrPort) {
	if l.byAddress.findConnection(address) == c {
		return
	}
	if !slices.Contains(c.addresses, address) {
		if len(c.addresses) == maxAddressCount {
			index := slices.IndexFunc(c.addresses, func(candidate netip.AddrPort) bool { return candidate != c.remote })
			l.removeAddress(c, c.addresses[index])
			c.addresses = slices.Delete(c.addresses, index, index+1)
		}
		c.addresses = append(c.addresses, address)
	}
	l.byAddress.addAddress(address, c)
	l.server.sessions.addAddress(c, address)
}

func (l *Loop) removeAddress(c *connection, address netip.AddrPort) {
	l.byAddress.removeAddress(address, c)
	l.server.sessions.removeAddress(c, address)
}

func (l *Loop) removeSession(c *connection) {
	for _, address := range c.addresses {
		l.removeAddress(c, address)
	}
	l.server.sessions.removeSession(l.now, c)
}
