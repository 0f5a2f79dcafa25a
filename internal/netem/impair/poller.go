// Package impair applies netem's link model to real sockets: a udp.Poller decorator for the clients
// of a load generator, and proxies for the traffic between nodes.
package impair

import (
	"net/netip"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/netem"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/udp"
)

// maxHeldPacketCount bounds the memory of one Poller to about 400 MB.
const maxHeldPacketCount = 1 << 18

// Direction decides the outcome of packets. *netem.Path and *SharedPath implement it.
type Direction interface {
	Send(now time.Duration, payloadSize int) netem.Delivery
}

// Access impairs a socket whose udp.SocketConfig.Tag points to it. Sockets may share one.
type Access struct {
	// Up applies to what the socket sends, and Down to what it receives.
	Up, Down Direction
	// GetBackboneDelay, if set, returns an additional one-way delay to and from remote.
	GetBackboneDelay func(remote netip.AddrPort) time.Duration
}

// NewAccess returns the Access of a client's link. Only the Poller's goroutine may then use link.
func NewAccess(link *netem.Link) *Access { return &Access{Up: &link.Up, Down: &link.Down} }

// socket is the state of an impaired socket.
type socket struct {
	id     udp.SocketID
	access *Access
	// remote is valid on a connected socket.
	remote netip.AddrPort
	// outboundCount is the number of sent packets still held. They outlive CloseSocket, as packets on
	// a network do, so the inner socket closes after the last one.
	outboundCount int
	isClosed      bool
}

// Poller is a udp.Poller that delays and drops the packets of sockets whose tag is an *Access, with a
// resolution of 1 ms. Other sockets pass through.
type Poller struct {
	udp.Poller
	origin  timeline.Instant
	sockets map[udp.SocketID]*socket
	wheel   timerWheel
	// cuts holds the remote addresses that are partitioned from the impaired sockets.
	cuts map[cut]bool

	// receive is the callback of the current Poll, and batchTime the arrival time of its batch or 0.
	receive       func(*udp.Packet)
	batchTime     timeline.Instant
	handleInner   func(*udp.Packet)
	duePackets    []*heldPacket
	messages      []udp.Message
	packet        udp.Packet
	overflowDrops atomic.Uint64
	maxLateness   atomic.Int64
}

type cut struct {
	remote     netip.AddrPort
	isOutbound bool
}

// SetCut drops what the impaired sockets send to remote, and what they receive from it. It must be
// called on the Poller's goroutine.
func (p *Poller) SetCut(remote netip.AddrPort, dropsSent, dropsReceived bool) {
	if p.cuts == nil {
		p.cuts = map[cut]bool{}
	}
	p.cuts[cut{remote, true}], p.cuts[cut{remote, false}] = dropsSent, dropsReceived
}

// NewPoller decorates inner. origin is the reading of udp.Now at netem's time 0.
func NewPoller(inner udp.Poller, origin timeline.Instant) *Poller {
	p := &Poller{Poller: inner, origin: origin, sockets: map[udp.SocketID]*socket{}}
	p.wheel.nextTick = int64(udp.Now() / tickDuration)
	p.handleInner = p.handlePacket
	return p
}

// SetOrigin replaces the origin. It must be called on the Poller's goroutine, before an impaired
// socket opens.
func (p *Poller) SetOrigin(origin timeline.Instant) { p.origin = origin }

// Open implements udp.Poller.
func (p *Poller) Open(config udp.SocketConfig) (udp.SocketID, netip.AddrPort, error) {
	id, address, err := p.Poller.Open(config)
	if access, isImpaired := config.Tag.(*Access); isImpaired && err == nil {
		p.sockets[id] = &socket{id: id, access: access, remote: config.Remote}
	}
	return id, address, err
}

// CloseSocket implements udp.Poller.
func (p *Poller) CloseSocket(id udp.SocketID) {
	if s := p.sockets[id]; s != nil {
		if s.isClosed = true; s.outboundCount > 0 {
			return
		}
		delete(p.sockets, id)
	}
	p.Poller.CloseSocket(id)
}

// Send implements udp.Poller.
func (p *Poller) Send(messages []udp.Message) {
	now := udp.Now()
	for index := range messages {
		message := &messages[index]
		s := p.sockets[message.Socket]
		if s == nil {
			p.Poller.Send(messages[index : index+1])
			continue
		}
		packet := udp.Packet{Socket: s.id, Remote: message.Remote, Local: message.Local}
		if s.remote.IsValid() {
			packet.Remote = s.remote
		}
		for segment := range message.CountSegments() {
			packet.Payload = message.GetSegment(segment)
			p.holdPacket(now, s, &packet, true)
		}
	}
}

// Poll implements udp.Poller.
func (p *Poller) Poll(deadline timeline.Instant, receive func(*udp.Packet)) error {
	p.receive, p.batchTime = receive, 0
	if err := p.Poller.Poll(p.wheel.findDeadline(deadline), p.handleInner); err != nil {
		return err
	}
	p.releaseDuePackets(udp.Now())
	return nil
}

// GetStats implements udp.Poller. ReceiveDrops includes what the Poller had no room to hold.
func (p *Poller) GetStats() udp.Stats {
	stats := p.Poller.GetStats()
	stats.ReceiveDrops += p.overflowDrops.Load()
	return stats
}

// GetMaxLateness returns the longest time by which the loop was late for a held packet. Any goroutine
// may call it.
func (p *Poller) GetMaxLateness() time.Duration { return time.Duration(p.maxLateness.Load()) }

func (p *Poller) handlePacket(packet *udp.Packet) {
	s := p.sockets[packet.Socket]
	if s == nil {
		p.receive(packet)
		return
	}
	if p.batchTime == 0 {
		p.batchTime = udp.Now()
	}
	p.holdPacket(p.batchTime, s, packet, false)
}

func (p *Poller) holdPacket(now timeline.Instant, s *socket, packet *udp.Packet, isOutbound bool) {
	if s.isClosed || p.cuts != nil && p.cuts[cut{packet.Remote, isOutbound}] {
		return
	}
	direction, origin := s.access.Down, p.origin
	if isOutbound {
		direction = s.access.Up
	}
	delivery := direction.Send(now.Sub(origin), len(packet.Payload))
	if s.access.GetBackboneDelay != nil {
		origin = origin.Add(s.access.GetBackboneDelay(packet.Remote))
	}
	for _, arrival := range delivery.Arrivals[:delivery.Count] {
		if p.wheel.count == maxHeldPacketCount {
			p.overflowDrops.Add(1)
			return
		}
		held := p.wheel.addPacket(origin.Add(arrival), packet.Payload)
		held.socket, held.remote, held.local, held.isOutbound = s, packet.Remote, packet.Local, isOutbound
		if isOutbound {
			s.outboundCount++
		}
	}
}

func (p *Poller) releaseDuePackets(now timeline.Instant) {
	p.duePackets = p.wheel.takeDuePackets(now, p.duePackets[:0])
	if len(p.duePackets) == 0 {
		return
	}
	if lateness := now.Sub(timeline.Instant(p.duePackets[0].tick) * tickDuration); lateness > p.GetMaxLateness() {
		p.maxLateness.Store(int64(lateness))
	}
	p.messages = p.messages[:0]
	for _, held := range p.duePackets {
		if held.isOutbound {
			p.messages = append(p.messages, udp.Message{Socket: held.socket.id, Remote: held.remote, Local: held.local, Payload: held.payload})
		}
	}
	p.Poller.Send(p.messages)
	for _, held := range p.duePackets {
		switch s := held.socket; {
		case held.isOutbound:
			if s.outboundCount--; s.isClosed {
				p.CloseSocket(s.id)
			}
		case !s.isClosed:
			p.packet = udp.Packet{Socket: s.id, Remote: held.remote, Local: held.local, Payload: held.payload}
			p.receive(&p.packet)
		}
		p.wheel.recyclePacket(held)
	}
}
