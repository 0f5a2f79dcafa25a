package node

import (
	"net/netip"
	"runtime"
	"slices"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/turnserver"
)

// newTURNServer returns a gateway's TURN server, which closes every connection while the cluster file has TURN turned off.
func (p *process) newTURNServer() *turnserver.Server {
	return turnserver.New(turnserver.Config{
		Tickets: p.secrets.Tickets, GetTime: p.clock.GetTime, MaxAllocationCount: turnserver.AllocationsPerCPU * runtime.GOMAXPROCS(0),
	}, p.getCluster())
}

// isGatewayAddress implements transport.ServerConfig.IsGateway.
func (p *process) isGatewayAddress(address netip.Addr) bool {
	return slices.ContainsFunc(p.settings.Load().gateways, func(gateway *config.Node) bool {
		return address == gateway.ControlAddress.Addr() || address == gateway.HTTPAddress.Addr()
	})
}
