package node

import (
	"cmp"
	"context"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/bridge"
	"zuhra.academy/classroom/internal/gateway"
	"zuhra.academy/classroom/internal/link"
)

// startBridge adds WHIP and WHEP to a gateway that has a WebRTC address. Without one it returns a server that has no sessions.
func (p *process) startBridge(ctx context.Context, server *gateway.Gateway, directory *directoryDriver) (*bridge.Server, error) {
	if !p.self.WebRTCAddress.IsValid() {
		return &bridge.Server{}, nil
	}
	visits := &gatewayVisits{ctx: ctx, driver: directory, open: map[link.ConnID]*link.Identity{}}
	p.endVisits = visits.endVisits
	endpoints, err := bridge.Listen(bridge.Config{
		Address: p.self.WebRTCAddress, ListenAddress: cmp.Or(p.self.WebRTCListenAddress, p.self.WebRTCAddress),
		SecondAddress: p.self.SecondWebRTCAddress, Gateway: server.Joins, Logger: p.logger, Visits: visits,
		ListTURNLinks: server.Joins.ListTURNLinks,
		Mesh:          p.mesh.GetPort(presencePort),
		GetCPUTime:    func() time.Duration { return takeUsageSample(ctx, role{}).cpuTime },
	})
	if err != nil {
		return nil, err
	}
	server.MountHandler(api.WHIPPath, endpoints)
	server.MountHandler(api.WHEPPath, endpoints)
	p.startTask(ctx, func(ctx context.Context) error {
		<-ctx.Done()
		return endpoints.Close()
	})
	return endpoints, nil
}
