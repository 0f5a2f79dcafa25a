package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/check"
)

// Limits of a scenario, above the largest evening that the system is meant for.
const (
	maxDuration    = 12 * time.Hour
	MaxViewerCount = 1_000_000
	MaxNodeCount   = 1000
	maxShardCount  = 128
)

type violation struct{ path, message string }

// validator collects every violation, so that one run reports them all.
type validator struct {
	scenario   *Scenario
	violations []violation
}

func (v *validator) reject(path, format string, args ...any) {
	v.violations = append(v.violations, violation{path, fmt.Sprintf(format, args...)})
}

func requireRange[T cmp.Ordered](v *validator, path string, value, minimum, maximum T) {
	if isInRange := value >= minimum && value <= maximum; !isInRange { // also rejects NaN
		v.reject(path, "%v is outside the range %v to %v", value, minimum, maximum)
	}
}

func requireOneOf[T comparable](v *validator, path string, value T, allowed ...T) {
	if !slices.Contains(allowed, value) {
		v.reject(path, "%q is not one of %v", fmt.Sprint(value), allowed)
	}
}

func (v *validator) requireTime(path string, value time.Duration) {
	requireRange(v, path, value, 0, v.scenario.Duration)
}

func (v *validator) requireLinkClass(path, name string) {
	requireOneOf(v, path, name, v.scenario.getLinkNames()...)
}

func (v *validator) validateScenario(s *Scenario) {
	v.scenario = s
	requireRange(v, "duration", s.Duration, time.Second, maxDuration)
	v.validateCluster(&s.Cluster)
	v.validateLinkClasses(s)
	v.validateBottlenecks(s)
	v.validateLinkVariation(&s.LinkVariation)
	totalShare := 0.0
	for _, name := range slices.Sorted(maps.Keys(s.Links)) {
		v.requireLinkClass("links."+name, name)
		requireRange(v, "links."+name, s.Links[name], 0, MaxViewerCount)
		totalShare += s.Links[name]
	}
	if totalShare == 0 {
		v.reject("links", "the shares add up to 0")
	}
	requireRange(v, "clocks.max_offset", s.Clocks.MaxOffset, 0, time.Hour)
	requireRange(v, "clocks.max_drift_ppm", s.Clocks.MaxDriftPPM, 0, 10_000)
	if len(s.Classes) == 0 {
		v.reject("classes", "at least one class is required")
	}
	for index := range s.Classes {
		path, c := fmt.Sprintf("classes[%d]", index), &s.Classes[index]
		if slices.ContainsFunc(s.Classes[:index], func(other Class) bool { return other.Name == c.Name }) {
			v.reject(path+".name", "%q names two classes", c.Name)
		}
		v.validateClass(path, c)
	}
	if count := s.GetViewerCount(); count > MaxViewerCount {
		v.reject("classes", "%d viewers exceed the limit of %d", count, MaxViewerCount)
	}
	v.validateFaults(s)
	v.validateChecks(&s.Checks)
	requireRange(v, "suite.seeds", s.Suite.SeedCount, 0, MaxSeedCount)
	requireRange(v, "suite.viewers", s.Suite.ViewerCount, 0, MaxViewerCount)
}

func (v *validator) validateCluster(c *Cluster) {
	if len(c.Regions) == 0 {
		v.reject("cluster.regions", "at least one region is required")
	}
	for index, region := range c.Regions {
		if region == "" || slices.Contains(c.Regions[:index], region) {
			v.reject(fmt.Sprintf("cluster.regions[%d]", index), "%q is empty or repeated", region)
		}
	}
	for index, pair := range c.RoundTrips {
		path := fmt.Sprintf("cluster.round_trips[%d]", index)
		if len(pair.Between) != 2 || pair.Between[0] == pair.Between[1] {
			v.reject(path+".between", "%q is not two different regions", pair.Between)
		}
		for _, region := range pair.Between {
			requireOneOf(v, path+".between", region, c.Regions...)
		}
		requireRange(v, path+".time", pair.Time, 0, 10*time.Second)
	}
	requireRange(v, "cluster.floors", c.FloorCount, 1, MaxNodeCount)
	requireRange(v, "cluster.cores", c.CoreCount, 1, MaxNodeCount)
	requireRange(v, "cluster.recorders", c.RecorderCount, 0, MaxNodeCount)
	requireRange(v, "cluster.shards", c.ShardCount, 1, maxShardCount)
	requireRange(v, "cluster.relays_per_region", c.RelaysPerRegion, 1, MaxNodeCount)
	for _, region := range slices.Sorted(maps.Keys(c.Relays)) {
		requireOneOf(v, "cluster.relays", region, c.Regions...)
		requireRange(v, "cluster.relays."+region, c.Relays[region], 1, MaxNodeCount)
	}
	requireRange(v, "cluster.machines_per_region", c.MachinesPerRegion, 0, MaxNodeCount)
	for _, role := range slices.Sorted(maps.Keys(c.NodeCPUs)) {
		requireOneOf(v, "cluster.node_cpus", role, RoleFloor, RoleCore, RoleRelay, RoleGateway, RoleRecorder)
		requireRange(v, "cluster.node_cpus."+string(role), c.NodeCPUs[role], 1, 1024)
	}
	requireRange(v, "cluster.gateways_per_region", c.GatewaysPerRegion, 1, MaxNodeCount)
	requireRange(v, "cluster.workers_per_relay", c.WorkersPerRelay, 1, 64)
	requireRange(v, "cluster.relay_slowdown", c.RelaySlowdown, 0, 1000)
	for _, role := range slices.Sorted(maps.Keys(c.CPUQuotas)) {
		requireOneOf(v, "cluster.cpu_quota", role, RoleFloor, RoleCore, RoleRelay, RoleGateway, RoleRecorder)
		requireRange(v, "cluster.cpu_quota."+string(role), c.CPUQuotas[role], 0.005, 1024)
	}
	requireRange(v, "cluster.cpus", c.CPUCount, 0, 1024)
}

func (v *validator) validateClass(path string, c *Class) {
	requireRange(v, path+".viewers", c.ViewerCount, 1, MaxViewerCount)
	requireOneOf(v, path+".region", c.Region, v.scenario.Cluster.Regions...)
	for _, region := range c.ViewerRegions {
		requireOneOf(v, path+".viewer_regions", region, v.scenario.Cluster.Regions...)
	}
	requireRange(v, path+".small_screen_share", c.SmallScreenShare, 0, 1)
	requireRange(v, path+".data_saver_share", c.DataSaverShare, 0, 1)
	if err := c.Media.Validate(); err != nil {
		v.reject(path+".media", "%v", err)
	}
	requireRange(v, path+".talk.max_voices", c.Talk.MaxVoices, 2, class.SlotCount)
	requireRange(v, path+".talk.turn", c.Talk.Turn, 100*time.Millisecond, maxDuration)
	for index, burst := range c.StrokeBursts {
		v.requireTime(fmt.Sprintf("%s.stroke_bursts[%d].at", path, index), burst.At)
		requireRange(v, fmt.Sprintf("%s.stroke_bursts[%d].count", path, index), burst.Count, 1, 1000)
	}
	v.validateStage(path+".stage", &c.Stage)
	v.validateQuizzes(path, c.Quizzes)
	for index, storm := range c.Storms {
		stormPath := fmt.Sprintf("%s.storms[%d]", path, index)
		v.validateWave(stormPath, Wave{storm.At, storm.Over, storm.Share}, 1)
		requireRange(v, stormPath+".hold", storm.Hold, 0, maxDuration)
		requireRange(v, stormPath+".taps", storm.TapCount, 0, 100)
		requireRange(v, stormPath+".withdraw_share", storm.WithdrawShare, 0, 1)
	}
	for index := range c.LinkChanges {
		v.validateLinkChange(fmt.Sprintf("%s.link_changes[%d]", path, index), &c.LinkChanges[index])
	}
	for index := range c.Interruptions {
		v.validateInterruption(fmt.Sprintf("%s.interruptions[%d]", path, index), &c.Interruptions[index])
	}
	for index, at := range c.HandAudits {
		v.requireTime(fmt.Sprintf("%s.hand_audits[%d]", path, index), at)
	}
	v.validateSchedule(path, c)
	if len(c.Joins) == 0 {
		v.reject(path+".joins", "at least one wave is required")
	}
	for index, wave := range c.Joins {
		v.validateWave(fmt.Sprintf("%s.joins[%d]", path, index), wave, MaxViewerCount)
	}
	for index, wave := range c.Leaves {
		v.validateWave(fmt.Sprintf("%s.leaves[%d]", path, index), wave, 1)
	}
}

func (v *validator) validateSchedule(path string, c *Class) {
	v.requireTime(path+".start", c.Start)
	if c.End != 0 {
		lastJoin := c.Start
		for _, wave := range c.Joins {
			lastJoin = max(lastJoin, wave.At+wave.Over)
		}
		requireRange(v, path+".end", c.End, lastJoin+time.Second, v.scenario.Duration)
	}
	if c.SlideInterval != 0 {
		requireRange(v, path+".slide_interval", c.SlideInterval, max(time.Second, v.scenario.Duration/class.MaxPageCount), maxDuration)
	}
}

func (v *validator) validateStage(path string, s *Stage) {
	requireRange(v, path+".start", s.Start, 0, maxDuration)
	if s.Interval != 0 {
		requireRange(v, path+".interval", s.Interval, 100*time.Millisecond, maxDuration)
	}
	requireRange(v, path+".leave_share", s.LeaveShare, 0, 1)
	requireRange(v, path+".toggle_share", s.ToggleShare, 0, 1)
	for index, burst := range s.Bursts {
		v.requireTime(fmt.Sprintf("%s.bursts[%d].at", path, index), burst.At)
		requireRange(v, fmt.Sprintf("%s.bursts[%d].count", path, index), burst.Count, 1, 2*class.StudentSlotCount)
	}
}

func (v *validator) validateWave(path string, wave Wave, maxShare float64) {
	v.requireTime(path+".at", wave.At)
	requireRange(v, path+".over", wave.Over, 0, max(0, v.scenario.Duration-wave.At))
	if isInRange := wave.Share > 0 && wave.Share <= maxShare; !isInRange {
		v.reject(path+".share", "%v must be above 0 and at most %v", wave.Share, maxShare)
	}
}

func (v *validator) validateChecks(c *Checks) {
	requireValid := func(path string, policy check.Policy) {
		if err := policy.Validate(); err != nil {
			v.reject(path, "%v", err)
		}
	}
	for index, rule := range c.Enforce {
		path := fmt.Sprintf("checks.enforce[%d]", index)
		requireValid(path+".target", check.Policy{Enforce: []check.Rule{rule}})
		for _, name := range rule.Links {
			v.requireLinkClass(path+".links", name)
		}
	}
	requireValid("checks.limits", check.Policy{Limits: c.Limits})
	requireValid("checks.optional", check.Policy{Optional: c.Optional})
	v.validateFleet()
	for index := range c.Surges {
		v.validateSurge(fmt.Sprintf("checks.surges[%d]", index), &c.Surges[index])
	}
	requireRange(v, "checks.min_promotions", c.MinPromotions, 0, MaxViewerCount)
	requireRange(v, "checks.min_demotions", c.MinDemotions, 0, MaxViewerCount)
}
