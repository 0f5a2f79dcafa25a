package participant

import (
	"cmp"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// advanceStamping stamps the new events and tells every core.
func (p *Participant) advanceStamping(now timeline.Instant) {
	p.startedAt = cmp.Or(p.startedAt, now)
	switch clock := &p.upstream.Clock; {
	case !clock.IsSet():
	case p.stamper.IsReplaced(clock.GetClassTime(p.startedAt)):
		p.dismissal = wire.DismissalReplaced
	default:
		p.stamper.Advance(clock.GetClassTime(now))
		p.sendStampingState(now)
	}
}

func (p *Participant) sendStampingState(now timeline.Instant) {
	for _, source := range p.routes.getCoreSources() {
		source.SendStampingState(now, p.isClosed || source == p.routes.getPrimaryCore(), &p.stamper.Output)
	}
}
