package actor

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
)

func TestIncidentsBelongToTheNodeThatServedTheStudentAtTheirStart(t *testing.T) {
	const second = time.Second
	sources := []SourceChange{{2 * second, 7}, {10 * second, 0}, {12 * second, 8}}
	traces := newTraces([]ViewerTrace{
		{User: "frozen", Sources: sources, Interruptions: []check.Interruption{
			{IsVideo: true, Start: second, Missed: second}, {IsVideo: true, Start: 13 * second, Missed: 3 * second},
		}},
		{User: "silent", Sources: sources, Interruptions: []check.Interruption{{Start: 11 * second, Missed: second}}},
	})
	other := newTraces([]ViewerTrace{
		{User: "other", Sources: sources, Interruptions: []check.Interruption{{Start: 11500 * time.Millisecond, Missed: second / 10}}},
	})
	traces.Add(&other)
	expected := []Incident{
		{IncidentKey{Node: 7, Second: 1, IsVideo: true}, 1, second},
		{IncidentKey{Node: 8, Second: 13, IsVideo: true}, 1, 3 * second},
		{IncidentKey{Node: 7, Second: 11}, 2, 1100 * time.Millisecond},
	}
	if !slices.Equal(traces.Incidents, expected) {
		t.Errorf("the incidents are %v, expected %v", traces.Incidents, expected)
	}
	if worst := traces.WorstViewers; len(worst) != 3 || worst[0].User != "silent" || worst[1].User != "frozen" {
		t.Errorf("the worst viewers are %v, expected silent, frozen and other", worst)
	}
}
