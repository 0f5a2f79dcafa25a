package icetcp

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// fallbackDelay is how long a socket tries UDP alone. At 40% loss each way, the 20 connectivity
	// checks of that time all fail once in 7,500 dials. TCP is a poor path at such loss.
	fallbackDelay = time.Second
	// repeatedFallbackDelay applies while the latest socket has needed TCP.
	repeatedFallbackDelay = 100 * time.Millisecond
)

// fallbackSocket is a connected socket that has not received by UDP.
type fallbackSocket struct {
	packet     udp.Packet
	tcpAddress netip.AddrPort
	// dialAt is when a send may start the next TCP connection.
	dialAt timeline.Instant
	// attempt is nil before the first TCP connection.
	attempt *attempt
}

// attempt is one TCP connection of a socket.
type attempt struct {
	cancel context.CancelFunc
	// stream is nil until the connection is established.
	stream   atomic.Pointer[stream]
	hasEnded atomic.Bool
	// isSelected is set at the connection's first packet. The socket then ignores UDP.
	isSelected bool
}

func (s *fallbackSocket) isOnTCP() bool {
	return s.attempt != nil && s.attempt.isSelected && !s.attempt.hasEnded.Load()
}

type fallbackPoller struct {
	udp.Poller
	inbox          inbox
	findTCPAddress func(udpAddress netip.AddrPort) netip.AddrPort
	sockets        map[udp.SocketID]*fallbackSocket
	delay          time.Duration
}

// NewFallbackPoller returns a poller for a client. If a connected socket gets no reply, it also sends by
// TCP to the result of findTCPAddress, unless that is zero, and keeps the path that replies first.
// findTCPAddress runs on the poller's goroutine.
func NewFallbackPoller(poller udp.Poller, findTCPAddress func(udpAddress netip.AddrPort) netip.AddrPort) udp.Poller {
	return &fallbackPoller{
		Poller: poller, inbox: inbox{poller: poller}, findTCPAddress: findTCPAddress,
		sockets: map[udp.SocketID]*fallbackSocket{}, delay: fallbackDelay,
	}
}

func (p *fallbackPoller) Open(config udp.SocketConfig) (udp.SocketID, netip.AddrPort, error) {
	socket, address, err := p.Poller.Open(config)
	if tcpAddress := p.findTCPAddress(config.Remote); err == nil && tcpAddress.IsValid() {
		p.sockets[socket] = &fallbackSocket{
			packet: udp.Packet{Socket: socket, Remote: config.Remote}, tcpAddress: tcpAddress, dialAt: udp.Now().Add(p.delay),
		}
	}
	return socket, address, err
}

func (p *fallbackPoller) CloseSocket(socket udp.SocketID) {
	p.endFallback(socket)
	p.Poller.CloseSocket(socket)
}

func (p *fallbackPoller) endFallback(socket udp.SocketID) {
	if s := p.sockets[socket]; s != nil && s.attempt != nil {
		// The delay lets the transport's last packet, its close alert, leave the queue.
		time.AfterFunc(MaxQueueDelay, s.attempt.cancel)
	}
	delete(p.sockets, socket)
}

func (p *fallbackPoller) Send(messages []udp.Message) {
	if len(p.sockets) == 0 {
		p.Poller.Send(messages)
		return
	}
	for index := range messages {
		s := p.sockets[messages[index].Socket]
		if s == nil || !s.isOnTCP() {
			p.Poller.Send(messages[index : index+1])
		}
		if s == nil {
			continue
		}
		if (s.attempt == nil || s.attempt.hasEnded.Load()) && udp.Now() >= s.dialAt {
			p.startAttempt(s)
		}
		if s.attempt != nil {
			if connected := s.attempt.stream.Load(); connected != nil {
				connected.sendMessage(&messages[index])
			}
		}
	}
}

func (p *fallbackPoller) startAttempt(s *fallbackSocket) {
	ctx, cancel := context.WithCancel(context.Background())
	started := &attempt{cancel: cancel}
	s.attempt, s.dialAt = started, udp.Now().Add(fallbackDelay)
	go func() {
		defer started.hasEnded.Store(true)
		defer cancel()
		dialer := net.Dialer{Control: limitUnsentBytes}
		conn, err := dialer.DialContext(ctx, "tcp", s.tcpAddress.String())
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		connected := newStream(conn, &p.inbox, MaxQueueDelay)
		started.stream.Store(connected)
		connected.readFrames(s.packet)
	}()
}

func (p *fallbackPoller) Poll(deadline timeline.Instant, receive func(*udp.Packet)) error {
	err := p.Poller.Poll(deadline, func(packet *udp.Packet) {
		if s := p.sockets[packet.Socket]; s != nil {
			if s.isOnTCP() {
				return
			}
			p.endFallback(packet.Socket)
			p.delay = fallbackDelay
		}
		receive(packet)
	})
	p.inbox.drainPackets(func(from *stream, packet *udp.Packet) {
		if s := p.sockets[packet.Socket]; s != nil && s.attempt.stream.Load() == from {
			s.attempt.isSelected, p.delay = true, repeatedFallbackDelay
			receive(packet)
		}
	})
	return err
}

func (p *fallbackPoller) Close() error {
	for socket := range p.sockets {
		p.endFallback(socket)
	}
	return p.inbox.closePoller()
}
