package node

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/transport/icetcp"
)

// bindAddress makes the server listen on address too, over UDP and TCP. Its earlier addresses stay bound until the node
// restarts, for open connections and for peers that have yet to learn the new one.
func (m *mediaServer[Stats]) bindAddress(ctx context.Context, p *process, address netip.AddrPort) error {
	if slices.Contains(m.addresses, address) {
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
