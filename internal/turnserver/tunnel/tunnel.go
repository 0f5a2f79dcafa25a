// Package tunnel reaches one node through a gateway's TURN server, as a browser behind a firewall does. It lets the self-test and
// the tests use that path with the ordinary transport.
package tunnel

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"
)

// maxPacketSize exceeds the largest packet of the transport.
const maxPacketSize = 2048

// Config describes a tunnel.
type Config struct {
	// URL is one of api.Reply.TURNURLs.
	URL              string
	Ticket, Password string
	// Peer is the address at which clients know the node.
	Peer netip.AddrPort
	// TLS, if set, replaces the default, which verifies the server's name against the system's authorities.
	TLS *tls.Config
}

// Open returns a UDP address on loopback that stands for tunnelConfig.Peer until ctx is canceled. It serves one socket.
func Open(ctx context.Context, tunnelConfig Config) (netip.AddrPort, error) {
	relayed, err := Allocate(ctx, tunnelConfig)
	if err != nil {
		return netip.AddrPort{}, err
	}
	local, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return netip.AddrPort{}, err
	}
	context.AfterFunc(ctx, func() { _ = local.Close() })
	var user atomic.Value
	go copyPackets(relayed, local, func(source net.Addr) net.Addr {
		user.Store(source)
		return net.UDPAddrFromAddrPort(tunnelConfig.Peer)
	})
	// The node sends only in answer to a packet, so user has a value by then.
	go copyPackets(local, relayed, func(net.Addr) net.Addr { return user.Load().(net.Addr) })
	return local.LocalAddr().(*net.UDPAddr).AddrPort(), nil
}

// Allocate returns an allocation with a permission for tunnelConfig.Peer. It ends when ctx is canceled.
func Allocate(ctx context.Context, tunnelConfig Config) (net.PacketConn, error) {
	conn, err := dialServer(ctx, tunnelConfig)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	family := turn.RequestedAddressFamilyIPv4
	if tunnelConfig.Peer.Addr().Is6() {
		family = turn.RequestedAddressFamilyIPv6
	}
	client, err := turn.NewClient(&turn.ClientConfig{
		TURNServerAddr: conn.RemoteAddr().String(), Conn: turn.NewSTUNConn(conn), RequestedAddressFamily: family,
		Username: tunnelConfig.Ticket, Password: tunnelConfig.Password,
		LoggerFactory: &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled, Writer: io.Discard},
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, client.Close)
	if err := client.Listen(); err != nil {
		return nil, err
	}
	relayed, err := client.Allocate()
	if err != nil {
		return nil, fmt.Errorf("request an allocation: %w", errors.Join(err, ctx.Err()))
	}
	context.AfterFunc(ctx, func() { _ = relayed.Close() })
	if err := client.CreatePermission(net.UDPAddrFromAddrPort(tunnelConfig.Peer)); err != nil {
		return nil, fmt.Errorf("request a permission for %s: %w", tunnelConfig.Peer, err)
	}
	return relayed, nil
}

func dialServer(ctx context.Context, tunnelConfig Config) (net.Conn, error) {
	uri, err := stun.ParseURI(tunnelConfig.URL)
	if err != nil {
		return nil, fmt.Errorf("parse the TURN URL %q: %w", tunnelConfig.URL, err)
	}
	address := net.JoinHostPort(uri.Host, fmt.Sprint(uri.Port))
	if uri.IsSecure() {
		return (&tls.Dialer{Config: tunnelConfig.TLS}).DialContext(ctx, "tcp", address)
	}
	return (&net.Dialer{}).DialContext(ctx, "tcp", address)
}

// copyPackets sends each packet of source to the result of getDestination, until source closes.
func copyPackets(destination, source net.PacketConn, getDestination func(source net.Addr) net.Addr) {
	buffer := make([]byte, maxPacketSize)
	for {
		size, from, err := source.ReadFrom(buffer)
		if err != nil {
			return
		}
		// A packet that cannot be sent is lost, as on any path.
		_, _ = destination.WriteTo(buffer[:size], getDestination(from))
	}
}
