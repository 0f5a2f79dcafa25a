package participant

import (
	"time"

	"zuhra.academy/classroom/internal/participant/playout"
	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// getSteadyHeartbeatAge returns the age that leaves the selector two updates before the relay of session can count as late.
func getSteadyHeartbeatAge(session *stream.Session) time.Duration {
	lateAge := relayMaxAge
	if session != nil && session.GetPeerLongTick() > 0 && !session.IsLossy() {
		lateAge = getBatchTimeout(session)
	}
	return lateAge - 2*wire.HeartbeatInterval
}

// lightUpdateInterval is the time between two updates of a light viewer's routes while its relay delivers.
const lightUpdateInterval = 400 * time.Millisecond

// steadyPeriod is a time in which a viewer's goal, phase and routes need no update, so that Advance only plays and
// acknowledges. Any chunk other than a frame ends it (journal/decisions/client-schedule.md). For a light viewer, a heartbeat
// before updateAt extends it instead.
type steadyPeriod struct {
	// end is 0 outside a period. goal and controlChunkCount are the values at its start.
	end, updateAt     timeline.Instant
	goal              playout.Goal
	controlChunkCount uint32
}

// requestUpdate makes the next Advance update the routes.
func (p *Participant) requestUpdate() { p.networkDueAt, p.steady.end = 0, 0 }

// startSteadyPeriod follows an update of the routes. It does nothing unless the primary delivers and no request is pending.
func (p *Participant) startSteadyPeriod(now timeline.Instant, goal playout.Goal) {
	source := p.routes.getSource()
	if p.config.CoalescesFrames && p.phase == PhaseAudience && source != nil &&
		p.routes.selector.GetState() == selection.StateSteady && p.outbox.IsEmpty() {
		p.steady = steadyPeriod{goal: goal}
		if p.extendSteadyPeriod(now); p.config.FrameJudge != nil {
			p.steady.updateAt = now.Add(lightUpdateInterval)
		}
	}
}

// extendSteadyPeriod makes the period last until the newest heartbeat is nearly late.
func (p *Participant) extendSteadyPeriod(now timeline.Instant) {
	source := p.routes.getSource()
	p.steady.end = now.Add(getSteadyHeartbeatAge(source.Session) - source.GetHeartbeatAge(now))
	p.steady.controlChunkCount = p.upstream.GetControlChunkCount()
}

// advanceSteadyPeriod is Advance within a steady period. It returns false if the period is over.
func (p *Participant) advanceSteadyPeriod(now timeline.Instant) (deadline timeline.Instant, isSteady bool) {
	if now < p.steady.updateAt && p.steady.controlChunkCount != p.upstream.GetControlChunkCount() {
		p.extendSteadyPeriod(now)
	}
	if now >= p.steady.end || p.steady.controlChunkCount != p.upstream.GetControlChunkCount() {
		return 0, false
	}
	if deadline = p.player.GetDueTime(); now >= deadline {
		if deadline = p.player.Advance(now, p.upstream.Clock.GetClassTime(now), p.steady.goal); p.player.HasEnded() {
			return 0, false
		}
	}
	if now >= p.networkDueAt {
		p.networkDueAt = p.upstream.Advance(now)
	}
	return min(deadline, p.networkDueAt, p.steady.end), true
}

// AdvancePlayout is Advance for a driver that has datagrams which it has yet to pass on. It only plays.
func (p *Participant) AdvancePlayout(now timeline.Instant) timeline.Instant {
	if p.isClosed || !p.upstream.Clock.IsSet() {
		return now.Add(wire.HeartbeatInterval)
	}
	return p.player.Advance(now, p.upstream.Clock.GetClassTime(now), p.getGoal(now))
}

// GetNetworkDeadline returns the time before which Advance does not use the network, unless another method is called.
func (p *Participant) GetNetworkDeadline() timeline.Instant { return min(p.networkDueAt, p.steady.end) }
