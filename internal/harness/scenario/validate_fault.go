package scenario

import (
	"fmt"
	"reflect"
	"slices"
	"time"
)

// minRandomGap bounds the number of random faults.
const minRandomGap = 50 * time.Millisecond

// requireOptional accepts the empty value too.
func requireOptional[T ~string](v *validator, path string, value T, allowed ...T) {
	if value != "" {
		requireOneOf(v, path, value, allowed...)
	}
}

func (v *validator) requireClassName(path, name string) {
	var names []string
	for index := range v.scenario.Classes {
		names = append(names, v.scenario.Classes[index].Name)
	}
	requireOptional(v, path, name, names...)
}

func (v *validator) validateFaults(s *Scenario) {
	for index := range s.Faults {
		v.validateFault(fmt.Sprintf("faults[%d]", index), &s.Faults[index])
	}
	if r := &s.RandomFaults; len(r.Choices) > 0 {
		v.requireTime("random_faults.start", r.Start)
		requireRange(v, "random_faults.end", r.End, r.Start+time.Millisecond, s.Duration)
		requireRange(v, "random_faults.gap", r.Gap.Min, minRandomGap, maxDuration)
		for index := range r.Choices {
			path, choice := fmt.Sprintf("random_faults.choices[%d]", index), &r.Choices[index]
			if v.validateFault(path, choice); choice.At != 0 || choice.Action == ActionAdd {
				v.reject(path, "a random fault has no key \"at\", and its action is not %q", ActionAdd)
			}
		}
	}
	if len(v.violations) == 0 {
		if index := markAddedNodes(layOutNodes(&s.Cluster), s.Faults); index >= 0 {
			v.reject(fmt.Sprintf("faults[%d].target", index), "the cluster has too few nodes that match and are not yet added")
		}
	}
}

func (v *validator) validateFault(path string, f *Fault) {
	v.requireTime(path+".at", f.At)
	requireOneOf(v, path+".action", f.Action, ActionKill, ActionPause, ActionRestart, ActionDrain, ActionAdd,
		ActionPartition, ActionImpair, ActionSlowDisk, ActionFullDisk, ActionClockStep, ActionSlowCPU, ActionStall)
	// allowKey rejects a key that the action would ignore, and reports whether the action uses it.
	allowKey := func(key string, isSet bool, actions ...Action) bool {
		isUsed := slices.Contains(actions, f.Action)
		if isSet && !isUsed {
			v.reject(path+"."+key, "the key has no meaning for the action %q, only for %v", f.Action, actions)
		}
		return isUsed
	}
	lasting := []Action{
		ActionPause, ActionRestart, ActionDrain, ActionPartition, ActionImpair, ActionSlowDisk, ActionFullDisk, ActionSlowCPU, ActionStall,
	}
	if allowKey("duration", f.Duration.Max != 0, lasting...) {
		requireRange(v, path+".duration", f.Duration.Min, time.Millisecond, maxDuration)
	}
	allowKey("repeat", f.Repeat != 0, append(lasting, ActionClockStep)...)
	if requireRange(v, path+".repeat", f.Repeat, 0, 1000); f.Repeat > 1 {
		requireRange(v, path+".interval", f.Interval, f.Duration.Max+time.Millisecond, maxDuration)
	} else if f.Interval != 0 {
		v.reject(path+".interval", "%v has no meaning unless repeat is above 1", f.Interval)
	}
	requireRange(v, path+".stagger", f.Stagger, 0, maxDuration)
	allowKey("peers", f.Peers != nil, ActionPartition, ActionImpair)
	allowKey("direction", f.Direction != "", ActionPartition, ActionImpair)
	requireOptional(v, path+".direction", f.Direction, DirectionBoth, DirectionOutbound, DirectionInbound)
	allowKey("client_regions", len(f.ClientRegions) > 0, ActionPartition)
	allowKey("cut", f.Cut != "", ActionPartition, ActionImpair)
	hasOnlyLoss := f.Link.LossRate != nil && f.Link == LinkParams{LossRate: f.Link.LossRate}
	if f.Action == ActionImpair && f.Cut != "" && f.Cut != CutNodes && !hasOnlyLoss {
		v.reject(path+".link", "with cut %q, the only link parameter must be loss", f.Cut)
	}
	requireOptional(v, path+".cut", f.Cut, CutNodes, CutClients, CutAll)
	if hasLink := f.Link != (LinkParams{}); allowKey("link", hasLink, ActionImpair) && !hasLink {
		v.reject(path+".link", "the action %q requires at least one link parameter", f.Action)
	}
	v.validateLinkParams(path+".link", &f.Link)
	allowKey("disk", f.Disk != "", ActionRestart)
	requireOptional(v, path+".disk", f.Disk, DiskPowerLoss, DiskTornTail, DiskCorrupt, DiskWiped, DiskRestored)
	if f.Disk == DiskRestored {
		requireRange(v, path+".copy_age", f.CopyAge, time.Millisecond, maxDuration)
	} else if f.CopyAge != 0 {
		v.reject(path+".copy_age", "%v has no meaning unless disk is %q", f.CopyAge, DiskRestored)
	}
	if allowKey("latency", f.Latency != 0, ActionSlowDisk) {
		requireRange(v, path+".latency", f.Latency, time.Millisecond, time.Minute)
	}
	if allowKey("step", f.Step != 0, ActionClockStep) {
		requireRange(v, path+".step", f.Step.Abs(), time.Millisecond, maxDuration)
	}
	if allowKey("share", f.Share != 0, ActionSlowCPU) {
		requireRange(v, path+".share", f.Share, 0.01, 0.99)
	}
	if allowKey("stall", f.Stall.Max != 0, ActionStall) {
		requireRange(v, path+".stall", f.Stall.Min, time.Millisecond, time.Minute)
	}
	if allowKey("period", f.Period != 0, ActionStall) {
		requireRange(v, path+".period", f.Period, f.Stall.Max+time.Millisecond, maxDuration)
	}
	requireOptional(v, path+".check", f.Check, "T11", "T12", "T13", "T14", "T15")
	v.validateFaultSelection(path, f)
}

// validateFaultSelection checks the keys that choose a fault's nodes and its time.
func (v *validator) validateFaultSelection(path string, f *Fault) {
	wipesRecorder := f.Disk == DiskWiped && f.Target.Role == RoleRecorder
	if (f.Disk != "" || f.Action == ActionSlowDisk || f.Action == ActionFullDisk) && f.Target.Role != RoleFloor && !wipesRecorder {
		v.reject(path+".target.role", "a disk fault requires the role %q, not %q", RoleFloor, f.Target.Role)
	}
	if t := f.Target; f.Action == ActionAdd {
		requireOneOf(v, path+".target.role", t.Role, RoleCore, RoleRelay, RoleGateway)
		if !reflect.DeepEqual(t, Target{Role: t.Role, Region: t.Region, Count: t.Count}) {
			v.reject(path+".target", "the action %q accepts only role, region and count", f.Action)
		}
	}
	if len(f.ClientRegions) > 0 && f.Cut != CutClients && f.Cut != CutAll {
		v.reject(path+".client_regions", "%q has no meaning unless cut is %q or %q", f.ClientRegions, CutClients, CutAll)
	}
	for _, region := range f.ClientRegions {
		requireOneOf(v, path+".client_regions", region, v.scenario.Cluster.Regions...)
	}
	v.validateTarget(path+".target", &f.Target)
	if f.Peers != nil {
		v.validateTarget(path+".peers", f.Peers)
	}
	if t := f.After; t != nil {
		requireOneOf(v, path+".after.request", t.Request, TriggerInvite, TriggerAccept, TriggerDemote, TriggerStroke, TriggerRaiseHand)
		requireOneOf(v, path+".after.phase", t.Phase, PhaseSent, PhaseAcknowledged)
		v.requireClassName(path+".after.class", t.Class)
		v.requireTime(path+".after.delay", t.Delay)
		v.requireTime(path+".after.within", t.Within)
	}
}

func (v *validator) validateNodeNames(path string, t *Target) {
	requireNode := func(key, name string) {
		named := Target{Name: name, Role: t.Role, Region: t.Region}
		if len(v.violations) == 0 && !slices.ContainsFunc(layOutNodes(&v.scenario.Cluster), named.MatchesNode) {
			v.reject(path+key, "no node of the target's role and region is named %q", name)
		}
	}
	if t.Name != "" {
		requireNode(".name", t.Name)
	}
	for _, name := range t.Names {
		requireNode(".names", name)
	}
	if len(t.Names) > 0 && (t.Name != "" || t.Select != "" || t.Count != 0 || t.ViewerShare != 0) {
		v.reject(path+".names", "%q excludes name, select, count and viewer_share", t.Names)
	}
}

func (v *validator) validateTarget(path string, t *Target) {
	v.validateNodeNames(path, t)
	requireOptional(v, path+".role", t.Role, RoleFloor, RoleCore, RoleRelay, RoleGateway, RoleRecorder)
	requireOptional(v, path+".region", t.Region, v.scenario.Cluster.Regions...)
	v.requireClassName(path+".class", t.Class)
	requireOptional(v, path+".tier", t.Tier, TierHub, TierEdge, TierPrimaryCore, TierSecondCore)
	requireOptional(v, path+".serves", t.Serves, KindTeacher, KindSpeakers, KindViewers)
	requireOptional(v, path+".select", t.Select, SelectRandom, SelectBusiest, SelectGainedMost, SelectLeader, SelectFollower, SelectAll)
	requireOptional(v, path+".standbys", t.Standbys, StandbysAlso, StandbysOnly)
	if requireRange(v, path+".count", t.Count, 0, MaxNodeCount); t.Count != 0 && t.Select == SelectAll {
		v.reject(path+".count", "%d has no meaning with select %q", t.Count, SelectAll)
	}
	requireRange(v, path+".viewer_share", t.ViewerShare, 0, 1)
	if t.ViewerShare != 0 && (t.Role != RoleRelay || t.Count != 0 || t.Select == SelectAll) {
		v.reject(path+".viewer_share", "%v requires the role %q, and excludes count and select %q", t.ViewerShare, RoleRelay, SelectAll)
	}
	if (t.Select == SelectLeader || t.Select == SelectFollower) && t.Role != RoleFloor {
		v.reject(path+".select", "%q requires the role %q, not %q", t.Select, RoleFloor, t.Role)
	}
}
