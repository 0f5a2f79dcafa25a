package participant

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// This file holds what distinguishes the tier of cores. It connects to all of a class's cores, so that
// media and mutes need no handshake while any core lives.

const (
	// A core's heartbeat is evidence of the first source's failure if it is at least witnessLead ahead of that
	// source's last one, and at most witnessLifetime old.
	witnessLead     = 60 * time.Millisecond
	witnessLifetime = 300 * time.Millisecond
	// witnessHeadStart is how long the standby may take to confirm a failure before the third core is used.
	// It lets the teacher and the speakers choose the same core.
	witnessHeadStart = 100 * time.Millisecond
	// suspectAge is two missed heartbeats, which a clean link hardly ever loses.
	suspectAge = 50 * time.Millisecond
	// coreOutageTimeout is how long a client on stage has no core before it turns to a relay.
	coreOutageTimeout = 2 * time.Second
)

func (t *tier) hasCores() bool { return t.timers == &coreTimers }

// isFirstSuspect reports whether the standby's copies of audio may be the only ones on a clean link, so that
// they need the redundancy of the first source's.
func (t *tier) isFirstSuspect(now timeline.Instant) bool {
	first := t.sources[0]
	return first.Session != nil && !first.Session.IsLossy() && first.GetHeartbeatAge(now) > suspectAge+t.stallAllowance
}

// findCoreStandby returns the first usable core in the class's order that is not the first source, or nil.
func (t *tier) findCoreStandby(now timeline.Instant) *stream.Source {
	for _, c := range t.candidates {
		if source := t.findSource(c.node); source != nil && source != t.sources[0] && isUsable(now, source) {
			return source
		}
	}
	return nil
}

// findWitness returns a core that has lost the first source too, or nil. Its heartbeat proves that the
// client's link works, so the silence is no burst of loss.
func (t *tier) findWitness(now timeline.Instant) *stream.Source {
	first := t.sources[0]
	lateness := first.GetHeartbeatAge(now) - t.timers.lateAge - t.stallAllowance - getFirstHeartbeatAllowance(now, first)
	if !t.hasCores() || lateness <= 0 || !t.upstream.Clock.IsSet() {
		return nil
	}
	oldestTime := max(first.GetHeartbeat().Time.Add(witnessLead), t.upstream.Clock.GetClassTime(now).Add(-witnessLifetime))
	isWitness := func(source *stream.Source) bool {
		heartbeat := source.GetHeartbeat()
		return heartbeat.Time >= oldestTime && heartbeat.TeacherCore != first.GetTarget().Node && isUsable(now, source)
	}
	if t.standby != nil && isWitness(t.standby) {
		return t.standby
	}
	if index := slices.IndexFunc(t.sources[1:], isWitness); index >= 0 && lateness > witnessHeadStart {
		return t.sources[1+index]
	}
	return nil
}

// connectCores dials the remaining core: at once if there is no standby to rely on, and otherwise after
// a delay that keeps its handshake apart from the start of the media.
func (t *tier) connectCores(now timeline.Instant) {
	switch {
	case len(t.sources) == len(t.candidates):
	case t.standbyAt == 0:
		t.standbyAt = now.Add(t.drawDelay(t.timers.standbyDelay))
	case now >= t.standbyAt || t.isLate || t.sources[0].GetState().IsDraining:
		t.standbyAt = 0
		t.dialStandby(false)
	}
}

// changeCores moves the connections of replaced cores to their successors.
func (r *routes) changeCores(now timeline.Instant, notice *wire.Notice) {
	var cores link.Cores
	for index := range cores {
		cores[index] = notice.Cores[index].Node
	}
	mapNode := r.upstream.ChangeCores(now, cores)
	for index := range r.cores.candidates {
		r.cores.candidates[index].node = mapNode(r.cores.candidates[index].node)
	}
	r.generation, r.cores.home, r.cores.destination = notice.Generation, 0, 0
}

// updateTeacherRelays keeps a teacher connected to relays, without media, for as long as it reaches no core.
func (r *routes) updateTeacherRelays(now timeline.Instant) {
	switch {
	case r.coreUsableAt == 0 || slices.ContainsFunc(r.cores.sources, func(source *stream.Source) bool { return source.IsResponsive(now) }):
		r.coreUsableAt = now
		r.relays.closeSources()
	case len(r.relays.sources) == 0 && now.Sub(r.coreUsableAt) > coreOutageTimeout:
		r.relays.openSources()
	}
}

// leaveSilentCores makes a student take media from a relay until a core delivers again. Cores serve nobody who
// was released while offline, so only a relay can tell such a student.
func (r *routes) leaveSilentCores(now timeline.Instant) {
	if !r.isOnCore() || r.current.IsDelivering(now, r.cores.timers.lateAge) {
		r.coreUsableAt = now
	} else if now.Sub(r.coreUsableAt) > coreOutageTimeout && len(r.relays.sources) > 0 {
		r.current = nil
	}
}
