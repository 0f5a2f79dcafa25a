package swarm

import (
	"slices"
	"time"

	"github.com/goccy/go-yaml"

	"zuhra.academy/classroom/internal/harness/scenario"
)

// drawFaults returns faults of a few kinds. It drops each that would leave no way to recover.
func (g *generator) drawFaults(cluster object) list {
	kinds := drawSubset(g, g.drawRegionCut, g.drawRegionCut, g.drawLinkCut, g.drawLinkCut, g.drawIsolation, g.drawImpairedLink,
		g.drawProcessFault, g.drawProcessFault, g.drawKill, g.drawDiskFault, g.drawClockStep, g.drawAddition)
	var faults list
	var parsed []scenario.Fault
	for range drawElement(g, 0, 1, 2, 3, 4, 5, 6, 8, 12, 20) + (g.intensity-1)*faultsPerIntensity {
		fault := g.addTiming(drawElement(g, kinds...)())
		alone := Case{newObject("duration", time.Hour, "cluster", cluster, "classes", list{newObject("viewers", 1)}, "faults", list{fault})}
		s, err := alone.parseScenario()
		if err != nil {
			continue
		}
		// A role may have too few nodes for a second addition.
		isRepeatedAddition := s.Faults[0].Action == scenario.ActionAdd && slices.ContainsFunc(parsed, func(f scenario.Fault) bool {
			return f.Action == scenario.ActionAdd && f.Target.Role == s.Faults[0].Target.Role
		})
		if !isRepeatedAddition && validateSurvivors(append(parsed, s.Faults[0]), g.nodes) == nil {
			faults, parsed = append(faults, fault), append(parsed, s.Faults[0])
		}
	}
	if len(g.regions) > 1 && g.drawLimit() {
		faults = append(faults, convertToList(g.drawRegionSplit())...)
	}
	slices.SortStableFunc(faults, func(a, b any) int {
		return int(a.(object)[0].Value.(time.Duration) - b.(object)[0].Value.(time.Duration))
	})
	return faults
}

// addTiming puts the key "at" first.
func (g *generator) addTiming(fault object) object {
	fault = append(newObject("at", g.drawTime()), fault...)
	if g.drawLimit() {
		fault = addKeys(fault, "after", newObject(
			"request", drawElement(g, "invite", "accept", "demote", "stroke", "raise_hand"),
			"phase", drawElement(g, "sent", "acknowledged"),
			"delay", g.drawDuration(time.Millisecond, 200*time.Millisecond)-time.Millisecond, "within", 4*time.Second,
		))
	}
	return addKeys(fault, "optional", true)
}

// drawLastingKeys returns a duration, and sometimes the keys that make a fault flap.
func (g *generator) drawLastingKeys() object {
	if !g.drawLimit() {
		return newObject("duration", g.drawOutage())
	}
	duration := g.drawDuration(20*time.Millisecond, time.Second)
	return newObject("duration", duration, "repeat", g.drawInt(2, 5), "interval", duration+g.drawDuration(20*time.Millisecond, time.Second))
}

func (g *generator) drawRole() scenario.NodeRole {
	return drawElement(g, scenario.RoleCore, scenario.RoleCore, scenario.RoleRelay, scenario.RoleRelay, scenario.RoleFloor,
		scenario.RoleGateway)
}

func (g *generator) findNames(t scenario.Target) (names []string) {
	for _, node := range findTargetNodes(&t, g.nodes) {
		names = append(names, node.Name)
	}
	return names
}

func nameNodes(names ...string) object { return newObject("names", convertToList(names)) }

// drawNodeSet names one node, or some or all of a role, or of a region, or of the cluster.
func (g *generator) drawNodeSet() object {
	role, region := scenario.Target{Role: g.drawRole()}, scenario.Target{Region: drawElement(g, g.regions...)}
	switch names := g.findNames(drawElement(g, role, role, role, region, scenario.Target{})); g.IntN(6) {
	case 0:
		return newObject("role", role.Role, "select", "all")
	case 1:
		return newObject("region", region.Region, "select", "all")
	case 2, 3:
		return nameNodes(drawElement(g, names...))
	default:
		return nameNodes(drawSubset(g, names...)...)
	}
}

// drawTarget also aims at the nodes that matter when the fault fires.
func (g *generator) drawTarget() object {
	if g.drawFeature() {
		return g.drawNodeSet()
	}
	return drawElement(g,
		newObject("role", "core", "serves", "teacher"), newObject("role", "core", "serves", "teacher"), newObject("serves", "speakers"),
		newObject("role", "floor", "select", "leader"), newObject("role", "floor", "select", "leader", "count", 2),
		newObject("role", "relay", "select", "busiest"), newObject("role", "relay", "select", "busiest", "standbys", "also"),
		newObject("tier", "hub", "region", drawElement(g, g.regions...), "select", "all"),
		newObject("role", "core", "whole_machine", true),
	)
}

func (g *generator) drawDirection() string { return drawElement(g, "both", "outbound", "inbound") }

func (g *generator) newPartition(target object) object {
	return append(newObject("action", "partition", "target", target, "direction", g.drawDirection()), g.drawLastingKeys()...)
}

// drawRegionCut separates a region from one other or from all, and leaves the clients connected.
func (g *generator) drawRegionCut() object {
	if len(g.regions) == 1 {
		return g.newPartition(g.drawNodeSet())
	}
	order := g.Perm(len(g.regions))
	fault := g.newPartition(newObject("region", g.regions[order[0]], "select", "all"))
	if g.drawBool(0.3) {
		fault = addKeys(fault, "peers", newObject("region", g.regions[order[1]]))
	}
	return fault
}

func (g *generator) drawLinkCut() object {
	return addKeys(g.newPartition(g.drawTarget()), "peers", g.drawNodeSet())
}

func (g *generator) drawIsolation() object {
	cut := drawElement(g, "nodes", "clients", "all")
	fault := addKeys(g.newPartition(g.drawTarget()), "cut", cut)
	if cut != "nodes" && g.drawFeature() {
		fault = addKeys(fault, "client_regions", convertToList(drawSubset(g, g.regions...)))
	}
	return fault
}

// drawRegionSplit returns two faults that cut a region off together with its own clients.
func (g *generator) drawRegionSplit() []object {
	region, at, duration := drawElement(g, g.regions...), g.drawTime(), g.drawOutage()
	otherRegions := slices.DeleteFunc(slices.Clone(g.regions), func(other string) bool { return other == region })
	var otherNames []string
	for _, other := range otherRegions {
		otherNames = append(otherNames, g.findNames(scenario.Target{Region: other})...)
	}
	newCut := func(target object, cut string, clientRegions ...string) object {
		return newObject("at", at, "action", "partition", "target", target, "cut", cut, "client_regions", convertToList(clientRegions),
			"duration", duration)
	}
	return []object{
		newCut(newObject("region", region, "select", "all"), "all", otherRegions...), newCut(nameNodes(otherNames...), "clients", region),
	}
}

func (g *generator) drawImpairedLink() object {
	fault := newObject("action", "impair", "target", g.drawTarget(), "direction", g.drawDirection(), "link", g.drawImpairment())
	if g.drawFeature() {
		fault = addKeys(fault, "peers", g.drawNodeSet())
	}
	return append(fault, g.drawLastingKeys()...)
}

func (g *generator) drawProcessFault() object {
	fault := newObject("action", drawElement(g, "pause", "pause", "restart", "restart", "restart", "drain"), "target", g.drawTarget())
	if fault[0].Value == "drain" {
		return addKeys(fault, "duration", g.drawDuration(50*time.Millisecond, 3*time.Second))
	}
	if g.drawLimit() {
		fault = addKeys(fault, "stagger", g.drawDuration(10*time.Millisecond, 500*time.Millisecond))
	}
	return append(fault, g.drawLastingKeys()...)
}

func (g *generator) drawKill() object { return newObject("action", "kill", "target", g.drawNodeSet()) }

func (g *generator) drawDiskFault() object {
	floors := g.findNames(scenario.Target{Role: scenario.RoleFloor})
	some := addKeys(nameNodes(drawSubset(g, floors...)...), "role", "floor")
	one := addKeys(nameNodes(drawElement(g, floors...)), "role", "floor")
	target := drawElement(g, some, newObject("role", "floor", "select", "leader"))
	return addKeys(drawElement(g,
		newObject("action", "slow_disk", "target", target, "latency", g.drawDuration(10*time.Millisecond, 3*time.Second)),
		newObject("action", "full_disk", "target", target),
		newObject("action", "restart", "target", target, "disk", "power_loss"),
		newObject("action", "restart", "target", one, "disk", drawElement(g, "torn_tail", "corrupt", "wiped")),
		newObject("action", "restart", "target", one, "disk", "restored", "copy_age", g.drawDuration(100*time.Millisecond, 10*time.Second)),
	), "duration", g.drawOutage())
}

func (g *generator) drawClockStep() object {
	step := g.drawDuration(10*time.Millisecond, time.Hour) * time.Duration(drawElement(g, 1, -1))
	return newObject("action", "clock_step", "target", g.drawTarget(), "step", step)
}

func (g *generator) drawAddition() object {
	return newObject("action", "add", "target", newObject("role", drawElement(g, "core", "relay", "relay")))
}

// addRecorders gives the cluster of root one or two recorders, and adds up to two faults of them.
func (g *generator) addRecorders(root object) {
	for index, item := range root {
		switch item.Key {
		case "cluster":
			root[index].Value = addKeys(item.Value.(object), "recorders", drawElement(g, 1, 2, 2))
		case "faults":
			root[index].Value = append(item.Value.(list), g.drawList(2, func() object {
				action, target := drawElement(g, "restart", "pause", "partition"), newObject("role", scenario.RoleRecorder)
				return g.addTiming(append(newObject("action", action, "target", target), g.drawLastingKeys()...))
			})...)
		}
	}
}

const memberChurnProbability = 0.3

func addMemberChurn(root object) {
	for index, item := range root {
		if item.Key == "cluster" {
			root[index].Value = addKeys(item.Value.(object), "churn_members", true)
		}
	}
}

const slowdownProbability = 0.3

// addSlowdowns adds one or two faults that take CPU time from nodes, or stall them repeatedly.
func (g *generator) addSlowdowns(root object) {
	index := slices.IndexFunc(root, func(item yaml.MapItem) bool { return item.Key == "faults" })
	for range g.drawInt(1, 2) {
		fault := newObject("action", "slow_cpu", "share", drawElement(g, 0.3, 0.6, 0.8, 0.9))
		if g.drawBool(0.5) {
			stall := g.drawDuration(20*time.Millisecond, 400*time.Millisecond)
			fault = newObject("action", "stall", "stall", stall, "period", g.drawDuration(stall*5/2, 2*time.Second))
		}
		fault = addKeys(fault, "target", g.drawTarget(), "duration", g.drawOutage())
		root[index].Value = append(root[index].Value.(list), g.addTiming(fault))
	}
}
