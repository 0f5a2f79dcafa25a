package impair

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

// ErrProxyClosed is returned for a forwarder that is added after Close.
var ErrProxyClosed = errors.New("impair: proxy is closed")

// Proxy forwards UDP and TCP from listening addresses to targets, across SharedPaths. Its methods
// are safe for concurrent use.
type Proxy struct {
	origin timeline.Instant
	// lifetime ends with Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	loop       *udpLoop
}

// NewProxy starts a proxy without forwarders.
func NewProxy() (*Proxy, error) {
	// The loop wakes once for all packets of a tick. It keeps its processor while it sleeps, so the TCP forwarders need another.
	if runtime.GOMAXPROCS(0) < 2 {
		runtime.GOMAXPROCS(2)
	}
	inner, err := udp.NewPoller(udp.Options{WakeInterval: tickDuration.Sub(0), RecordsReceiveTimes: true})
	if err != nil {
		return nil, err
	}
	p := &Proxy{origin: udp.Now()}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	p.loop = newUDPLoop(NewPoller(inner, p.origin))
	p.goroutines.Go(func() {
		p.loop.run(p.lifetime)
		p.cancel()
	})
	return p, nil
}

// GetStats returns the counters of the UDP forwarders, whose drops are the proxy's own fault.
func (p *Proxy) GetStats() udp.Stats { return p.loop.poller.GetStats() }

// GetMaxLateness returns the longest time by which a UDP packet was forwarded late.
func (p *Proxy) GetMaxLateness() time.Duration { return p.loop.poller.GetMaxLateness() }

// Close closes every socket, and returns the error that stopped UDP forwarding earlier, if any.
func (p *Proxy) Close() error {
	p.cancel()
	p.loop.poller.Wake()
	p.goroutines.Wait()
	return errors.Join(p.loop.err, p.loop.poller.Close())
}

// Forwarding describes one forwarder.
type Forwarding struct {
	// Listen is the address to bind. The zero value selects a free port on 127.0.0.1.
	Listen netip.AddrPort
	Target netip.AddrPort
	// Forward applies to the traffic toward Target, and Reverse to the replies.
	Forward, Reverse *SharedPath
}

func (f *Forwarding) getListenAddress() netip.AddrPort {
	if f.Listen.IsValid() {
		return f.Listen
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
}

// SharedPath is a netem.Path that is safe for concurrent use. Give one to every forwarder that
// carries traffic from one node or region to another, whichever side dialed, and an outage on it is
// a one-way partition.
type SharedPath struct {
	origin timeline.Instant
	mutex  sync.Mutex
	path   *netem.Path
	// sentAt is the time of the last packet. The path needs its packets in time order, but their sockets are read in turn.
	sentAt time.Duration
}

// NewPath returns a path for the proxy's forwarders.
func (p *Proxy) NewPath(params netem.Params, seed uint64) *SharedPath {
	return &SharedPath{origin: p.origin, path: netem.NewPath(params, seed)}
}

// Send implements Direction.
func (s *SharedPath) Send(now time.Duration, payloadSize int) netem.Delivery {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sentAt = max(s.sentAt, now)
	return s.path.Send(s.sentAt, payloadSize)
}

// SetParams replaces the parameters from now on.
func (s *SharedPath) SetParams(params netem.Params) {
	s.changeParams(func(current *netem.Params) { *current = params })
}

// SetOutage starts or ends a silent outage. Datagrams are dropped. TCP data, and the news that a
// connection was closed or refused, are withheld until the outage ends.
func (s *SharedPath) SetOutage(isOutage bool) {
	s.changeParams(func(current *netem.Params) { current.Outage = isOutage })
}

func (s *SharedPath) changeParams(change func(*netem.Params)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.getTime()
	params := s.path.GetParams(now)
	change(&params)
	s.path.SetParams(now, params)
}

func (s *SharedPath) getTime() time.Duration { return udp.Now().Sub(s.origin) }

func (s *SharedPath) probe(at time.Duration) (arrival time.Duration, isDelivered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.path.Probe(at)
}
