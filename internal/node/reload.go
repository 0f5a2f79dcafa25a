package node

import (
	"context"

	"zuhra.academy/classroom/internal/config"
)

// applyReloads adopts the control addresses of the floor nodes in each reloaded cluster file.
func (p *process) applyReloads(ctx context.Context, reloads <-chan *config.Cluster) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case cluster := <-reloads:
			for _, peer := range cluster.GetNodes(config.RoleFloor) {
				p.mesh.SetPeerAddress(peer.ID, peer.ControlAddress)
			}
			p.logger.Info("reloaded the addresses of the floor nodes")
		}
	}
}
