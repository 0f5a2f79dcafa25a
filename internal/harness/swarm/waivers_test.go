package swarm

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

func TestRecordedEventsAreWaivedOnlyIfEveryRecorderIsKilled(t *testing.T) {
	plan := &scenario.Plan{Nodes: []scenario.Node{{Role: scenario.RoleCore}, {Role: scenario.RoleRecorder}, {Role: scenario.RoleRecorder}}}
	for _, test := range []struct {
		metric        string
		record        fault.Record
		expectsWaiver bool
	}{
		{"recording_missing_events", fault.Record{Name: "kill west", Nodes: []link.NodeID{2, 3}}, true},
		{"recording_missing_events", fault.Record{Name: "kill west", Nodes: []link.NodeID{1, 2}}, false},
		{"recording_missing_events", fault.Record{Name: "restart west", Nodes: []link.NodeID{2, 3}}, false},
		{"recording_missing_events", fault.Record{Name: "kill west", Nodes: []link.NodeID{2, 3}, Skipped: "no target"}, false},
		{"recording_missing_audio", fault.Record{Name: "kill core", Nodes: []link.NodeID{1}}, true},
		{"recording_missing_audio", fault.Record{Name: "restart west", Nodes: []link.NodeID{1, 2, 3}}, false},
		{"recording_missing_audio", fault.Record{Name: "drain core", Nodes: []link.NodeID{1}}, false},
		{"recording_unmarked_gaps", fault.Record{Name: "kill west", Nodes: []link.NodeID{2, 3}}, false},
	} {
		reason := findWaiver(&check.Check{Metric: test.metric}, plan, []fault.Record{test.record, {Name: "pause core"}})
		if (reason != "") != test.expectsWaiver {
			t.Errorf("%s after %+v has the waiver %q, expected one: %v", test.metric, test.record, reason, test.expectsWaiver)
		}
	}
}
