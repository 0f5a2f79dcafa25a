package participant

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A session that reaches a core within maxOrdinaryConnectionDelay counts as the newest, whatever its number.
const maxOrdinaryConnectionDelay = time.Second

// advanceStamping stamps the new events and tells every core.
func (p *Participant) advanceStamping(now timeline.Instant) {
	p.startedAt = cmp.Or(p.startedAt, now)
	if p.firstTeacher == 0 {
		p.firstTeacher, p.connectionDelay = p.stamper.GetTeacher(), now.Sub(p.startedAt)
	}
	switch clock := &p.upstream.Clock; {
	case !clock.IsSet():
	case p.stamper.IsReplaced(clock.GetClassTime(p.startedAt)) || p.wasReplacedWhileConnecting():
		p.dismissal = wire.DismissalReplaced
	default:
		p.stamper.Advance(clock.GetClassTime(now))
		p.sendStampingState(now)
	}
}

// wasReplacedWhileConnecting reports whether the first teacher that this session saw had joined while this one waited for a
// core. It compares no class times, because the class clock can step in such an outage.
func (p *Participant) wasReplacedWhileConnecting() bool {
	own := p.config.Identity.Session
	lead := link.GetSessionTime(p.firstTeacher) - link.GetSessionTime(own)
	return p.firstTeacher > own && p.connectionDelay > max(lead, maxOrdinaryConnectionDelay)
}

func (p *Participant) sendStampingState(now timeline.Instant) {
	for _, source := range p.routes.getCoreSources() {
		source.SendStampingState(now, p.isClosed || source == p.routes.getPrimaryCore(), &p.stamper.Output)
	}
}
