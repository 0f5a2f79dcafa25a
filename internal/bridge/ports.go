package bridge

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"golang.org/x/net/netutil"
)

// These are the priorities of the first address's candidates. Those of the second are lower by secondAddressPenalty.
const udpPriority, tcpPriority, secondAddressPenalty = 2130706431, 1518280447, 256

// tcpMuxes holds the ICE-TCP side of each of the server's ports.
type tcpMuxes []*ice.TCPMuxDefault

// RemoveConnByUfrag is part of ice.TCPMux.
func (m tcpMuxes) RemoveConnByUfrag(ufrag string) {
	for _, mux := range m {
		mux.RemoveConnByUfrag(ufrag)
	}
}

// Close is part of ice.TCPMux.
func (m tcpMuxes) Close() (err error) {
	for _, mux := range m {
		err = errors.Join(err, mux.Close())
	}
	return err
}

// bindPorts sets udpMux and tcpMux. It leaves no port open if it fails.
func (s *Server) bindPorts(loggers logging.LoggerFactory) error {
	var udpMuxes []ice.UDPMux
	for _, address := range []netip.AddrPort{s.config.ListenAddress, s.config.SecondAddress} {
		if !address.IsValid() {
			continue
		}
		socket, listener, err := bindPort(address)
		if err != nil {
			return errors.Join(fmt.Errorf("bind WebRTC address: %w", err), ice.NewMultiUDPMuxDefault(udpMuxes...).Close(), s.tcpMux.Close())
		}
		udpMuxes = append(udpMuxes, newAddressMux(loggers.NewLogger("udp"), socket))
		s.tcpMux = append(s.tcpMux, ice.NewTCPMuxDefault(ice.TCPMuxParams{
			Listener: tcpListener{netutil.LimitListener(listener, maxTCPConnectionCount)}, Logger: loggers.NewLogger("tcp"),
			ReadBufferSize: tcpReadPacketCount, WriteBufferSize: tcpWriteBufferSize,
		}))
	}
	s.udpMux = ice.NewMultiUDPMuxDefault(udpMuxes...)
	return nil
}

// bindPort binds address for UDP and TCP.
func bindPort(address netip.AddrPort) (net.PacketConn, net.Listener, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, nil, err
	}
	wrapped, err := wrapSocket(socket, address.Addr())
	if err = errors.Join(err, socket.SetReadBuffer(socketBufferSize), socket.SetWriteBuffer(socketBufferSize)); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("set the socket's options: %w", err), socket.Close())
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, nil, errors.Join(err, socket.Close())
	}
	return wrapped, listener, nil
}

// replaceCandidates lists only the valid ones of addresses in answer, because pion knows only the addresses that it has bound.
func replaceCandidates(answer string, addresses ...netip.AddrPort) string {
	var candidates, result strings.Builder
	for index, address := range addresses {
		if penalty := index * secondAddressPenalty; address.IsValid() {
			target := fmt.Sprint(address.Addr(), " ", address.Port())
			fmt.Fprintf(&candidates, "a=candidate:%d 1 udp %d %s typ host\r\n", 2*index+1, udpPriority-penalty, target)
			fmt.Fprintf(&candidates, "a=candidate:%d 1 tcp %d %s typ host tcptype passive\r\n", 2*index+2, tcpPriority-penalty, target)
		}
	}
	for line := range strings.Lines(answer) {
		if strings.HasPrefix(line, "a=candidate:") {
			line = candidates.String()
			candidates.Reset()
		}
		result.WriteString(line)
	}
	return result.String()
}
