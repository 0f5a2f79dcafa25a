package swarm

import (
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

// UncheckedDescription names what a passed swarm does not show. journal/bugs/k60-exemptions.md has the reasons.
const UncheckedDescription = "the times of T11 to T15; requests that a full outbox rejects; a floor node's death while half of them " +
	"are dead or restarted; the rows listed as waived; and what `sim` lists as unchecked for a seed's scenario"

// findWaiver returns the reason for which row may fail, or "". The recording's gap must be marked in any case.
func findWaiver(row *check.Check, plan *scenario.Plan, faults []fault.Record) string {
	if row.Metric != "recording_missing_audio" && row.Metric != "recording_missing_events" {
		return ""
	}
	killed := listAffectedNodes(faults, scenario.ActionKill)
	hasRecorder := false
	for index, node := range plan.Nodes {
		hasRecorder = hasRecorder || node.Role == scenario.RoleRecorder && !slices.Contains(killed, link.NodeID(index+1))
	}
	if !hasRecorder {
		return "every recorder is killed"
	}
	// A killed core never returns with its backlog, and another fault can have kept every recorder from reading it.
	isCore := func(id link.NodeID) bool { return !plan.HasNode(id) || plan.Nodes[id-1].Role == scenario.RoleCore }
	if row.Metric == "recording_missing_audio" && len(faults) > 1 && slices.ContainsFunc(killed, isCore) {
		return "a core is killed for good beside another fault (K103)"
	}
	return ""
}

// listAffectedNodes returns the targets of the faults that have one of actions and were not skipped.
func listAffectedNodes(faults []fault.Record, actions ...scenario.Action) (ids []link.NodeID) {
	for _, record := range faults {
		if action, _, _ := strings.Cut(record.Name, " "); record.Skipped == "" && slices.Contains(actions, scenario.Action(action)) {
			ids = append(ids, record.Nodes...)
		}
	}
	return ids
}
