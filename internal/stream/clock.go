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

// followClock adjusts the class clock to a parent's report. A node's clock never steps back: it
// corrects the parent instead, so the class clock survives as long as any node holds it.
func (u *Upstream) followClock(now timeline.Instant, source *Source, report *wire.Report) {
	path := &source.Session.Path
	if !path.HasSample() {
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
	case !isNode && !u.LeadsClock && timeline.ClassTime(now.Add(offset)).Sub(source.heartbeat.Time) > MaxAudioAge+2*uncertainty:
		// A relay without a path may be left on an abandoned timeline.
		return
	case lead < 0 && isNode:
		source.isBehind = true
		return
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

// rewindStream forgets every time of the abandoned timeline. Events keep their indexes.
func (u *Upstream) rewindStream() {
	u.heartbeatTime, u.hasRewound = 0, true
	clear(u.Merger.streams[:])
}

// TakeRewind reports once that a person's class clock has stepped back, which happens only if every
// node that held it has restarted. The owner must then restart playout. The sources reconnect, because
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
