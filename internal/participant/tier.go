package participant

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// The standby takes over when it has delivered for this long while the first source stays late.
	// A burst silences both, and at its end either may be heard first.
	cleanTakeoverDelay = 60 * time.Millisecond
	lossyTakeoverDelay = 120 * time.Millisecond
	// firstHeartbeatTimeout, plus a round trip, is the time for a new subscription to deliver.
	firstHeartbeatTimeout = 700 * time.Millisecond
	// dialHeadStart is how long the first source may take to connect before the standby is used.
	dialHeadStart = 1500 * time.Millisecond
	// A core has few handshakes to serve, so on a clean link it gets a shorter one.
	cleanCoreHeadStart = 600 * time.Millisecond
	// A dial counts as a standby for dialTimeout, and for handshakeTimeout once the node has answered, because
	// further handshakes would only add to the load of busy relays. It goes on while no other source works.
	dialTimeout      = 2500 * time.Millisecond
	handshakeTimeout = 6 * time.Second
	// While no source works, the next candidate is dialed if the previous one has not answered in this time.
	cleanAnswerTimeout = 200 * time.Millisecond
	lossyAnswerTimeout = 350 * time.Millisecond
	// pathTimeout is the heartbeat age at which a parent that still answers is replaced.
	pathTimeout = 2 * time.Second
	// slowLateAge applies where a mistaken trial would make the first source later still: on a narrow link,
	// and between overloaded relays, whose ticks are longer than lateAge.
	slowLateAge = 600 * time.Millisecond
	// maxStallAllowance bounds how much a stall of the client itself delays the detection of a failure.
	maxStallAllowance = 400 * time.Millisecond
	// moveTimeout bounds an attempt to move to a better parent.
	moveTimeout = 4 * time.Second
	// maxMoveShift bounds the doubling of the delay between moves.
	maxMoveShift = 3
)

// tierTimers distinguishes relays from cores. Each delay is drawn from one to three times its value.
type tierTimers struct {
	// When the first source's heartbeat is lateAge old, the standby sends the teacher's audio too. A
	// burst of loss also triggers that, at the cost of a few duplicate frames.
	lateAge time.Duration
	// standbyDelay precedes the dial of a new standby, and moveDelay a move to the home node.
	standbyDelay, moveDelay time.Duration
}

var (
	// Thousands of viewers lose the same relay, so their handshakes and moves are spread out.
	relayTimers = tierTimers{lateAge: 200 * time.Millisecond, standbyDelay: 1500 * time.Millisecond, moveDelay: 15 * time.Second}
	coreTimers  = tierTimers{lateAge: 120 * time.Millisecond, standbyDelay: 400 * time.Millisecond, moveDelay: 500 * time.Millisecond}
)

type candidate struct {
	node link.NodeID
	// droppedAt is when the node was last given up, or 0.
	droppedAt timeline.Instant
}

// tier holds the sources of one kind, relays or cores, and keeps one working standby among them.
type tier struct {
	upstream *stream.Upstream
	timers   *tierTimers
	policy   stream.Policy
	// Relays at even indexes of candidates are in the viewer's region, and the others outside it.
	candidates []candidate
	// sources[0] is the one to take media from.
	sources []*stream.Source
	// home is the node to move to when there is no hurry, or 0. destination is set during a move.
	home, destination link.NodeID
	moveShift         uint8
	// Each of these is 0 unless it is pending. moveAt starts a move, or abandons the one in progress.
	takeoverAt, standbyAt, replaceAt, moveAt timeline.Instant
	isLate                                   bool
	// successor is the source that is about to replace a first source that still works, or nil.
	successor *stream.Source
	// minLateAge spares a lossy link the trials that its playout delay makes unnecessary.
	minLateAge time.Duration
	// stallAllowance is the recent time for which the client itself did not run, and so read no heartbeat.
	stallAllowance time.Duration
	// standby is the result of findStandby in the last update.
	standby *stream.Source
	// seed differs between sessions, and drawCount numbers the values drawn from it.
	seed, drawCount uint64
}

func (t *tier) addCandidate(node link.NodeID) {
	if t.findCandidate(node) < 0 {
		t.candidates = append(t.candidates, candidate{node: node})
	}
}

func (t *tier) findCandidate(node link.NodeID) int {
	return slices.IndexFunc(t.candidates, func(c candidate) bool { return c.node == node })
}

func (t *tier) findSource(node link.NodeID) *stream.Source {
	for _, source := range t.sources {
		if source.GetTarget().Node == node {
			return source
		}
	}
	return nil
}

func (t *tier) addSource(node link.NodeID) {
	t.sources = append(t.sources, t.upstream.AddSource(link.Address{Node: node}, t.policy))
}

// openSources dials the home node, or else the first candidate, and a standby.
func (t *tier) openSources() {
	if t.findCandidate(t.home) >= 0 {
		t.addSource(t.home)
	} else if len(t.candidates) > 0 {
		t.addSource(t.candidates[0].node)
	}
	t.isLate, t.successor, t.destination, t.takeoverAt, t.standbyAt, t.moveAt = false, nil, 0, 0, 0, 0
	// Two handshakes at once would fill a narrow link before the first frame, so a relay's standby waits.
	if len(t.sources) > 0 && t.hasCores() {
		t.dialStandby(false)
	}
}

func (t *tier) closeSources() {
	for _, source := range t.sources {
		t.upstream.RemoveSource(source)
	}
	t.sources, t.standby = nil, nil
}

// drawDelay returns a duration from base to three times base, which differs between sessions.
func (t *tier) drawDelay(base time.Duration) time.Duration {
	t.drawCount++
	return base + time.Duration(t.getRandom(t.drawCount)%uint64(2*base))
}

// getRandom returns the value at index of a SplitMix64 sequence, because the package may use no global randomness.
func (t *tier) getRandom(index uint64) uint64 {
	x := t.seed + index*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func isUsable(now timeline.Instant, source *stream.Source) bool {
	return source.IsResponsive(now) && !source.GetState().IsDraining && source.GetHeartbeatAge(now) < pathTimeout
}

func isDialing(now timeline.Instant, source *stream.Source) bool {
	age := source.GetAge(now)
	return source.Session == nil && (age < dialTimeout || age < handshakeTimeout && source.IsAnswered())
}

// isIndependent reports whether node is unlikely to fail together with the first source.
func (t *tier) isIndependent(node link.NodeID) bool {
	return t.findCandidate(node)%2 != t.findCandidate(t.sources[0].GetTarget().Node)%2
}

// findStandby returns the best usable source after the first, or nil.
func (t *tier) findStandby(now timeline.Instant) (standby *stream.Source) {
	if t.hasCores() {
		return t.findCoreStandby(now)
	}
	for _, source := range t.sources[1:] {
		if isUsable(now, source) && (standby == nil || !t.isIndependent(standby.GetTarget().Node)) {
			standby = source
		}
	}
	return standby
}

// findUnusedCandidate returns the matching candidate without a source that was given up longest ago, or 0.
func (t *tier) findUnusedCandidate(matches func(link.NodeID) bool) link.NodeID {
	var best candidate
	for _, c := range t.candidates {
		if t.findSource(c.node) == nil && matches(c.node) && (best.node == 0 || c.droppedAt < best.droppedAt) {
			best = c
		}
	}
	return best.node
}

// dialStandby dials the unused candidate that was given up longest ago. Among those never given up, it prefers
// one that is independent of the first source or, with prefersSameSide, one that is not.
func (t *tier) dialStandby(prefersSameSide bool) {
	node := t.findUnusedCandidate(func(node link.NodeID) bool {
		return t.isIndependent(node) != prefersSameSide && t.candidates[t.findCandidate(node)].droppedAt == 0
	})
	if node == 0 {
		node = t.findUnusedCandidate(func(link.NodeID) bool { return true })
	}
	if node != 0 {
		t.addSource(node)
	}
}

func (t *tier) promoteSource(source *stream.Source) {
	index := slices.Index(t.sources, source)
	t.sources[0], t.sources[index] = source, t.sources[0]
	t.isLate, t.successor, t.destination, t.takeoverAt, t.moveAt = false, nil, 0, 0, 0
}

// chooseSource replaces a first source that is late, draining or not the home node, once another
// delivers. The tier has been in use since usedSince, and current carries the media now.
func (t *tier) chooseSource(now, usedSince timeline.Instant, current *stream.Source) {
	first := t.sources[0]
	headStart := dialHeadStart
	if t.hasCores() && t.upstream.GetLossRate() < stream.CleanLossRate {
		headStart = cleanCoreHeadStart
	}
	hasHeadStart := first.Session == nil && first != current && now.Sub(usedSince) < headStart
	lateAge := max(t.timers.lateAge, t.minLateAge)
	t.standby = t.findStandby(now)
	isOverloaded := first.GetState().IsOverloaded && !t.hasCores() && (t.standby == nil || t.standby.GetState().IsOverloaded)
	if capacity := t.upstream.GetCapacity(); capacity > 0 && capacity < stream.NarrowCapacity || isOverloaded {
		lateAge = slowLateAge
	}
	if !t.isLate {
		lateAge += t.stallAllowance
	}
	t.isLate = !hasHeadStart && first.GetHeartbeatAge(now) > lateAge+getFirstHeartbeatAllowance(now, first)
	if witness := t.findWitness(now); witness != nil && !hasHeadStart {
		t.promoteSource(witness)
		return
	}
	t.planMove(now)
	var next *stream.Source
	for _, source := range t.sources[1:] {
		if t.isOnTrial(source) && source.IsDelivering(now, t.timers.lateAge) && (next == nil || next.GetState().IsDraining) {
			next = source
		}
	}
	switch {
	case next == nil:
		t.takeoverAt = 0
	case t.takeoverAt == 0 && next.Session.IsLossy() && next != t.successor:
		t.takeoverAt = now.Add(lossyTakeoverDelay)
	case t.takeoverAt == 0:
		t.takeoverAt = now.Add(cleanTakeoverDelay)
	case now < t.takeoverAt:
	case next.Session.IsLossy() && next != t.successor && !next.IsDelivering(now, now.Sub(t.takeoverAt)+wire.HeartbeatInterval):
		// One heartbeat between two bursts is no evidence.
	default:
		if first.GetTarget().Node == t.home && next.GetTarget().Node == t.destination {
			t.home = t.destination
		}
		t.promoteSource(next)
	}
}

// getTrialTime returns for how long a standby on a lossy link has delivered in place of the first source.
func (t *tier) getTrialTime(now timeline.Instant) time.Duration {
	if t.takeoverAt == 0 {
		return 0
	}
	return lossyTakeoverDelay - t.takeoverAt.Sub(now)
}

// isOnTrial reports whether source, which is not the first, must send the teacher's audio.
func (t *tier) isOnTrial(source *stream.Source) bool {
	return t.isLate && (!t.hasCores() || t.standby == nil || source == t.standby) || source == t.successor
}

// planMove sets successor and destination.
func (t *tier) planMove(now timeline.Instant) {
	first := t.sources[0]
	t.successor = nil
	home := t.home
	if home == first.GetTarget().Node && first.GetState().IsOverloaded && !t.hasCores() {
		// Renewals add the relays that have joined since, so these get their share.
		home = t.candidates[t.getRandom(0)%uint64(len(t.candidates))].node
	}
	switch {
	case first.GetState().IsDraining:
		t.successor, t.destination, t.moveAt = t.standby, 0, 0
	case home == 0 || home == first.GetTarget().Node:
		t.destination, t.moveAt = 0, 0
	case t.moveAt == 0 || t.destination != 0 && now >= t.moveAt:
		// The delay doubles with each attempt, so that a flapping node draws few viewers back.
		t.destination, t.moveAt = 0, now.Add(t.drawDelay(t.timers.moveDelay<<t.moveShift))
		t.moveShift = min(t.moveShift+1, maxMoveShift)
	case t.destination != 0:
		if source := t.findSource(t.destination); isUsable(now, source) && source.Session.Path.HasSample() && !source.GetState().IsOverloaded {
			t.successor = source
		}
	case now >= t.moveAt:
		t.destination, t.moveAt = home, now.Add(moveTimeout)
		// A standby in the viewer's region is home enough for now, and needs no handshake.
		if !t.hasCores() && t.findCandidate(first.GetTarget().Node)%2 == 1 && t.standby != nil && t.isIndependent(t.standby.GetTarget().Node) {
			t.destination = t.standby.GetTarget().Node
		} else if t.findSource(home) == nil {
			t.addSource(home)
		}
	}
}

// idleSources is chooseSource for a tier that carries no media.
func (t *tier) idleSources(now timeline.Instant) {
	t.isLate, t.successor, t.destination, t.takeoverAt, t.moveAt = false, nil, 0, 0, 0
	if first, standby := t.sources[0], t.findStandby(now); standby != nil && !isUsable(now, first) && !isDialing(now, first) {
		t.promoteSource(standby)
	}
}

// maintainStandby dials a standby if none is usable, and closes surplus sources other than current.
func (t *tier) maintainStandby(now timeline.Instant, current *stream.Source) {
	if t.standby = t.findStandby(now); t.hasCores() {
		t.connectCores(now)
		return
	}
	first, standby := t.sources[0], t.standby
	hasIndependentStandby := standby != nil && t.isIndependent(standby.GetTarget().Node)
	if len(t.sources) == 2 && hasIndependentStandby {
		t.standbyAt = 0
		return
	}
	answerTimeout := lossyAnswerTimeout
	if t.upstream.GetLossRate() < stream.CleanLossRate {
		answerTimeout = cleanAnswerTimeout
	}
	// While the first source is in doubt the fault may be the client's own link, after which the
	// existing connections recover soonest.
	mayClose := !t.isLate && first.IsResponsive(now)
	// hasLiveDial excludes the dials of nodes that are probably dead.
	hasDial, hasLiveDial := false, false
	for index := len(t.sources) - 1; index > 0; index-- {
		source := t.sources[index]
		node := source.GetTarget().Node
		switch {
		case isDialing(now, source) && (!mayClose || standby == nil || !hasIndependentStandby && t.isIndependent(node)):
			hasDial, hasLiveDial = true, hasLiveDial || source.GetAge(now) < answerTimeout || source.IsAnswered()
		case mayClose && source != standby && source != current && node != t.destination && source.IsReleased(now):
			if !isUsable(now, source) && !isDialing(now, source) {
				t.candidates[t.findCandidate(node)].droppedAt = now
			}
			t.upstream.RemoveSource(source)
			t.sources = slices.Delete(t.sources, index, index+1)
		}
	}
	// A standby that answers but has no heartbeats means a fault near the cores, which all viewers share.
	isFirstLost := t.isLate || first.Session != nil && !first.IsResponsive(now)
	isUrgent := first.GetState().IsDraining ||
		isFirstLost && !slices.ContainsFunc(t.sources[1:], func(s *stream.Source) bool { return s.IsResponsive(now) })
	switch {
	case hasIndependentStandby || hasLiveDial || hasDial && (standby != nil || !isUrgent):
		t.standbyAt = 0
	case standby != nil:
		t.replaceDependentStandby(now)
	case isUrgent || t.standbyAt != 0 && now >= t.standbyAt:
		t.standbyAt = 0
		// Once both sides have failed neither is safer, and the handshakes of a wave are spread over both.
		t.dialStandby(len(t.sources) > 1 && isUrgent && t.getRandom(uint64(len(t.sources)))%2 == 0)
	case t.standbyAt == 0:
		t.standbyAt = now.Add(t.drawDelay(t.timers.standbyDelay))
	}
}

// replaceDependentStandby slowly looks for a standby that would survive the loss of the first source's region.
func (t *tier) replaceDependentStandby(now timeline.Instant) {
	if t.replaceAt != 0 && now >= t.replaceAt {
		if node := t.findUnusedCandidate(t.isIndependent); node != 0 {
			t.addSource(node)
		}
	}
	if now >= t.replaceAt {
		t.replaceAt = now.Add(t.drawDelay(t.timers.moveDelay / 2))
	}
}

// getFirstHeartbeatAllowance returns the time that a new subscription needs to bring its first heartbeat.
func getFirstHeartbeatAllowance(now timeline.Instant, source *stream.Source) time.Duration {
	if source.Session == nil || source.IsDelivering(now, stream.SilenceTimeout) {
		return 0
	}
	if source.HasClassClock() && source.GetAge(now) > dialTimeout {
		// The parent has long had the class.
		return source.Session.Path.GetRoundTripTime()
	}
	return firstHeartbeatTimeout + source.Session.Path.GetRoundTripTime()
}
