package swarm

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/scenario"
)

const (
	// settleDuration is the end of every case, in which nothing fails or changes. It outlasts a dial's timeout.
	settleDuration = 14 * time.Second
	// maxKilledRelayCount leaves a live relay in every viewer's list.
	maxKilledRelayCount = 4
)

// validateRecoverable returns an error unless the promises cover s, and every client must converge by its end.
// It keeps both the generator and the shrinker from failures that are no fault of the product.
func validateRecoverable(s *scenario.Scenario) error {
	nodes := scenario.Expand(s).Nodes
	if end := findLastChange(s, nodes); end+settleDuration > s.Duration {
		return fmt.Errorf("the last change at %v is less than %v before the end at %v", end, settleDuration, s.Duration)
	}
	return validateSurvivors(s.Faults, nodes)
}

func findTargetNodes(t *scenario.Target, nodes []scenario.Node) []scenario.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node scenario.Node) bool { return !t.MatchesNode(node) })
}

// findLastChange returns the time from which no node, link or session changes.
func findLastChange(s *scenario.Scenario, nodes []scenario.Node) (end time.Duration) {
	for index := range s.Faults {
		f := &s.Faults[index]
		faultEnd := f.GetEnd(len(findTargetNodes(&f.Target, nodes)))
		if f.Action == scenario.ActionDrain {
			faultEnd += fault.DrainTimeout * time.Duration(max(f.Repeat, 1))
		}
		if f.After != nil && (f.After.Within == 0 || f.Action == scenario.ActionAdd) { // The node might never start.
			return s.Duration
		} else if f.After != nil {
			faultEnd += f.After.Within + f.After.Delay
		}
		end = max(end, faultEnd)
	}
	for index := range s.Classes {
		c := &s.Classes[index]
		for _, change := range c.LinkChanges {
			if change.Duration == 0 {
				return s.Duration
			}
			end = max(end, change.At+change.Over+change.Duration)
		}
		for _, interruption := range c.Interruptions {
			end = max(end, interruption.At+interruption.Over+interruption.Duration.Max)
		}
		for _, wave := range c.Joins {
			end = max(end, wave.At+wave.Over)
		}
		for _, burst := range c.StrokeBursts {
			end = max(end, burst.At)
		}
	}
	return end
}

func losesData(f *scenario.Fault) bool { return f.Disk != "" && f.Disk != scenario.DiskPowerLoss }

// validateSurvivors requires that kills leave a node of each role, and that a majority of floor nodes keeps its data.
func validateSurvivors(faults []scenario.Fault, nodes []scenario.Node) error {
	totalCounts, lostCounts := map[scenario.NodeRole]int{}, map[scenario.NodeRole]int{}
	var killsFloor, restartsFloor bool
	for _, node := range nodes {
		isLost := false
		for index := range faults {
			f := &faults[index]
			if !f.Target.MatchesNode(node) && !f.Target.WholeMachine {
				continue
			}
			isKilled, isFloor := f.Action == scenario.ActionKill, node.Role == scenario.RoleFloor
			isLost = isLost || isKilled || losesData(f)
			killsFloor = killsFloor || isFloor && isKilled
			restartsFloor = restartsFloor || isFloor && slices.Contains(restartingActions, f.Action)
		}
		if totalCounts[node.Role]++; isLost {
			lostCounts[node.Role]++
		}
	}
	for role, lostCount := range lostCounts {
		if lostCount >= totalCounts[role] || role == scenario.RoleFloor && 2*lostCount >= totalCounts[role] ||
			lostCount > maxKilledRelayCount {
			return fmt.Errorf("%d of %d nodes of the role %q are lost", lostCount, totalCounts[role], role)
		}
	}
	if killsFloor && restartsFloor {
		return errors.New("after a majority has restarted, a Raft group waits for its killed member")
	}
	return nil
}

var restartingActions = []scenario.Action{scenario.ActionRestart, scenario.ActionDrain, scenario.ActionFullDisk}
