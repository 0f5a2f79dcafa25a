// Package dial turns the reply to a join into the configurations of a Go client's transport and state machine.
package dial

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/wire"
)

// NewParticipantConfig returns the configuration of the client's state machine, which then writes
// renewals to reply on its goroutine.
func NewParticipantConfig(reply *api.Reply, video participant.VideoPreference) participant.Config {
	config := participant.Config{Identity: reply.GetIdentity(), Video: video, RequestKey: reply.RequestKey}
	config.HandleRenewal = func(notice *wire.Notice) { api.ApplyRenewal(reply, notice) }
	config.IsScheduled, config.IsEncoder = !reply.Class.ScheduledStart.IsZero(), api.IsEncoder(reply)
	if layer := reply.Class.MaxVideoLayer; layer != nil {
		config.MaxLayerCount = *layer + 1
	}
	config.RelayDomains = make(map[link.NodeID]link.Domain, len(reply.Relays))
	for _, relay := range reply.Relays {
		config.Relays = append(config.Relays, relay.Node)
		config.RelayDomains[relay.Node] = relay.Domain
	}
	return config
}

// hasRoute reports whether this host can send to address. Connecting a UDP socket sends nothing and does not block.
func hasRoute(address netip.AddrPort) bool {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	return err == nil && socket.Close() == nil
}

// NewTransportConfig returns the transport's configuration for a client that joined with the fingerprint
// of certificate.
func NewTransportConfig(reply *api.Reply, certificate tls.Certificate) transport.DialConfig {
	return transport.DialConfig{
		Certificate: certificate,
		Resolve: func(target link.Address, _ link.ClassRoute) (transport.DialTarget, error) {
			endpoint, fallbackAddress, isListed := api.FindDialEndpoint(reply, target.Node)
			if !isListed {
				return transport.DialTarget{}, fmt.Errorf("the join reply does not list node %d", target.Node)
			}
			if endpoint.SecondAddress.IsValid() && !hasRoute(endpoint.Address) {
				endpoint.Address, fallbackAddress = endpoint.SecondAddress, netip.AddrPort{}
			}
			return transport.DialTarget{
				Address: endpoint.Address, FallbackAddress: fallbackAddress,
				Ticket: reply.Ticket, Password: reply.ICEPassword, Fingerprint: endpoint.Fingerprint,
			}, nil
		},
	}
}
