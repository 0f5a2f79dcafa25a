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

func TestProblemsNameAReplicaThatOnlyItsLeaderKnowsToLag(t *testing.T) {
	cluster := api.ClusterStatus{Nodes: []api.NodeStatus{
		{ID: 1, Name: "floor-1", Report: &status.Report{Replicas: []status.Replica{{IsServing: true, LaggingFollowers: []link.NodeID{2}}}}},
		{ID: 2, Name: "floor-2", Report: &status.Report{Replicas: []status.Replica{{IsServing: true, Leader: 1}}}},
	}}
	markLaggingReplicas(cluster.Nodes)
	if problems := findProblems(&cluster); !slices.Equal(problems, []string{"floor-2 does not serve: catching up"}) {
		t.Errorf("problems = %q, expected one about floor-2", problems)
	}
}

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
	reply, _ := requireValue(New(gatewayConfig).getStatus(t.Context())).(api.ClusterStatus)
	if expected := floors[1].Name + " does not serve: catching up"; !slices.Contains(reply.Problems, expected) {
		t.Errorf("problems = %q, expected %q", reply.Problems, expected)
	}
}
