package gateway

import (
	"context"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

func TestStatusTakesTheLeadersWordOnALaggingReplica(t *testing.T) {
	gatewayConfig := newFixture(t).config
	floors := gatewayConfig.Cluster.GetNodes(config.RoleFloor)
	gatewayConfig.QueryNode = func(_ context.Context, id link.NodeID, _ status.Query) (*status.Report, error) {
		replica := status.Replica{IsServing: true, Leader: floors[0].ID}
		if id == replica.Leader {
			replica.LaggingFollowers = []link.NodeID{floors[1].ID}
		}
		return &status.Report{IsReady: true, Replicas: []status.Replica{replica}}, nil
	}
	reply, _ := requireValue(New(gatewayConfig).Cluster.GetStatus(t.Context())).(api.ClusterStatus)
	if expected := floors[1].Name + " does not serve: catching up"; !slices.Contains(reply.Problems, expected) {
		t.Errorf("problems = %q, expected %q", reply.Problems, expected)
	}
}
