package gateway

import (
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
)

func TestProblemsNameUnreadyAndOrphanedNodes(t *testing.T) {
	cluster := api.ClusterStatus{
		Classes: []api.ClassStatus{{Class: api.Class{ID: 1, Name: "physics"}}},
		Nodes: []api.NodeStatus{
			{Name: "gateway-1", Report: &status.Report{}},
			{Name: "floor-1", Report: &status.Report{Replicas: []status.Replica{{State: "no leader"}}}},
			{Name: "relay-1", Report: &status.Report{IsReady: true, Branches: []status.Branch{{Class: 1, HeartbeatAgeMs: -1}}}},
			// Class 2 has ended.
			{Name: "relay-2", Report: &status.Report{IsReady: true, Branches: []status.Branch{{Class: 1}, {Class: 2, HeartbeatAgeMs: -1}}}},
		},
	}
	expected := []string{"gateway-1 is not ready", "floor-1 does not serve: no leader", `in class "physics", relay-1 has no path to a core`}
	if problems := findProblems(&cluster); !slices.Equal(problems, expected) {
		t.Errorf("problems = %q, expected %q", problems, expected)
	}
}

func TestProblemsNameDifferingArchives(t *testing.T) {
	report := &status.Report{Replicas: []status.Replica{{IsServing: true, DifferingClasses: []class.ID{7}}}}
	problems := findProblems(&api.ClusterStatus{Nodes: []api.NodeStatus{{Name: "floor-1", Report: report}}})
	if len(problems) != 1 || !strings.Contains(problems[0], "class IDs [7] on floor-1 differ") {
		t.Errorf("problems = %q, expected one about class 7", problems)
	}
}
