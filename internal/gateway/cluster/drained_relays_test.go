package cluster

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
)

func TestDrainingTheLastRelayIsAProblem(t *testing.T) {
	cluster := api.ClusterStatus{Nodes: []api.NodeStatus{
		{Role: "core", Report: &status.Report{IsReady: true}},
		{Role: "relay", IsDrained: true},
		{Role: "relay", Report: &status.Report{IsReady: true}},
	}}
	if problems := findProblems(&cluster); len(problems) > 0 {
		t.Errorf("with one running relay, problems = %q", problems)
	}
	cluster.Nodes[2] = cluster.Nodes[1]
	if problems := findProblems(&cluster); !slices.Equal(problems, []string{"every relay is drained, so no student can attend"}) {
		t.Errorf("without a running relay, problems = %q", problems)
	}
}
