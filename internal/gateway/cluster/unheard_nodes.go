package cluster

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/membership"
)

// toleratedSyncCount intervals, beyond a node's round through all gateways, cover a reconnection.
const toleratedSyncCount = 2

// findUnheardNodes describes the enrolled nodes that answer through another gateway, and whose own requests do not reach this one.
func (s *Service) findUnheardNodes(cluster *config.Cluster, nodes []api.NodeStatus) (problems []string) {
	maxSilence := time.Duration(len(cluster.GetNodes(config.RoleGateway))+toleratedSyncCount) * membership.SyncInterval
	for _, node := range nodes {
		if node.Report == nil || node.ID < membership.FirstEnrolledID || s.config.GetLastContact == nil {
			continue
		}
		silence := min(time.Since(s.config.GetLastContact(node.ID)), time.Since(s.startedAt))
		if min(silence, time.Duration(node.Report.UptimeSeconds)*time.Second) > maxSilence {
			problems = append(problems, fmt.Sprintf("%s does not reach the control address of %s", node.Name, s.fleet.Self.Name))
		}
	}
	return problems
}
