package load

import (
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/link"
)

func TestIncidentGetsTheNearestCauseOnItsPath(t *testing.T) {
	stallAt := func(seconds ...int) (stalls []Stall) {
		for _, second := range seconds {
			start := time.Duration(second) * time.Second
			stalls = append(stalls, Stall{Start: start, End: start + 200*time.Millisecond})
		}
		return stalls
	}
	p := ProcessReport{
		Nodes: map[link.NodeID]TracedNode{7: {"relay-1", 1}}, Faults: []fault.Record{{Seconds: 40}},
		Machines: []MachineReport{
			{Index: 0, Stalls: stallAt(10, 20, 30), UpstreamClasses: []string{"physics"}},
			{Index: 1, Stalls: stallAt(10, 20)},
			{Index: 2, Stalls: stallAt(10)},
			{Index: 3, Stalls: stallAt(50), UpstreamClasses: []string{"algebra"}},
		},
	}
	causes := map[int]string{10: "students' machine", 20: "their node's", 30: "a core's", 41: "a fault", 50: "nothing"}
	for second, expected := range causes {
		incident := actor.Incident{IncidentKey: actor.IncidentKey{Node: 7, Class: "physics", Machine: 2, Second: second}}
		if cause := p.findCause(&incident); !strings.Contains(cause, expected) {
			t.Errorf("the incident in second %d coincides with %q, expected %q", second, cause, expected)
		}
	}
}
