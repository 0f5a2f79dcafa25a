package bridge

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/ice/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// Each started packetUnitSize bytes of a packet are one unit. A viewer may send 1,000 units a second, which is three times its
	// feedback on 5 Mbit/s at 40% loss. A publisher may send twice the bitrate that a core admits.
	packetUnitSize                    = 256
	viewerUnitCost, publisherUnitCost = time.Millisecond, 20 * time.Microsecond
	inputBurst                        = 2 * time.Second
	// maxAddressCount covers the candidates of a peer, and its NAT rebindings.
	maxAddressCount = 64
)

// packetLimiter bounds the packets of one peer before pion processes them. They are not authenticated yet, so an excess is
// dropped and does not end the session. It is safe for concurrent use.
type packetLimiter struct {
	unitCost time.Duration

	mutex  sync.Mutex
	budget timeline.Bucket
	// Until the session ends, pion keeps a candidate for each address, and a replay window for each SSRC that sends RTCP.
	addresses   []netip.AddrPort
	rtcpSenders []uint32
}

// addToBoundedSet reports whether set contains value afterwards.
func addToBoundedSet[T comparable](set *[]T, value T, maxCount int) bool {
	if slices.Contains(*set, value) {
		return true
	}
	if len(*set) == maxCount {
		return false
	}
	*set = append(*set, value)
	return true
}

func (l *packetLimiter) admitPacket(now client.Instant, packet []byte, source netip.AddrPort) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// RFC 7983, section 7, and RFC 5761, section 4.
	isRTCP := len(packet) >= 8 && packet[0]>>6 == 2 && packet[1] >= 192 && packet[1] <= 223
	return l.budget.Take(now, time.Duration(1+len(packet)/packetUnitSize)*l.unitCost, inputBurst) &&
		addToBoundedSet(&l.addresses, source, maxAddressCount) &&
		(!isRTCP || addToBoundedSet(&l.rtcpSenders, binary.BigEndian.Uint32(packet[4:]), maxStreamCount))
}

// limitedConn is one session's part of the media port.
type limitedConn struct {
	net.PacketConn
	limiter *packetLimiter
}

func (c limitedConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, source, err := c.PacketConn.ReadFrom(buffer)
		switch address := source.(type) {
		case *net.UDPAddr:
			if err != nil || c.limiter.admitPacket(client.ReadClock(), buffer[:size], address.AddrPort()) {
				return size, source, err
			}
		case *net.TCPAddr:
			// An error with an address ends only that connection, but pion would stop reading all of the session's.
			if err == nil && c.limiter.admitPacket(client.ReadClock(), buffer[:size], address.AddrPort()) {
				return size, source, nil
			}
			// Flow control then slows the sender.
			time.Sleep(viewerUnitCost)
		default:
			return size, source, err
		}
	}
}

type limitedUDPMux struct {
	ice.UDPMux
	limiter *packetLimiter
}

func (m limitedUDPMux) GetConn(ufrag string, address net.Addr) (net.PacketConn, error) {
	conn, err := m.UDPMux.GetConn(ufrag, address)
	return limitedConn{conn, m.limiter}, err
}

type limitedTCPMux struct {
	tcpMuxes
	limiter *packetLimiter
}

// GetAllConns implements ice.AllConnsGetter. It returns a connection of each port that is bound at local.
func (m limitedTCPMux) GetAllConns(ufrag string, isIPv6 bool, local net.IP) (conns []net.PacketConn, _ error) {
	for _, mux := range m.tcpMuxes {
		if bound := mux.LocalAddr().(*net.TCPAddr).IP; bound.IsUnspecified() || bound.Equal(local) {
			conn, err := mux.GetConnByUfrag(ufrag, isIPv6, local)
			if err != nil {
				return nil, err
			}
			conns = append(conns, limitedConn{conn, m.limiter})
		}
	}
	return conns, nil
}

// GetConnByUfrag completes ice.TCPMux. pion calls GetAllConns in its place.
func (limitedTCPMux) GetConnByUfrag(string, bool, net.IP) (net.PacketConn, error) {
	return nil, errors.ErrUnsupported
}
