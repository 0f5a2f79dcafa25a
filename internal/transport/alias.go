package transport

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

// OpenAlias makes the running server also listen on address. pollers has each worker's, in the order in which
// ServerConfig.NewPoller created them. After an error, no worker listens on address.
func (s *Server) OpenAlias(ctx context.Context, pollers []*udp.AliasPoller, address netip.AddrPort) error {
	config := udp.SocketConfig{Local: address, Sharing: udp.PortShare, BufferSize: listenBufferSize, Tag: s.config.Tag}
	for index, poller := range pollers {
		var openErr error
		if err := s.GetEndpoint(index).Call(ctx, func(timeline.Instant) { openErr = poller.OpenAlias(config) }); err != nil {
			return errors.Join(err, s.closeAlias(ctx, pollers[:index], address))
		}
		if openErr != nil && !errors.Is(openErr, udp.ErrPortSharingUnsupported) {
			return errors.Join(fmt.Errorf("transport: listen on %v: %w", address, openErr), s.closeAlias(ctx, pollers[:index], address))
		}
		config.Sharing = udp.PortJoin
	}
	return nil
}

func (s *Server) closeAlias(ctx context.Context, pollers []*udp.AliasPoller, address netip.AddrPort) (err error) {
	for index, poller := range pollers {
		err = errors.Join(err, s.GetEndpoint(index).Call(ctx, func(timeline.Instant) { poller.CloseAlias(address) }))
	}
	return err
}
