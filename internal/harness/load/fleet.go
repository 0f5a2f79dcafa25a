package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// The limits of T23.
const (
	fleetTarget       = "T23"
	maxServingSeconds = 10
	maxBalanceSeconds = 90
	maxLoadDeviation  = 0.2
)

const fleetPollInterval = 500 * time.Millisecond

// FleetResult holds the seconds from a scenario.FleetStep to each of its effects, or math.MaxInt32 for one that has not occurred
// before the next step.
type FleetResult struct {
	// ResizedSeconds ends when the gateway assigns viewers to every added relay, and lists no stopped one.
	ResizedSeconds float64 `json:"resized_seconds"`
	// BalancedSeconds ends when every relay's viewers are also within maxLoadDeviation of its region's mean.
	BalancedSeconds float64 `json:"balanced_seconds"`
}

func getFleetChecks(steps []scenario.FleetStep, results []FleetResult) (checks []check.Check) {
	for index, result := range results {
		addCheck := func(name, unit string, value, limit float64) {
			checks = append(checks, newUpperBoundCheck(fleetTarget, fmt.Sprintf("%s_step_%d", name, index+1), unit, value, limit))
		}
		if index == 0 || steps[index].RelaysPerRegion > steps[index-1].RelaysPerRegion {
			addCheck("relays_serving", "s", result.ResizedSeconds, maxServingSeconds)
			addCheck("load_balanced", "s", result.BalancedSeconds, maxBalanceSeconds)
		} else {
			addCheck("relays_removed", "s", result.ResizedSeconds, maxBalanceSeconds)
		}
	}
	return checks
}

// resizeFleet carries out this machine's part of the scenario's fleet steps. The first machine measures them.
func (c *coordinator) resizeFleet(ctx context.Context, start time.Time) error {
	steps, regions := c.plan.Scenario.Fleet, c.plan.Scenario.Cluster.Regions
	if len(steps) == 0 {
		return nil
	}
	if c.owned == nil || len(c.layout.machines) > 1 && !c.layout.hasRegions() {
		return errors.New("the scenario has fleet steps, which need the run's own cluster, on one machine or on machines with regions")
	}
	tokenPath, _, err := c.owned.CreateJoinToken(ctx, config.RoleRelay, c.plan.Scenario.Duration+time.Hour)
	if err != nil {
		return err
	}
	// members has nil for those of other machines.
	var members []*localcluster.Member
	for index, step := range steps {
		end := c.plan.Scenario.Duration
		if index+1 < len(steps) {
			end = steps[index+1].At
		}
		if !sleepUntil(ctx, start.Add(step.At)) {
			return nil
		}
		count := step.RelaysPerRegion * len(regions)
		for len(members) < count {
			member, err := c.startOwnMember(regions[len(members)%len(regions)], len(members)/len(regions), tokenPath)
			if err != nil {
				return err
			}
			members = append(members, member)
		}
		stopped := slices.DeleteFunc(members[count:], func(member *localcluster.Member) bool { return member == nil })
		for _, member := range stopped {
			member.SendSignal(syscall.SIGTERM)
		}
		if c.MachineIndex == 0 {
			c.processes.Fleet = append(c.processes.Fleet, c.measureFleetStep(ctx, count, start.Add(step.At), start.Add(end)))
			c.printProgress("%d enrolled relays from %v: %+v", count, step.At, c.processes.Fleet[index])
		}
		for _, member := range stopped {
			if err := member.WaitForExit(ctx); err != nil {
				return err
			}
		}
		members = members[:count]
	}
	return nil
}

// startOwnMember starts the enrolled relay with the given rank in region, and returns nil if it belongs to another machine.
func (c *coordinator) startOwnMember(region string, rank int, tokenPath string) (member *localcluster.Member, err error) {
	machines := c.layout.listMachines(c.layout.getSlot(string(scenario.RoleRelay), region))
	if machines[rank%len(machines)] == c.MachineIndex {
		member, err = c.owned.NewMember(localcluster.NodeSpec{
			Role: config.RoleRelay, Region: region, Machine: c.layout.getFailureDomain(c.MachineIndex), CPUs: c.processes.ServerCPUs,
			WorkerCount: c.plan.Scenario.Cluster.WorkersPerRelay,
		}, tokenPath)
		err = errors.Join(err, member.StartProcess())
	}
	return member, err
}

func (c *coordinator) measureFleetStep(ctx context.Context, memberCount int, start, end time.Time) FleetResult {
	result := FleetResult{math.MaxInt32, math.MaxInt32}
	admin, relayCount := c.owned.GetAdminClient(), memberCount+len(c.cluster.GetNodes(config.RoleRelay))
	for time.Now().Before(end) && sleepUntil(ctx, time.Now().Add(fleetPollInterval)) {
		if health, err := admin.GetHealth(ctx); err != nil || health.RelayCount != relayCount || health.LiveRelayCount != relayCount {
			continue
		}
		result.ResizedSeconds = min(result.ResizedSeconds, time.Since(start).Seconds())
		if status, err := admin.GetStatus(ctx); err == nil && isLoadBalanced(status.Nodes) {
			result.BalancedSeconds = time.Since(start).Seconds()
			break
		}
	}
	return result
}

func isLoadBalanced(nodes []api.NodeStatus) bool {
	loads, totals := map[string][]float64{}, map[string]float64{}
	for _, node := range nodes {
		if node.Role != string(config.RoleRelay) {
			continue
		}
		if node.Report == nil {
			return false
		}
		viewerCount := 0.0
		for _, branch := range node.Report.Branches {
			viewerCount += float64(branch.ViewerCount)
		}
		loads[node.Region], totals[node.Region] = append(loads[node.Region], viewerCount), totals[node.Region]+viewerCount
	}
	for region, counts := range loads {
		mean := totals[region] / float64(len(counts))
		if mean == 0 || slices.Max(counts) > mean*(1+maxLoadDeviation) || slices.Min(counts) < mean*(1-maxLoadDeviation) {
			return false
		}
	}
	return true
}
