package actor

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/timeline"
)

// rebinder is a network that can move its connections to a new address.
type rebinder interface{ Rebind() error }

// performSteps starts the interruptions that are due, and returns the time of the next.
func (a *Actor) performSteps(now timeline.Instant) timeline.Instant {
	for ; len(a.steps) > 0; a.steps = a.steps[1:] {
		step := a.steps[0]
		if at := toTrueTime(step.At); at > now {
			return at
		}
		a.group.counters.InterruptionCount++
		switch end := toTrueTime(step.At + step.Duration); step.Action {
		case scenario.ClientAddressChange:
			if network, canRebind := a.network.Network.(rebinder); !canRebind || network.Rebind() != nil {
				a.group.counters.FailedInterruptionCount++
			}
		case scenario.ClientPause:
			a.pausedUntil = max(a.pausedUntil, end)
			a.recorder.RecordPause(toTrueTime(step.At), end)
		case scenario.ClientForbiddenRequests:
			a.submitForbiddenRequests(now)
		default:
			if a.forger == nil {
				a.forger = newForger(a, now)
			}
			a.forger.end = max(a.forger.end, end)
		}
	}
	return timeline.Never
}

func (a *Actor) submitForbiddenRequests(now timeline.Instant) {
	stroke := synth.NewStrokeSource(a.classPlan.Media.Strokes, a.getOrigin(), a.random.Uint64(), now).GenerateStroke()
	requests := []class.Request{
		{Kind: class.RequestBoard, Board: stroke}, {Kind: class.RequestInvite, User: a.client.User},
		{Kind: class.RequestListHands}, {Kind: class.RequestLowerAllHands},
	}
	for index := range a.stage {
		if user := a.stage[index].User; user != "" && user != a.client.User {
			requests = append(requests, class.Request{Kind: class.RequestDemote, User: user})
		}
	}
	for _, request := range requests {
		if sequence, err := a.participant.Submit(a.clock.toLocal(now), request); err == nil {
			a.recorder.RecordForbiddenRequest(now, sequence)
		} else {
			a.group.counters.FailedInterruptionCount++
		}
	}
}

// competition is the bulk flows on one direction of a client's link during one period.
type competition struct {
	path       *netem.Path
	start, end time.Duration
	flowCount  int
	flows      []*netem.Flow
	// classBytes and flowBytes are the totals at the last call of advanceCompetitions.
	classBytes, flowBytes uint64
}

func listCompetitions(client *scenario.Client, accessLink *netem.Link) (competitions []competition) {
	for _, period := range client.LinkPeriods {
		for _, c := range []competition{
			{path: &accessLink.Down, flowCount: period.CompetingFlowCount}, {path: &accessLink.Up, flowCount: period.CompetingUploadCount},
		} {
			c.start, c.end = period.Start, period.End
			if c.flowCount > 0 {
				competitions = append(competitions, c)
			}
		}
	}
	return competitions
}

// advanceCompetitions runs the competing flows, and counts what they and the class get through the link.
func (a *Actor) advanceCompetitions(now timeline.Instant) timeline.Instant {
	deadline, at := timeline.Never, now.Sub(trueOrigin)
	for index := range a.competitions {
		c := &a.competitions[index]
		if at < c.start {
			deadline = min(deadline, toTrueTime(c.start))
		}
		if at < c.start || at >= c.end {
			continue
		}
		classBytes, flowBytes := c.path.GetStats().DeliveredBytes, uint64(0)
		for len(c.flows) < c.flowCount {
			c.flows, c.classBytes = append(c.flows, netem.NewFlow(c.path)), classBytes
		}
		for _, flow := range c.flows {
			deadline = min(deadline, toTrueTime(flow.Advance(at))+1)
			flowBytes += flow.DeliveredBytes
		}
		counters := &a.group.counters.Competitions[a.client.LinkClass]
		counters.ClassBytes += classBytes - c.classBytes
		counters.FlowBytes += flowBytes - c.flowBytes
		c.classBytes, c.flowBytes = classBytes, flowBytes
	}
	return deadline
}

// findCapLifts returns the times at which the cap of the client's downlink rises.
func findCapLifts(client *scenario.Client, accessLink *netem.Link) (times []timeline.Instant) {
	for _, at := range client.GetLinkChangeTimes() {
		before, after := accessLink.Down.GetParams(at-1).BitsPerSecond, accessLink.Down.GetParams(at).BitsPerSecond
		if before != 0 && (after > before || after == 0) && at > client.JoinAt {
			times = append(times, toTrueTime(at))
		}
	}
	return times
}
