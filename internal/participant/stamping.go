package participant

import (
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// newStamper returns the teacher's stamper, which upstream tells the head of the log.
func (p *Participant) newStamper() *stamping.Stamper {
	stamper := stamping.NewStamper(p.config.Identity.Session, p.config.EpochStore)
	p.upstream.HandleHead = stamper.HandleHead
	return stamper
}

// advanceStamping stamps the new events and tells every core.
func (p *Participant) advanceStamping(now timeline.Instant) {
	if p.startedAt == 0 {
		p.startedAt = now
	}
	if !p.upstream.Clock.IsSet() {
		return
	}
	p.stamper.JoinedAt = p.upstream.Clock.GetClassTime(p.startedAt)
	if p.stamper.IsReplaced() {
		p.dismissal = wire.DismissalReplaced
		return
	}
	p.stamper.Advance(p.upstream.Clock.GetClassTime(now))
	for _, source := range p.routes.getCoreSources() {
		source.SendStamps(now, source == p.routes.getPrimaryCore(), p.stamper.Version, &p.stamper.Stamps)
	}
}
