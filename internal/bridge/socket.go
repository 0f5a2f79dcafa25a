package bridge

import (
	"net"
	"net/netip"
	"sync"

	"github.com/pion/stun/v4"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// maxSourceCount is the size of one generation of wildcardSocket. A peer sends a check at least every 6 s.
const maxSourceCount = 1 << 16

// wildcardSocket answers each peer from the address that the peer sends to. The kernel would choose the host's first
// address, whose packets the peer's firewall drops.
type wildcardSocket struct {
	net.PacketConn
	socket *net.UDPConn
	// control belongs to the one goroutine that reads.
	control []byte

	mutex sync.RWMutex
	// sources holds each peer's control message. When it is full it replaces previousSources.
	sources, previousSources map[netip.AddrPort][]byte
}

// wrapSocket returns socket itself if it is bound to one address.
func wrapSocket(socket *net.UDPConn, address netip.Addr) (net.PacketConn, error) {
	if !address.IsUnspecified() {
		return socket, nil
	}
	// An IPv6 socket also reports the destinations of IPv4 packets.
	err := ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true)
	if err != nil {
		err = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
	}
	return &wildcardSocket{
		PacketConn: socket, socket: socket, control: ipv6.NewControlMessage(ipv6.FlagDst), sources: map[netip.AddrPort][]byte{},
	}, err
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// encodeSource returns the control message that sends from the destination in received.
func encodeSource(received []byte) []byte {
	var version4 ipv4.ControlMessage
	var version6 ipv6.ControlMessage
	// A message of the other family, or a malformed one, leaves Dst nil, and the kernel then chooses.
	_, _ = version4.Parse(received), version6.Parse(received)
	switch {
	case version6.Dst == nil:
		return (&ipv4.ControlMessage{Src: version4.Dst}).Marshal()
	case version6.Dst.To4() != nil:
		return (&ipv4.ControlMessage{Src: version6.Dst}).Marshal()
	default:
		return (&ipv6.ControlMessage{Src: version6.Dst}).Marshal()
	}
}

func (s *wildcardSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, controlSize, _, remote, err := s.socket.ReadMsgUDPAddrPort(buffer, s.control)
	if err != nil {
		return 0, nil, err
	}
	if remote = unmapAddress(remote); stun.IsMessage(buffer[:size]) {
		source := encodeSource(s.control[:controlSize])
		s.mutex.Lock()
		if len(s.sources) >= maxSourceCount {
			s.sources, s.previousSources = map[netip.AddrPort][]byte{}, s.sources
		}
		s.sources[remote] = source
		s.mutex.Unlock()
	}
	return size, net.UDPAddrFromAddrPort(remote), nil
}

func (s *wildcardSocket) WriteTo(packet []byte, to net.Addr) (int, error) {
	address, _ := to.(*net.UDPAddr) // Any other type gives an invalid address, and so an error.
	remote := unmapAddress(address.AddrPort())
	s.mutex.RLock()
	source, isKnown := s.sources[remote]
	if !isKnown {
		source = s.previousSources[remote]
	}
	s.mutex.RUnlock()
	size, _, err := s.socket.WriteMsgUDPAddrPort(packet, source, remote)
	return size, err
}
