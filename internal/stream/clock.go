package stream

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxLeadError is how far the teacher's clock may be provably ahead of a core's, which refuses frames from the future.
const maxLeadError = 20 * time.Millisecond

// maxAssumedDownlinkDelay bounds the lead of a teacher's clock, by attributing the rest of a long round trip to a queue on the uplink.
// A clock that is behind only makes frames look older, whereas a core refuses those that are over 100 ms ahead.
const maxAssumedDownlinkDelay = 80 * time.Millisecond

const (
	// maxTimelineError is how far a core's past time can be ahead of a clock on the same timeline.
	maxTimelineError = timeline.StepThreshold / 2
	// MaxRelayClockLead is how far a node follows a child relay beyond the times that it can verify. It covers a restart of all cores,
	// during which no time is signed.
	MaxRelayClockLead = time.Minute
)

// followClock adjusts the class clock to a parent's report. A node's clock never steps back behind a time that a core has had: it
// corrects the parent instead, so the class clock survives as long as any node holds it.
func (u *Upstream) followClock(now timeline.Instant, source *Source, report *wire.Report) {
	path := &source.Session.Path
	// Cores follow the teacher, who therefore follows no relay. Only the connections to cores are urgent.
	if !path.HasSample() || u.LeadsClock && !source.policy.IsUrgent {
		return
	}
	// The offset is wrong by at most half of the round trip, which a paused parent inflates.
	offset, uncertainty := path.GetPeerOffset()+report.ClockOffset, path.GetMinRoundTripTime()/2
	if u.LeadsClock && u.Clock.IsSet() && u.Clock.GetOffset(now)-offset > min(uncertainty+maxLeadError, timeline.StepThreshold) {
		source.isBehind = true
		return
	}
	// The teacher may be the only link between two cores, and one that is far ahead would discard its frames.
	isFollowed := source.demand.Active && !source.demand.IsBackup || u.LeadsClock && offset-u.Clock.GetOffset(now) > timeline.StepThreshold
	if u.Clock.IsSet() && !isFollowed {
		return
	}
	if u.LeadsClock {
		offset -= max(uncertainty-maxAssumedDownlinkDelay, 0)
	}
	u.adjustClock(now, source, offset, uncertainty, time.Duration(report.ClockLagMilliseconds)*time.Millisecond)
}

func (u *Upstream) adjustClock(now timeline.Instant, source *Source, offset, uncertainty, parentLag time.Duration) {
	isNode := source.policy.IsProvisioned
	isPrecise := uncertainty < timeline.StepThreshold/2
	switch lead := offset - u.Clock.GetOffset(now); {
	case !u.Clock.IsSet():
		if isNode && !isPrecise {
			return
		}
		u.heartbeatTime = min(u.heartbeatTime, timeline.ClassTime(now.Add(offset)))
	case lead.Abs() <= timeline.StepThreshold:
		if source.IsClockPeer {
			return
		}
	case !isPrecise && (isNode || lead.Abs() < 2*uncertainty):
		return
	case !u.IsClockSource && !u.LeadsClock && timeline.ClassTime(now.Add(offset)).Sub(source.heartbeat.Time) > MaxAudioAge+2*uncertainty:
		// A relay without a path may be left on an abandoned timeline, and one whose clock has jumped has yet to step back.
		return
	case lead < 0 && isNode && !u.isClockDisproved(source, timeline.ClassTime(now.Add(offset))):
		source.isBehind = true
		return
	case lead < 0 && isNode:
		u.Clock.DiscardOffset()
		u.hasRewound = true
	case lead < 0:
		u.rewindStream()
		u.Clock = timeline.Clock{}
	}
	u.Clock.AddMeasurement(now, offset, uncertainty)
	u.Clock.SetSourceLag(parentLag)
	if offset-uncertainty > u.Clock.GetOffset(now) {
		// The clock is provably behind: it has stood still, or a first report waited in a queue. Playout here or
		// below would be late by as much until slewing has caught up.
		u.Clock.FinishSlewing(now)
	}
}

// isClockDisproved reports whether only this node's clock is ahead of parentTime, the reported clock of source: that parent has a
// path to a core with that time, and no parent has sent a later heartbeat.
func (u *Upstream) isClockDisproved(source *Source, parentTime timeline.ClassTime) bool {
	return !u.IsClockSource && parentTime.Sub(source.heartbeat.Time).Abs() < MaxAudioAge &&
		max(u.heartbeatTime, u.GetAttestedTime()).Sub(parentTime) < maxTimelineError
}

// GetAttestedTime returns the newest class time that a core has signed, or 0.
func (u *Upstream) GetAttestedTime() timeline.ClassTime {
	return u.Attestations[wire.AttestationClock].DecodeClassTime()
}

// FollowRelayClock steps a running clock toward reading, the clock of a child relay, which may be stolen. It does so only if a core has
// signed a time that this clock has not reached.
func (u *Upstream) FollowRelayClock(now timeline.Instant, reading timeline.ClassTime) {
	if attested := u.GetAttestedTime(); attested.Sub(u.Clock.GetClassTime(now)) > maxTimelineError {
		u.RaiseClock(now, min(reading, attested.Add(MaxRelayClockLead)), timeline.StepThreshold)
	}
}

// rewindStream forgets every time of the abandoned timeline. Events keep their indexes.
func (u *Upstream) rewindStream() {
	u.heartbeatTime, u.hasRewound = 0, true
	clear(u.Merger.streams[:])
}

// TakeRewind reports once that the class clock has stepped back. A person must then restart playout. The sources reconnect, because
// their parents have positions on the abandoned timeline.
func (u *Upstream) TakeRewind(now timeline.Instant) bool {
	if !u.hasRewound {
		return false
	}
	u.hasRewound = false
	for _, source := range u.sources {
		if source.Session != nil {
			u.host.Network.Close(source.conn)
			source.handleClose(now, source.conn)
			source.dialAt = now
		}
	}
	return true
}

// RaiseClock steps a running clock forward to classTime, a past reading of the class clock from a
// trusted source, if it is more than tolerance behind that.
func (u *Upstream) RaiseClock(now timeline.Instant, classTime timeline.ClassTime, tolerance time.Duration) {
	if u.Clock.IsSet() && classTime.Sub(u.Clock.GetClassTime(now)) > tolerance {
		u.Clock.Adjust(now, classTime.Sub(timeline.ClassTime(now)))
		u.Clock.FinishSlewing(now)
	}
}
