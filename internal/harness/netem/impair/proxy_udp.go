package impair

import (
	"context"
	"net/netip"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// flowIdleTimeout is longer than the idle timeout of any connection that a flow carries.
	flowIdleTimeout = 2 * time.Minute
	proxyBufferSize = 4 << 20
)

// flowKey identifies one source of one listener.
type flowKey struct {
	listener udp.SocketID
	source   netip.AddrPort
}

// flow has its own socket toward the target, so the target tells the sources apart.
type flow struct {
	key      flowKey
	upstream udp.SocketID
	// isActive is set by traffic and cleared by each expiry pass.
	isActive bool
}

// udpLoop is the goroutine that serves every UDP forwarder of a Proxy.
type udpLoop struct {
	poller    *Poller
	commands  chan func()
	listeners map[udp.SocketID]udp.SocketConfig
	flows     map[flowKey]*flow
	upstreams map[udp.SocketID]*flow
	message   [1]udp.Message
	err       error
}

func newUDPLoop(poller *Poller) *udpLoop {
	return &udpLoop{
		poller: poller, commands: make(chan func(), 1), listeners: map[udp.SocketID]udp.SocketConfig{},
		flows: map[flowKey]*flow{}, upstreams: map[udp.SocketID]*flow{},
	}
}

// ForwardUDP adds a UDP forwarder and returns its address.
func (p *Proxy) ForwardUDP(forwarding Forwarding) (netip.AddrPort, error) {
	var address netip.AddrPort
	result := make(chan error, 1)
	command := func() {
		var err error
		address, err = p.loop.addListener(&forwarding)
		result <- err
	}
	select {
	case p.loop.commands <- command:
		p.loop.poller.Wake()
	case <-p.lifetime.Done():
	}
	select {
	case err := <-result:
		return address, err
	case <-p.lifetime.Done():
		return netip.AddrPort{}, ErrProxyClosed
	}
}

func (l *udpLoop) addListener(forwarding *Forwarding) (netip.AddrPort, error) {
	id, address, err := l.poller.Open(udp.SocketConfig{Local: forwarding.getListenAddress(), BufferSize: proxyBufferSize})
	if err == nil {
		l.listeners[id] = udp.SocketConfig{
			Remote: forwarding.Target, BufferSize: proxyBufferSize,
			Tag: &Access{Up: forwarding.Forward, Down: forwarding.Reverse},
		}
	}
	return address, err
}

func (l *udpLoop) run(lifetime context.Context) {
	var nextExpiry timeline.Instant
	forwardPacket := l.forwardPacket
	for lifetime.Err() == nil && l.err == nil {
		if now := udp.Now(); now >= nextExpiry {
			l.expireFlows()
			nextExpiry = now.Add(flowIdleTimeout)
		}
		if err := l.poller.Poll(nextExpiry, forwardPacket); err != nil {
			l.err = err
		}
		for len(l.commands) > 0 {
			(<-l.commands)()
		}
	}
}

func (l *udpLoop) forwardPacket(packet *udp.Packet) {
	if f := l.upstreams[packet.Socket]; f != nil {
		f.isActive = true
		l.message[0] = udp.Message{Socket: f.key.listener, Remote: f.key.source, Payload: packet.Payload}
		l.poller.Send(l.message[:])
		return
	}
	key := flowKey{listener: packet.Socket, source: packet.Remote}
	f := l.flows[key]
	if f == nil {
		upstream, _, err := l.poller.Open(l.listeners[key.listener])
		if err != nil {
			l.err = err
			return
		}
		f = &flow{key: key, upstream: upstream}
		l.flows[key], l.upstreams[upstream] = f, f
	}
	f.isActive = true
	l.message[0] = udp.Message{Socket: f.upstream, Payload: packet.Payload}
	l.poller.sendAt(l.poller.getEntryTime(packet), l.message[:])
}

func (l *udpLoop) expireFlows() {
	for key, f := range l.flows {
		if !f.isActive {
			l.poller.CloseSocket(f.upstream)
			delete(l.flows, key)
			delete(l.upstreams, f.upstream)
		}
		f.isActive = false
	}
}
