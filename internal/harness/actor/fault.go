package actor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/reachability"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// faultWindow is the time after a fault in which its effects are reported apart.
const faultWindow = 10 * time.Second

// Fault tells the recorders of a failure of nodes. It can be encoded as JSON.
type Fault struct {
	Name  string        `json:"name"`
	At    time.Duration `json:"at"`
	Nodes []link.NodeID `json:"nodes"`
	// Classes is indexed like Plan.Classes.
	Classes []ClassFault `json:"classes"`
	// Outage has no meaning if the fault AddsNodes.
	Outage    reachability.Outage `json:"outage"`
	AddsNodes bool                `json:"adds_nodes"`
	// IsSlowdown is set if the nodes keep running, so that no client has to reconnect.
	IsSlowdown bool `json:"is_slowdown"`
	// GrayFailure is empty unless T29 applies.
	GrayFailure check.GrayFailure `json:"gray_failure,omitempty"`
}

// ClassFault is what a fault means for one class.
type ClassFault struct {
	// Targets lists those of T11, T13, T14 and T15 that apply in the faultWindow.
	Targets []string `json:"targets"`
	// QuorumReturnsAt is positive if the fault takes the quorum of the class's shard.
	QuorumReturnsAt time.Duration `json:"quorum_returns_at"`
}

// RecordFault divides the present actors into cohorts, and reports each apart for the faultWindow.
func (g *Group) RecordFault(now timeline.Instant, fault *Fault) {
	if fault.AddsNodes {
		g.paths.AddNodes(fault.At, fault.Nodes)
	} else {
		g.paths.AddOutage(fault.Outage)
	}
	start := toTrueTime(fault.At)
	for _, a := range g.actors {
		status, isPresent := a.GetStatus(now)
		if !isPresent {
			continue
		}
		c := &fault.Classes[a.client.ClassIndex]
		window := check.Window{
			Name:    fault.Name,
			Cohort:  check.CohortBystanders,
			Targets: c.Targets,
			Start:   start,
			End:     start.Add(faultWindow),
		}
		if slices.Contains(fault.Nodes, status.Node) {
			window.Cohort = check.CohortAffected
			window.HasLostCore = g.population.plan.HasNode(status.Node) && g.population.plan.Nodes[status.Node-1].Role == scenario.RoleCore
			if status.Phase == participant.PhaseAudience && a.network.findOtherNode(fault.Nodes...) == 0 && len(fault.Nodes) > 1 &&
				!fault.IsSlowdown {
				window.Cohort = check.CohortCold
			}
		}
		// Two relays can take a viewer's standby too, so that it has to reconnect cold.
		if slices.Contains(c.Targets, "T13") && len(fault.Nodes) > 1 {
			window.Targets = append(slices.Clone(c.Targets), "T14")
		}
		a.recorder.AddWindow(window)
		a.addGrayFailure(now, fault, &status)
		if c.QuorumReturnsAt > 0 {
			end := toTrueTime(min(c.QuorumReturnsAt, g.population.plan.Scenario.Duration))
			a.recorder.AddWindow(
				check.Window{Name: fault.Name, Cohort: check.CohortNoQuorum, Targets: []string{"T12"}, Start: start, End: end},
			)
		}
	}
}

// RecordFleet notes that the driver carries out the scenario's fleet steps.
func (g *Group) RecordFleet() { g.paths.AddFleet(g.population.plan.Scenario.Fleet) }

// RecordCores notes that the directory has given a class other cores.
func (g *Group) RecordCores(at time.Duration, classIndex int, cores link.Cores) {
	g.paths.ChangeCores(at, classIndex, cores)
}

// describePath adapts the oracle to the checker's true time.
func (a *Actor) describePath(start, end timeline.Instant) check.PathState {
	return a.paths.DescribePath(start.Sub(trueOrigin), end.Sub(trueOrigin))
}

// Attachment says that some client of a class gets the teacher's audio from Node, and also has a
// connection to Standby unless that is 0.
type Attachment struct {
	ClassIndex int                 `json:"class"`
	Kind       scenario.ClientKind `json:"kind"`
	Node       link.NodeID         `json:"node"`
	Standby    link.NodeID         `json:"standby"`
}

// GetAttachments returns the distinct attachments of the present actors.
func (g *Group) GetAttachments(now timeline.Instant) []Attachment {
	var attachments []Attachment
	isListed := map[Attachment]bool{}
	for _, a := range g.actors {
		status, isPresent := a.GetStatus(now)
		if !isPresent {
			continue
		}
		attachment := Attachment{
			ClassIndex: a.client.ClassIndex,
			Kind:       scenario.KindViewers,
			Node:       status.Node,
			Standby:    a.network.findOtherNode(status.Node),
		}
		if a.client.Role == link.RoleTeacher {
			attachment.Kind = scenario.KindTeacher
		} else if status.Phase == participant.PhaseOnStage {
			attachment.Kind = scenario.KindSpeakers
		}
		if !isListed[attachment] {
			attachments, isListed[attachment] = append(attachments, attachment), true
		}
	}
	return attachments
}

// ObserveTriggers makes the group call handle, on its goroutine, when the trigger of the fault with
// index in Plan.Faults first occurs among its actors.
func (g *Group) ObserveTriggers(handle func(index int, at time.Duration)) {
	g.handleTrigger = handle
	for index := range g.population.plan.Faults {
		if g.population.plan.Faults[index].After != nil {
			g.armedFaults = append(g.armedFaults, index)
		}
	}
}

var triggerRequests = map[class.RequestKind]scenario.TriggerRequest{
	class.RequestInvite: scenario.TriggerInvite, class.RequestAccept: scenario.TriggerAccept, class.RequestDemote: scenario.TriggerDemote,
	class.RequestBoard: scenario.TriggerStroke, class.RequestRaiseHand: scenario.TriggerRaiseHand,
}

func (a *Actor) fireTriggers(now timeline.Instant, kind class.RequestKind, phase scenario.TriggerPhase) {
	g := a.group
	g.armedFaults = slices.DeleteFunc(g.armedFaults, func(index int) bool {
		f := &g.population.plan.Faults[index]
		if now < toTrueTime(f.At) || f.After.Request != triggerRequests[kind] || f.After.Phase != phase ||
			f.After.Class != "" && f.After.Class != a.classPlan.Name {
			return false
		}
		g.handleTrigger(index, now.Sub(trueOrigin))
		return true
	})
}

// observeRequest and observeAnswer follow requests only while a trigger is armed.
func (a *Actor) observeRequest(now timeline.Instant, sequence uint32, kind class.RequestKind) {
	if len(a.group.armedFaults) == 0 {
		return
	}
	if a.requestKinds == nil {
		a.requestKinds = map[uint32]class.RequestKind{}
	}
	a.requestKinds[sequence] = kind
	a.fireTriggers(now, kind, scenario.PhaseSent)
}

func (a *Actor) observeAnswer(now timeline.Instant, answer *class.Answer) {
	if len(a.group.armedFaults) == 0 || answer.Outcome == class.OutcomePending {
		return
	}
	kind, isKnown := a.requestKinds[answer.Sequence]
	if delete(a.requestKinds, answer.Sequence); !isKnown {
		kind = class.RequestAccept // The participant submits no other request by itself.
	}
	if answer.Outcome == class.OutcomeAccepted {
		a.fireTriggers(now, kind, scenario.PhaseAcknowledged)
	}
}
