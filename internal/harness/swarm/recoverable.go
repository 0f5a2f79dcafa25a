package swarm

import (
	"cmp"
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
	// A link carries 1/capacityMargin of what passes its cap and its loss, as in T2. The board has what the voices and the new
	// strokes leave of that, and at least minBoardShare.
	capacityMargin, minBoardShare = 1.5, 0.2
	// strokeSize and pointSize, in bytes, approximate the encoding of a stroke's event.
	strokeSize, pointSize = 20, 5
	// maxKilledRelayCount leaves a live relay in every viewer's list.
	maxKilledRelayCount = 4
)

// validateRecoverable returns an error unless the promises cover s, and every client must converge by its end.
// It keeps both the generator and the shrinker from failures that are no fault of the product.
func validateRecoverable(s *scenario.Scenario) error {
	plan := scenario.Expand(s)
	if end, minDuration := findLastChange(s, plan.Nodes), findMinDuration(plan); s.Duration < minDuration {
		return fmt.Errorf("the last change at %v needs a duration of %v, not %v", end, minDuration, s.Duration)
	}
	return validateSurvivors(s.Faults, plan.Nodes)
}

// findMinDuration adds to settleDuration the longest time that a client's downlink needs for its class's board.
func findMinDuration(plan *scenario.Plan) time.Duration {
	end, loadSeconds := findLastChange(plan.Scenario, plan.Nodes), 0.0
	for index := range plan.Clients {
		client := &plan.Clients[index]
		c, downlink := &plan.Classes[client.ClassIndex], client.NewLink().Down.GetParams(end+settleDuration)
		if downlink.BitsPerSecond == 0 {
			continue
		}
		strokes := &c.Media.Strokes
		strokeCount := strokes.Rate * end.Seconds()
		for _, burst := range c.StrokeBursts {
			strokeCount += float64(burst.Count)
		}
		meanSize := float64(strokeSize + pointSize*(strokes.MinPointCount+strokes.MaxPointCount)/2)
		carriedRate := float64(downlink.BitsPerSecond) / 8 * (1 - downlink.GetMeanLossRate()) / capacityMargin
		liveRate := float64(c.Talk.MaxVoices*c.Media.Audio.Bitrate)/8 + strokes.Rate*meanSize
		loadSeconds = max(loadSeconds, strokeCount*meanSize/max(carriedRate-liveRate, carriedRate*minBoardShare))
	}
	return end + settleDuration + time.Duration(loadSeconds)*time.Second
}

func findTargetNodes(t *scenario.Target, nodes []scenario.Node) []scenario.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node scenario.Node) bool { return !t.MatchesNode(node) })
}

// findLastChange returns the time from which no node, link or session changes.
func findLastChange(s *scenario.Scenario, nodes []scenario.Node) (end time.Duration) {
	if s.LinkVariation.Interval.Max > 0 {
		end = cmp.Or(s.LinkVariation.End, s.Duration)
	}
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
	var killsFloor bool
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
		}
		totalCounts[node.Role]++
		if isLost && node.Role != scenario.RoleRecorder {
			lostCounts[node.Role]++
		}
	}
	for role, lostCount := range lostCounts {
		if lostCount >= totalCounts[role] || role == scenario.RoleFloor && 2*lostCount >= totalCounts[role] ||
			lostCount > maxKilledRelayCount {
			return fmt.Errorf("%d of %d nodes of the role %q are lost", lostCount, totalCounts[role], role)
		}
	}
	if killsFloor && stopsFloorMajority(faults, nodes) {
		return errors.New("after a majority has restarted, a Raft group waits for its killed member")
	}
	return nil
}

// stopsFloorMajority reports whether faults kill or restart at least half of the floor nodes.
func stopsFloorMajority(faults []scenario.Fault, nodes []scenario.Node) bool {
	floors, stoppedCount := findTargetNodes(&scenario.Target{Role: scenario.RoleFloor}, nodes), 0
	for _, node := range floors {
		if slices.ContainsFunc(faults, func(f scenario.Fault) bool {
			isHit := f.Target.MatchesNode(node) || f.Target.WholeMachine
			return isHit && (f.Action == scenario.ActionKill || slices.Contains(restartingActions, f.Action))
		}) {
			stoppedCount++
		}
	}
	return 2*stoppedCount >= len(floors)
}

var restartingActions = []scenario.Action{scenario.ActionRestart, scenario.ActionDrain, scenario.ActionFullDisk}
