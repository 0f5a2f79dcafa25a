package gateway

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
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
