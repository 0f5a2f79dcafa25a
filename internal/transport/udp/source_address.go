package udp

import (
	"net"
	"net/netip"
)

// FindSourceAddress returns the address from which a new socket would send to remote, or the zero value without a route.
// It sends nothing.
func FindSourceAddress(remote netip.AddrPort) netip.Addr {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(remote))
	if err != nil {
		return netip.Addr{}
	}
	defer func() { _ = conn.Close() }()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
}
