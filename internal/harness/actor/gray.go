package actor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// sourceSampleInterval is shorter than the least time between two failovers.
const sourceSampleInterval = 50 * time.Millisecond

// sourceSampler tells the checker which node serves an actor, during the gray failures that concern it.
type sourceSampler struct {
	// sampleAt is the time of the next sample, or 0 if none is due. The last sample is the first from until on.
	sampleAt, until timeline.Instant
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
		a.sources = sourceSampler{sampleAt: a.group.toTrue(now), until: max(until, a.sources.until)}
	}
}

// sampleSource needs no deadline of its own, because a participant advances at least every 100 ms.
func (a *Actor) sampleSource(now timeline.Instant) {
	if s := &a.sources; s.sampleAt != 0 && now >= s.sampleAt {
		a.recorder.RecordSource(now, a.participant.GetStatus(a.clock.toLocal(now)).Node)
		s.sampleAt = now.Add(sourceSampleInterval)
		if now >= s.until {
			s.sampleAt = 0
		}
	}
}
