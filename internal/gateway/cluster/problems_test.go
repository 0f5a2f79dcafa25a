package cluster

import (
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/link"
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

func TestProblemsNameAReplicaThatOnlyItsLeaderKnowsToLag(t *testing.T) {
	cluster := api.ClusterStatus{Nodes: []api.NodeStatus{
		{ID: 1, Name: "floor-1", Report: &status.Report{Replicas: []status.Replica{{IsServing: true, LaggingFollowers: []link.NodeID{2}}}}},
		{ID: 2, Name: "floor-2", Report: &status.Report{Replicas: []status.Replica{{IsServing: true, Leader: 1}}}},
	}}
	fleet.MarkLaggingReplicas(cluster.Nodes)
	if problems := findProblems(&cluster); !slices.Equal(problems, []string{"floor-2 does not serve: catching up"}) {
		t.Errorf("problems = %q, expected one about floor-2", problems)
	}
}

func TestDiagnosisNamesTheFirstFaultOnThePath(t *testing.T) {
	// A speaker's second core, a tablet's relay and a moderator's have such a connection.
	backup := status.Connection{Node: "core-2", State: status.StateActive}
	for expected, change := range map[string]func(report *status.Report, hasTeacher *bool){
		"on time from relay-1":   func(*status.Report, *bool) {},
		"is banned":              func(r *status.Report, _ *bool) { r.Exclusion = "banned" },
		"No node has":            func(r *status.Report, _ *bool) { r.Connections = nil },
		"asks no node for media": func(r *status.Report, _ *bool) { r.Connections[0].State = status.StateStandby },
		"waits for room": func(r *status.Report, _ *bool) {
			r.Connections[0].State, r.Connections[0].IsWaiting = status.StateStandby, true
		},
		"no path":          func(r *status.Report, hasTeacher *bool) { r.Branches[0].HeartbeatAgeMs, *hasTeacher = -1, false },
		"is not connected": func(_ *status.Report, hasTeacher *bool) { *hasTeacher = false },
		"sends no audio":   func(r *status.Report, _ *bool) { r.Branches[0].TeacherAudioAgeMs = 9000 },
		"sent nothing":     func(r *status.Report, _ *bool) { r.Connections[0].SilenceMs = 4000 },
		"audio on time":    func(r *status.Report, _ *bool) { r.Connections = append(r.Connections, backup) },
		"link to relay-1": func(r *status.Report, _ *bool) {
			r.Connections = append(r.Connections, backup)
			r.Connections[0].IsOnTime = false
		},
		"This is the teacher": func(r *status.Report, _ *bool) {
			r.Connections = []status.Connection{backup, {State: status.StateActive, IsTeacher: true, SilenceMs: 20}}
		},
		"has not said": func(r *status.Report, _ *bool) { r.Connections[0] = backup },
		"has 45% loss": func(r *status.Report, _ *bool) { r.Connections[0].IsOnTime, r.Connections[0].LossPercent = false, 45 },
	} {
		report, hasTeacher := &status.Report{
			Branches: []status.Branch{{}},
			Connections: []status.Connection{
				{Node: "relay-1", State: status.StateActive, HasPlayoutReport: true, IsOnTime: true, SilenceMs: 20},
			},
		}, true
		change(report, &hasTeacher)
		if actual := diagnosePerson(&api.PersonStatus{Connections: report.Connections}, []api.NodeStatus{{}, {Report: report}},
			hasTeacher); !strings.Contains(actual, expected) {
			t.Errorf("diagnosis = %q, expected %q", actual, expected)
		}
	}
}

func TestLeaderWithoutAMajorityIsNoQuorum(t *testing.T) {
	newNode := func(name string, leader link.NodeID, version string) api.NodeStatus {
		return api.NodeStatus{
			Name: name, Report: &status.Report{Version: version, Replicas: []status.Replica{{Leader: leader, IsServing: true}}},
		}
	}
	nodes := []api.NodeStatus{newNode("floor-1", 1, "v1"), newNode("floor-2", 0, "v2"), {Name: "floor-3", Machine: "m3"}}
	cluster := api.ClusterStatus{Nodes: nodes, Groups: []api.GroupStatus{describeGroup("shard 0", 0, []link.NodeID{1, 2, 3}, nodes)}}
	expected := []string{
		"shard 0 has no quorum: 2 of 3 replicas are serving", "floor-2 has version v2, but floor-1 has v1",
		"floor-3 on machine m3 does not answer",
	}
	if problems := findProblems(&cluster); !slices.Equal(problems, expected) {
		t.Errorf("problems = %q, expected %q", problems, expected)
	}
	nodes[1] = newNode("floor-2", 1, "v1")
	if describeGroup("shard 0", 0, []link.NodeID{1, 2, 3}, nodes).Leader != 1 {
		t.Error("two of three replicas name the leader, but the group has none")
	}
}
