package icetcp

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// A server sends only to authenticated peers, and answers their consent checks. So a connection is
	// closed if nothing is sent on it within defaultAdmissionTimeout, and then for idleTimeout.
	defaultAdmissionTimeout = 5 * time.Second
	idleTimeout             = 30 * time.Second
	// defaultMaxConnectionCount allows for browsers that also connect by TCP while they try UDP.
	defaultMaxConnectionCount = 32768
	// acceptRetryInterval follows an error such as the limit on open files.
	acceptRetryInterval = 50 * time.Millisecond
	// tcpZone distinguishes the address of a TCP peer from a UDP peer with the same IP address and port.
	tcpZone = "tcp"
)

// Listener accepts TCP connections and spreads them over a server's workers.
type Listener struct {
	listener net.Listener
	pollers  []*serverPoller
	// streams maps a netip.AddrPort to its *stream. A session's worker need not be the one that reads it.
	streams                      sync.Map
	admissionTimeout, queueDelay time.Duration
	maxConnectionCount           int64
	connectionCount              atomic.Int64
	refusedConnections           atomic.Uint64
}

// Listen binds address. Pass each worker's poller through WrapPoller, then call Run or Close.
func Listen(ctx context.Context, address netip.AddrPort) (*Listener, error) {
	listener, err := BindAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	return &Listener{
		listener: listener, admissionTimeout: defaultAdmissionTimeout, queueDelay: MaxQueueDelay,
		maxConnectionCount: defaultMaxConnectionCount,
	}, nil
}

// BindAddress returns a socket for Listener.AcceptConnections.
func BindAddress(ctx context.Context, address netip.AddrPort) (net.Listener, error) {
	config := net.ListenConfig{Control: limitUnsentBytes, KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address.String())
	if err != nil {
		return nil, fmt.Errorf("icetcp: %w", err)
	}
	return listener, nil
}

// GetAddress returns the bound address.
func (l *Listener) GetAddress() netip.AddrPort { return l.listener.Addr().(*net.TCPAddr).AddrPort() }

// Close releases a listener whose Run is never called.
func (l *Listener) Close() error { return l.listener.Close() }

// WrapPoller returns a poller whose unconnected socket also exchanges packets with TCP peers.
func (l *Listener) WrapPoller(poller udp.Poller) udp.Poller {
	return &serverPoller{Poller: poller, listener: l, inbox: inbox{poller: poller}}
}

// Run accepts connections until ctx is done, and then closes them. The workers' sockets must be open.
func (l *Listener) Run(ctx context.Context) error { return l.AcceptConnections(ctx, l.listener) }

// AcceptConnections is Run for socket, which it closes. It may run for several sockets at once.
func (l *Listener) AcceptConnections(ctx context.Context, socket net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { socket.Close() })
	for index := 0; ctx.Err() == nil; index++ {
		conn, err := socket.Accept()
		switch {
		case err != nil:
			time.Sleep(acceptRetryInterval)
		case l.connectionCount.Load() >= l.maxConnectionCount:
			l.refusedConnections.Add(1)
			conn.Close()
		default:
			l.connectionCount.Add(1)
			connections.Go(func() {
				defer l.connectionCount.Add(-1)
				defer context.AfterFunc(ctx, func() { conn.Close() })()
				// An error here makes the first read fail too.
				_ = conn.SetReadDeadline(time.Now().Add(l.admissionTimeout))
				l.pollers[index%len(l.pollers)].serveConnection(conn)
			})
		}
	}
	return nil
}

// GetStats returns the counters since Listen. Any goroutine may call it.
func (l *Listener) GetStats() Stats {
	stats := Stats{ConnectionCount: int(l.connectionCount.Load()), RefusedConnections: l.refusedConnections.Load()}
	for _, p := range l.pollers {
		stats.SendDrops += p.inbox.sendDrops.Load()
		stats.ReceiveDrops += p.inbox.receiveDrops.Load()
	}
	return stats
}

// serverPoller is the poller of one worker.
type serverPoller struct {
	udp.Poller
	listener *Listener
	inbox    inbox
	socket   udp.SocketID
}

func (p *serverPoller) Open(config udp.SocketConfig) (udp.SocketID, netip.AddrPort, error) {
	socket, address, err := p.Poller.Open(config)
	if err == nil && !config.Remote.IsValid() {
		p.socket, p.listener.pollers = socket, append(p.listener.pollers, p)
	}
	return socket, address, err
}

func (p *serverPoller) serveConnection(conn net.Conn) {
	remote := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	// Only an IPv6 address can have a zone. STUN encodes an IPv4-mapped one as IPv4.
	remote = netip.AddrPortFrom(netip.AddrFrom16(remote.Addr().As16()).WithZone(tcpZone), remote.Port())
	s := newStream(conn, &p.inbox, p.listener.queueDelay)
	p.listener.streams.Store(remote, s)
	defer p.listener.streams.CompareAndDelete(remote, s)
	s.readFrames(udp.Packet{Socket: p.socket, Remote: remote})
}

func (p *serverPoller) Send(messages []udp.Message) {
	start := 0
	for index := range messages {
		message := &messages[index]
		if message.Remote.Addr().Zone() != tcpZone {
			continue
		}
		p.sendByUDP(messages[start:index])
		start = index + 1
		if value, isOpen := p.listener.streams.Load(message.Remote); isOpen {
			s := value.(*stream)
			_ = s.conn.SetReadDeadline(time.Now().Add(idleTimeout)) // It fails only on a closed connection.
			s.sendMessage(message)
		}
	}
	p.sendByUDP(messages[start:])
}

func (p *serverPoller) sendByUDP(messages []udp.Message) {
	if len(messages) > 0 {
		p.Poller.Send(messages)
	}
}

func (p *serverPoller) Poll(deadline timeline.Instant, receive func(*udp.Packet)) error {
	err := p.Poller.Poll(deadline, receive)
	p.inbox.drainPackets(func(_ *stream, packet *udp.Packet) { receive(packet) })
	return err
}

func (p *serverPoller) Close() error { return p.inbox.closePoller() }
