//go:build !linux || portableudp

package udp

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	portableQueueSize = 4096
	portableBatchSize = 256
)

// portablePoller is the Poller for development machines and clients on other systems: a goroutine
// per socket and a system call per datagram. It leaves the source address of a wildcard socket to the
// routing table. The build tag portableudp selects it on Linux, for tests.
type portablePoller struct {
	counters
	sockets    map[SocketID]*net.UDPConn
	lastSocket SocketID
	packets    chan Packet
	packet     Packet
	wakeups    chan struct{}
	timer      *time.Timer
}

// NewPoller returns the system's Poller.
func NewPoller(Options) (Poller, error) {
	return &portablePoller{
		sockets: map[SocketID]*net.UDPConn{},
		packets: make(chan Packet, portableQueueSize),
		wakeups: make(chan struct{}, 1),
		timer:   time.NewTimer(maxPollTimeout),
	}, nil
}

// Open implements Poller.
func (p *portablePoller) Open(config SocketConfig) (SocketID, netip.AddrPort, error) {
	if config.Sharing == PortJoin {
		return 0, netip.AddrPort{}, ErrPortSharingUnsupported
	}
	conn, err := openConn(config)
	if err != nil {
		return 0, netip.AddrPort{}, fmt.Errorf("udp: open socket (local %v, remote %v): %w", config.Local, config.Remote, err)
	}
	// BSD systems refuse a size above their limit instead of capping it.
	for size := config.BufferSize; size > 0; size /= 2 {
		if conn.SetReadBuffer(size) == nil && conn.SetWriteBuffer(size) == nil {
			break
		}
	}
	p.lastSocket++
	p.sockets[p.lastSocket] = conn
	go p.readPackets(p.lastSocket, conn)
	address, _ := conn.LocalAddr().(*net.UDPAddr)
	return p.lastSocket, unmapAddress(address.AddrPort()), nil
}

func openConn(config SocketConfig) (*net.UDPConn, error) {
	var local *net.UDPAddr
	if config.Local.IsValid() {
		local = net.UDPAddrFromAddrPort(config.Local)
	}
	switch {
	case config.Remote.IsValid():
		return net.DialUDP("udp", local, net.UDPAddrFromAddrPort(config.Remote))
	case local == nil:
		return nil, errors.New("neither address is valid")
	case config.Local.Addr().Is4():
		return net.ListenUDP("udp4", local)
	default:
		return net.ListenUDP("udp", local)
	}
}

func (p *portablePoller) readPackets(id SocketID, conn *net.UDPConn) {
	buffer := make([]byte, MaxMessageSize)
	for {
		size, remote, err := conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || size == 0 {
			continue // An error here is an ICMP report, which is unauthenticated.
		}
		select {
		case p.packets <- Packet{Socket: id, Remote: unmapAddress(remote), Payload: bytes.Clone(buffer[:size])}:
		default:
			p.receiveDrops.Add(1)
		}
	}
}

// CloseSocket implements Poller.
func (p *portablePoller) CloseSocket(id SocketID) {
	if conn := p.sockets[id]; conn != nil {
		delete(p.sockets, id)
		_ = conn.Close()
	}
}

// Send implements Poller.
func (p *portablePoller) Send(messages []Message) {
	for index := range messages {
		m := &messages[index]
		conn := p.sockets[m.Socket]
		if conn == nil {
			continue
		}
		for segmentIndex := range m.CountSegments() {
			var size int
			var err error
			if conn.RemoteAddr() != nil {
				size, err = conn.Write(m.GetSegment(segmentIndex))
			} else {
				size, err = conn.WriteToUDPAddrPort(m.GetSegment(segmentIndex), m.Remote)
			}
			if err != nil {
				p.sendErrors.Add(1)
				continue
			}
			p.sentPackets.Add(1)
			p.sentBytes.Add(uint64(size))
		}
	}
}

// Poll implements Poller.
func (p *portablePoller) Poll(deadline timeline.Instant, receive func(*Packet)) error {
	p.timer.Reset(getTimeout(deadline))
	select {
	case p.packet = <-p.packets:
		p.deliverPacket(receive)
	case <-p.wakeups:
	case <-p.timer.C:
	}
	for range min(len(p.packets), portableBatchSize) {
		p.packet = <-p.packets
		p.deliverPacket(receive)
	}
	return nil
}

func (p *portablePoller) deliverPacket(receive func(*Packet)) {
	if p.sockets[p.packet.Socket] != nil {
		p.receivedPackets.Add(1)
		p.receivedBytes.Add(uint64(len(p.packet.Payload)))
		receive(&p.packet)
	}
}

// Wake implements Poller.
func (p *portablePoller) Wake() {
	select {
	case p.wakeups <- struct{}{}:
	default:
	}
}

// Close implements Poller.
func (p *portablePoller) Close() error {
	for id := range p.sockets {
		p.CloseSocket(id)
	}
	return nil
}
