package participant

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A session that reaches a core within maxOrdinaryConnectionDelay counts as the newest, whatever its number.
const maxOrdinaryConnectionDelay = time.Second

// advanceStamping stamps the new events and tells every core.
func (p *Participant) advanceStamping(now timeline.Instant) {
	p.startedAt = cmp.Or(p.startedAt, now)
	p.attestStart(now)
	p.observeTeacher(now)
	switch clock := &p.upstream.Clock; {
	case !clock.IsSet():
	case p.stamper.IsReplaced(clock.GetClassTime(p.startedAt)) || p.hasSuccessor:
		p.dismissal = wire.DismissalReplaced
	default:
		p.stamper.Advance(clock.GetClassTime(now))
		p.sendStampingState(now)
		if len(p.routes.leads) > 0 {
			p.applyRelayedWatermarks(clock.GetClassTime(now))
		}
	}
}

// observeTeacher sets hasSuccessor if the epoch's teacher joined while this session waited for a core or an epoch. It compares no
// class times, because the class clock can step in such an outage.
func (p *Participant) observeTeacher(now timeline.Instant) {
	own, teacher, age := p.config.Identity.Session, p.stamper.GetTeacher(), now.Sub(p.startedAt)
	isNewEpoch := teacher != p.lastTeacher && (p.lastTeacher != 0 || age > maxOrdinaryConnectionDelay)
	// A number that is further ahead comes from a gateway with another clock.
	hasJoinedSince := teacher > own && link.GetSessionTime(teacher)-link.GetSessionTime(own) < age
	p.lastTeacher, p.hasSuccessor = teacher, p.hasSuccessor || isNewEpoch && hasJoinedSince
}

func (p *Participant) sendStampingState(now timeline.Instant) {
	for _, source := range p.routes.getCoreSources() {
		source.SendStampingState(now, p.isClosed || source == p.routes.getPrimaryCore(), &p.stamper.Output)
	}
}

// BeginClose ends the session, and keeps its connections open for the teacher's seal. A driver that can wait goes on calling Advance
// until IsSealDelivered, and then calls Close.
func (p *Participant) BeginClose(now timeline.Instant) {
	if p.isClosed {
		return
	}
	p.isClosed = true
	if p.stamper != nil {
		p.stamper.SealEpoch()
		p.sendStampingState(now)
		p.upstream.Advance(now)
	}
}

// IsSealDelivered reports, after BeginClose, whether a core has acknowledged the seal or there is none to deliver.
func (p *Participant) IsSealDelivered(timeline.Instant) bool {
	return p.stamper == nil || p.stamper.Output.Stamps.Epoch == 0 || len(p.upstream.GetSources()) == 0 ||
		slices.ContainsFunc(p.routes.getCoreSources(), func(core *stream.Source) bool {
			return core.Session != nil && core.Session.GetQueueLength(stream.MessageQueue) == 0
		})
}

// advanceClosed returns the next deadline.
func (p *Participant) advanceClosed(now timeline.Instant) timeline.Instant {
	if p.stamper != nil {
		p.sendStampingState(now)
	}
	return p.upstream.Advance(now)
}
