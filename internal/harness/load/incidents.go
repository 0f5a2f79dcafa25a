package load

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/link"
)

// This file prints what the students on clean links have missed, by its likely cause, by node and by student.

// listedIncidentCount incidents of each medium get a row.
const listedIncidentCount = 8

// TracedNode names a node of Report.Traces.
type TracedNode struct {
	Name    string `json:"name"`
	Machine int    `json:"machine"`
}

// listNodes returns this machine's nodes by their IDs.
func (c *coordinator) listNodes() map[link.NodeID]TracedNode {
	nodes := map[link.NodeID]TracedNode{}
	for _, node := range c.plan.Nodes {
		if c.isOwnNode(node.ID) {
			nodes[node.ID] = TracedNode{node.Name, c.MachineIndex}
		}
	}
	return nodes
}

// hasStallNear reports whether the machine with index stalled within two seconds of the given one.
func (p *ProcessReport) hasStallNear(index, second int) bool {
	start, end := time.Duration(second-2)*time.Second, time.Duration(second+2)*time.Second
	return slices.ContainsFunc(p.Machines, func(m MachineReport) bool {
		return m.Index == index && slices.ContainsFunc(m.Stalls, func(s Stall) bool { return s.Start < end && s.End > start })
	})
}

// findCause returns the nearest event on the path to the students that coincides with incident.
func (p *ProcessReport) findCause(incident *actor.Incident) string {
	node, isKnown := p.Nodes[incident.Node]
	switch {
	case p.hasStallNear(incident.Machine, incident.Second):
		return "a stall of the students' machine"
	case isKnown && p.hasStallNear(node.Machine, incident.Second):
		return "a stall of their node's machine"
	}
	for index := range p.Faults {
		if seconds := float64(incident.Second) - p.Faults[index].Seconds; seconds > -2 && seconds < 3 {
			return "a fault"
		}
	}
	for index := range p.Machines {
		if m := &p.Machines[index]; slices.Contains(m.UpstreamClasses, incident.Class) && p.hasStallNear(m.Index, incident.Second) {
			return "a stall of the teacher's or a core's machine"
		}
	}
	return "nothing known"
}

func (p *ProcessReport) getNodeName(id link.NodeID) string {
	return cmp.Or(p.Nodes[id].Name, "no node")
}

func getMediumName(isVideo bool) string {
	if isVideo {
		return "video"
	}
	return "audio"
}

func (r *Report) printIncidents(table io.Writer) {
	if len(r.Traces.Incidents) == 0 {
		return
	}
	p, missedByCause := r.Processes, map[string]map[bool]time.Duration{}
	for index := range r.Traces.Incidents {
		incident := &r.Traces.Incidents[index]
		cause := p.findCause(incident)
		if missedByCause[cause] == nil {
			missedByCause[cause] = map[bool]time.Duration{}
		}
		missedByCause[cause][incident.IsVideo] += incident.Missed
	}
	fmt.Fprintln(table, "\nWhat students on clean links missed of the teacher, in viewer-seconds.\nCOINCIDES WITH\tAUDIO\tVIDEO")
	for _, cause := range slices.Sorted(maps.Keys(missedByCause)) {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\n", cause, missedByCause[cause][false].Seconds(), missedByCause[cause][true].Seconds())
	}
	fmt.Fprintln(table, "\nLARGEST INCIDENTS\tFROM\tCLASS\tSERVED BY\tMACHINE\tVIEWERS\tMISSED BY EACH\tCOINCIDES WITH")
	byMissedTime := func(a, b actor.Incident) int { return cmp.Compare(b.Missed, a.Missed) }
	for _, isVideo := range []bool{false, true} {
		incidents := slices.SortedStableFunc(slices.Values(r.Traces.Incidents), byMissedTime)
		incidents = slices.DeleteFunc(incidents, func(i actor.Incident) bool { return i.IsVideo != isVideo })
		for _, i := range incidents[:min(len(incidents), listedIncidentCount)] {
			fmt.Fprintf(table, "%s\t%d s\t%s\t%s\t%d\t%d\t%v\t%s\n", getMediumName(isVideo), i.Second, i.Class, p.getNodeName(i.Node),
				i.Machine, i.ViewerCount, (i.Missed / time.Duration(i.ViewerCount)).Round(time.Millisecond), p.findCause(&i))
		}
	}
	fmt.Fprintln(table, "\nThe students on clean links who missed the most:")
	for index := range r.Traces.WorstViewers {
		fmt.Fprintln(table, p.formatTrace(&r.Traces.WorstViewers[index]))
	}
	fmt.Fprintln(table)
}

// formatTrace returns one line with the first changes of the student's source and the first interruptions.
func (p *ProcessReport) formatTrace(viewer *actor.ViewerTrace) string {
	const maxStepCount = 8
	var sources, interruptions []string
	for _, change := range viewer.Sources[:min(len(viewer.Sources), maxStepCount)] {
		sources = append(sources, fmt.Sprintf("%s from %.1f s", p.getNodeName(change.Node), change.Time.Seconds()))
	}
	byStart := func(a, b check.Interruption) int { return cmp.Compare(a.Start, b.Start) }
	for _, i := range slices.SortedFunc(slices.Values(viewer.Interruptions), byStart)[:min(len(viewer.Interruptions), maxStepCount)] {
		interruptions = append(interruptions,
			fmt.Sprintf("%.1f s of %s from %.1f s", i.Missed.Seconds(), getMediumName(i.IsVideo), i.Start.Seconds()))
	}
	return fmt.Sprintf("  %s of %s on machine %d had %s. It missed %s.", viewer.User, viewer.Class, viewer.Machine,
		cmp.Or(strings.Join(sources, ", "), "no node"), strings.Join(interruptions, ", "))
}
