package node

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/transport/icetcp"
)

// bindAddress makes the server listen on address too, over UDP and TCP. Its earlier addresses stay bound until the node
// restarts, for open connections and for peers that have yet to learn the new one. It ignores the zero address.
func (m *mediaServer[Stats]) bindAddress(ctx context.Context, p *process, address netip.AddrPort) error {
	coversAddress := func(bound netip.AddrPort) bool {
		return bound == address || bound == netip.AddrPortFrom(netip.IPv6Unspecified(), address.Port())
	}
	if !address.IsValid() || slices.ContainsFunc(m.addresses, coversAddress) {
		return nil
	}
	socket, err := icetcp.BindAddress(ctx, address)
	if err != nil {
		return err
	}
	if err := m.server.OpenAlias(ctx, m.pollers, address); err != nil {
		return errors.Join(err, socket.Close())
	}
	m.addresses = append(m.addresses, address)
	p.startTask(ctx, func(ctx context.Context) error { return m.tcp.AcceptConnections(ctx, socket) })
	return nil
}
