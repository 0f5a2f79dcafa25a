package sim

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/participant"
)

// logInterval separates the status lines of a debugged client.
const logInterval = 100 * time.Millisecond

var phaseNames = map[participant.Phase]string{
	participant.PhaseConnecting: "connecting", participant.PhaseAudience: "audience", participant.PhaseInvited: "invited",
	participant.PhaseOnStage: "on-stage", participant.PhaseReturning: "returning", participant.PhaseEnded: "ended",
}

func (s *simulation) writeLog(format string, arguments ...any) {
	if s.options.Debug != nil {
		_, _ = fmt.Fprintf(s.options.Debug, "%8.3f %s\n", s.kernel.GetTime().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// logClient describes a client, and schedules a line on its status and its link for every logInterval.
func (s *simulation) logClient(a *actor.Actor) {
	client, accessLink := a.GetClient(), a.GetLink()
	s.writeLog("%s class=%s region=%s layers=%d join=%v clock=%v%+.0fppm link=%v %+v", client.User,
		s.plan.Classes[client.ClassIndex].Name, s.plan.Scenario.Cluster.Regions[client.RegionIndex], client.LayerCount,
		client.JoinAt, client.ClockOffset, client.ClockDriftPPM, client.LinkName, accessLink.Down.GetParams(0))

	up, down := pathSampler{path: &accessLink.Up}, pathSampler{path: &accessLink.Down}
	var logStatus func()
	logStatus = func() {
		now := s.kernel.GetTime()
		if status, isPresent := a.GetStatus(kernel.Origin.Add(now)); isPresent {
			s.writeLog("%s %-10s node=%d delay=%dms rtt=%dms loss=%.2f down[%s] up[%s]", client.User, phaseNames[status.Phase],
				status.Node, status.Delay.Milliseconds(), status.RoundTripTime.Milliseconds(), status.LossRate,
				down.describeInterval(now), up.describeInterval(now))
		}
		s.kernel.Schedule(now+logInterval, logStatus)
	}
	s.kernel.Schedule(client.JoinAt.Truncate(logInterval)+logInterval, logStatus)
}

// pathSampler reports the traffic of a path between two calls.
type pathSampler struct {
	path     *netem.Path
	previous netem.Stats
}

func (p *pathSampler) describeInterval(now time.Duration) string {
	current, previous := p.path.GetStats(), p.previous
	p.previous = current
	return fmt.Sprintf("%.0fkbit/s sent=%d lost=%d queue_drops=%d queue=%dms",
		float64(current.SentBytes-previous.SentBytes)*8/1000/logInterval.Seconds(), current.SentPackets-previous.SentPackets,
		current.LostPackets-previous.LostPackets, current.QueueDrops-previous.QueueDrops, p.path.GetQueueDelay(now).Milliseconds())
}

// logNodes writes the counters of each node's latest incarnation.
func (s *simulation) logNodes() {
	for _, n := range s.cluster.nodes {
		for index, worker := range n.workers {
			s.writeLog("node %d relay %s worker %d %+v", n.ID, n.Region, index, worker.GetStats())
		}
		if n.core != nil {
			s.writeLog("node %d core %s %+v", n.ID, n.Region, n.core.GetStats())
		}
		if n.replica != nil {
			s.writeLog("node %d floor %s %+v", n.ID, n.Region, n.replica.GetStatus())
		}
	}
}
