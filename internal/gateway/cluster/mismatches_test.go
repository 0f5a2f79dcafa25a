package cluster

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
)

func TestProblemsNameOnlyTheNodeWithAnotherClusterFile(t *testing.T) {
	for staleIndex := range 3 {
		var cluster api.ClusterStatus
		for index := range 3 {
			report := &status.Report{IsReady: true, Settings: map[string]string{"retention_days": "30"}}
			cluster.Nodes = append(cluster.Nodes, api.NodeStatus{Name: fmt.Sprint("node-", index), Report: report})
		}
		cluster.Nodes[staleIndex].Report.Settings["retention_days"] = "7"
		expected := fmt.Sprintf("node-%d has retention_days 7, but 2 other nodes have 30", staleIndex)
		if problems := findProblems(&cluster); !slices.Equal(problems, []string{expected}) {
			t.Errorf("problems = %q, expected only %q", problems, expected)
		}
	}
}
