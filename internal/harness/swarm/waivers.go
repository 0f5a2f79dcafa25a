package swarm

import (
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

// UncheckedDescription names what a passed swarm does not show. journal/k60-exemptions.md has the reasons.
const UncheckedDescription = "the times of T11 to T15; requests that a full outbox rejects; a floor node's death while half of them " +
	"are dead or restarted; recorded audio if a core's process ends beside another fault (K103); and what `sim` lists as unchecked " +
	"for a seed's scenario"

// isWaived reports whether row can fail because a core has lost its backlog while no recorder could read it. The gap must still be marked.
func isWaived(row *check.Check, plan *scenario.Plan, faults []fault.Record) bool {
	endingActions := []scenario.Action{scenario.ActionKill, scenario.ActionRestart, scenario.ActionDrain}
	isCore := func(id link.NodeID) bool { return !plan.HasNode(id) || plan.Nodes[id-1].Role == scenario.RoleCore }
	return row.Metric == "recording_missing_audio" && len(faults) > 1 && slices.ContainsFunc(faults, func(record fault.Record) bool {
		action, _, _ := strings.Cut(record.Name, " ")
		return slices.Contains(endingActions, scenario.Action(action)) && record.Skipped == "" && slices.ContainsFunc(record.Nodes, isCore)
	})
}
