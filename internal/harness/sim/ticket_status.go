package sim

import (
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// ticketStatusDuration stands for an HTTPS request on a new connection.
const ticketStatusDuration = 300 * time.Millisecond

// answerTicketCheck gives the actor at host the relays of a gateway's ticket status, if a gateway is responsive.
func (s *simulation) answerTicketCheck(a *actor.Actor, host *kernel.Host, region string) {
	g := s.cluster.findGateway(region)
	if g == nil || host.GetMachine() == nil {
		return
	}
	var notice wire.Notice
	seed := uint64(s.kernel.GetTime()) + uint64(a.GetClient().Index)
	for _, relay := range g.balancer.SampleLiveRelays(g.host.GetInstant(), seed, wire.MaxNoticeRelayCount) {
		notice.Relays = append(notice.Relays, wire.Endpoint{Node: relay, Domain: s.cluster.domains[relay]})
	}
	host.Call(func(now timeline.Instant) { a.HandleRelayNotice(now, wire.AppendNotice(nil, &notice)) })
}
