package load

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

func TestOnTimeMergeOmitsOnlyLateMachinesWithViewers(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 20s\nclasses: [{viewers: 6}]"))
	if err != nil {
		t.Fatal(err)
	}
	makeSummary := func(role string, lateTimerCount uint64, joinedCount int) *Summary {
		return &Summary{Result: &actor.Result{Summary: new(check.Summary)}, Processes: ProcessReport{
			Machines: []MachineReport{{Machine: Machine{Roles: []string{role}}}},
			Health:   Health{TimerCount: 1000, LateTimerCount: lateTimerCount}, Joins: JoinStats{JoinedCount: joinedCount},
		}}
	}
	summaries := []*Summary{makeSummary(roleTeachers, 2, 1), makeSummary(roleViewers, 1, 2), makeSummary(roleViewers, 2, 4)}
	report := evaluateOnTimeSummaries(scenario.Expand(s), summaries)
	if count := report.Processes.Joins.JoinedCount; count != 3 {
		t.Errorf("the report covers %d joins, expected 3", count)
	}
	if evaluateOnTimeSummaries(scenario.Expand(s), summaries[2:]) != nil {
		t.Error("a merge of only late machines succeeded")
	}
}
