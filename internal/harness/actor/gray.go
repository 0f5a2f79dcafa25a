package actor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// graySampleInterval is shorter than the least time between two failovers. sourceSampleInterval applies outside gray failures.
const graySampleInterval, sourceSampleInterval = 50 * time.Millisecond, 500 * time.Millisecond

// sourceSampler records which node serves an actor, and tells the checker during the gray failures that concern the actor.
type sourceSampler struct {
	// sampleAt is the time of the next sample. The checker's last one is the first from until on, which is 0 without a gray failure.
	sampleAt, until timeline.Instant
	changes         []SourceChange
}

// addGrayFailure starts the evaluation of T29, if fault is a gray failure that concerns an actor with status.
func (a *Actor) addGrayFailure(now timeline.Instant, fault *Fault, status *participant.Status) {
	isTeacher := a.client.Role == link.RoleTeacher
	isConcerned := map[check.GrayFailure]bool{
		check.LossyRelay: slices.Contains(fault.Nodes, status.Node), check.NarrowLink: !isTeacher, check.NodeStalls: isTeacher,
	}[fault.GrayFailure]
	if !isConcerned {
		return
	}
	end := toTrueTime(min(fault.Outage.End, a.group.population.plan.Scenario.Duration))
	if until := a.recorder.AddGrayFailure(fault.GrayFailure, fault.Name, toTrueTime(fault.At), end, status.Node); until != 0 {
		a.sources.sampleAt, a.sources.until = a.group.toTrue(now), max(until, a.sources.until)
	}
}

// sampleSource needs no deadline of its own, because a participant advances at least every 100 ms.
func (a *Actor) sampleSource(now timeline.Instant) {
	s := &a.sources
	if now < s.sampleAt {
		return
	}
	node := a.participant.GetStatus(a.clock.toLocal(now)).Node
	if count := len(s.changes); count == 0 && node != 0 || count > 0 && node != s.changes[count-1].Node {
		s.changes = append(s.changes, SourceChange{now.Sub(trueOrigin), node})
	}
	s.sampleAt = now.Add(sourceSampleInterval)
	if s.until != 0 {
		a.recorder.RecordSource(now, node)
		s.sampleAt = now.Add(graySampleInterval)
	}
	if now >= s.until {
		s.until = 0
	}
}
