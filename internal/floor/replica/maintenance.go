package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// EndedClassLifetime is how long a class stays in memory after its end, for late requests and reports. Every replica
	// measures it, stores it and tells its peers, so neither a change of leader nor a restart starts it again.
	EndedClassLifetime    = 15 * time.Minute
	archivalCheckInterval = 10 * time.Second
	// fullEndedClassLifetime applies while memory is full. It still covers the last reports of visits.
	fullEndedClassLifetime = 2 * attendance.MaxReportDelay
	// minRestartLifetime remains of a lifetime that a replica resumes from its disk, so that nodes with late reports can reconnect.
	minRestartLifetime = time.Minute
)

// maintenance proposes the entries of a shard that no client asks for: ticks, and the archival of ended classes.
type maintenance struct {
	group *group
	// leaderTerm is the last term in which this replica has led with a current state.
	leaderTerm uint64
	// tickTerm is the term of this replica's last tick.
	tickTerm uint64
	// peerAges holds each peer's last report. Its ages do not advance, so that a step of this replica's clock does not change them.
	peerAges map[link.NodeID]peerEndAges
	// endTimes holds the earliest instant at which this replica or a majority saw each ended class.
	endTimes                    map[class.ID]timeline.Instant
	nextArchivalCheck, nextTick timeline.Instant
	// needsPeerAges is set if the last check found an archival due by this leader's clock alone. A peer's report then repeats it.
	needsPeerAges bool
	// storedAges is what the disk had at the start, until the first runTimers.
	storedAges endAges
	// coreStatuses go with the next tick.
	coreStatuses []availability.CoreStatus
	commitProbe  commitProbe
}

// isCurrentLeader reports whether this replica leads, and has applied an entry of its own term.
func (g *group) isCurrentLeader() bool {
	return g.election.isLeader && g.appliedTerm == g.hardState.GetTerm()
}

func (m *maintenance) runTimers(now timeline.Instant) {
	g := m.group
	shard, isShard := g.machine.(shardMachine)
	if !isShard {
		return
	}
	m.resumeStoredAges(now)
	m.commitProbe.runTimers(now, g)
	if g.isCurrentLeader() && m.leaderTerm != g.appliedTerm {
		// The reports of visits that have waited for a leader precede the archival of their class.
		m.leaderTerm, m.nextArchivalCheck, m.needsPeerAges = g.appliedTerm, now.Add(archivalCheckInterval), false
	}
	if g.isCurrentLeader() && now >= m.nextTick {
		// The delay of this timer must not add up, because ticks measure the duration of a quiz.
		m.nextTick = max(m.nextTick, now.Add(-tickInterval)).Add(availability.TickInterval)
		g.runOnMachine(func(timeline.Instant) {
			hasRunningClass, cores := shard.HasRunningClass(), shard.ListWatchedCores()
			g.runOnNode(func(now timeline.Instant) { m.proposeTick(now, hasRunningClass, cores) })
		})
	}
	// A check before the log is replayed would discard the endTimes that peers have sent.
	m.nextArchivalCheck = cmp.Or(m.nextArchivalCheck, now.Add(archivalCheckInterval))
	if now >= m.nextArchivalCheck {
		m.nextArchivalCheck = now.Add(archivalCheckInterval)
		g.runOnMachine(func(timeline.Instant) {
			ended := shard.ListEndedClasses()
			g.runOnNode(func(now timeline.Instant) { m.proposeArchivals(now, ended) })
		})
	}
}

// proposeTick also asks cores for the statuses that the next tick carries.
func (m *maintenance) proposeTick(now timeline.Instant, hasRunningClass bool, cores []link.NodeID) {
	g := m.group
	if !g.isCurrentLeader() {
		return
	}
	m.commitProbe.isActive = hasRunningClass
	tick := floor.Batch{IsTick: true, CoreStatuses: m.coreStatuses, BackloggedClasses: g.admission.listBackloggedClasses(now)}
	if m.tickTerm == g.appliedTerm {
		tick.AppliedIndex = g.appliedIndex
	}
	m.tickTerm = g.appliedTerm
	if len(tick.CoreStatuses) > 0 || hasRunningClass {
		g.handleProposal(now, link.Address{Node: g.node.config.Self}, floor.MessageDeferredProposal, floor.EncodeBody(&tick))
	}
	m.coreStatuses = nil
	unixSeconds := g.capacity.getGroupConditions(now).UnixSeconds
	query := availability.CoreQuery{UnixSeconds: unixSeconds, LogEpoch: floor.GetLogEpoch(g.hardState.GetTerm())}
	for _, core := range cores {
		g.sendMessage(core, floor.MessageCoreQuery, &query)
	}
}

// handleCoreStatus keeps the newest status of each core.
func (m *maintenance) handleCoreStatus(_ timeline.Instant, core link.NodeID, status *availability.CoreStatus) {
	status.Node = core
	m.coreStatuses = append(slices.DeleteFunc(m.coreStatuses, func(older availability.CoreStatus) bool { return older.Node == core }),
		*status)
}

func (m *maintenance) proposeArchivals(now timeline.Instant, ended []class.ID) {
	g, lifetime := m.group, EndedClassLifetime
	if g.capacity.getGroupConditions(now).IsMemoryFull {
		lifetime = fullEndedClassLifetime
	}
	var batch floor.Batch
	endTimes := make(map[class.ID]timeline.Instant)
	m.needsPeerAges = false
	for _, id := range ended {
		endTimes[id] = cmp.Or(m.endTimes[id], now)
		age := now.Sub(endTimes[id])
		switch {
		case !g.isCurrentLeader() || m.leaderTerm != g.appliedTerm || age < lifetime:
		case m.getMajorityAge(id, age) < lifetime:
			m.needsPeerAges = true
		default:
			batch.Archivals = append(batch.Archivals, id)
		}
	}
	needsWrite := len(m.endTimes)+len(endTimes) > 0
	m.endTimes = endTimes
	if needsWrite {
		g.node.storage.putEndAges(g.id, m.getEndAges(now))
	}
	for _, peer := range g.peers {
		m.sendEndAges(now, peer)
	}
	if len(batch.Archivals) > 0 {
		g.handleProposal(now, link.Address{Node: g.node.config.Self}, floor.MessageDeferredProposal, floor.EncodeBody(&batch))
	}
}

// endAges is the body of a floor.MessageEndAges, and the value of newEndAgesKey. It has durations, because no wall clock may bring an
// archival forward.
type endAges struct {
	LogEpoch link.LogEpoch `cbor:"1,keyasint,omitempty"`
	Classes  []endAge      `cbor:"2,keyasint"`
}

type endAge struct {
	Class class.ID      `cbor:"1,keyasint"`
	Age   time.Duration `cbor:"2,keyasint"`
}

func (m *maintenance) getEndAges(now timeline.Instant) *endAges {
	ages := endAges{LogEpoch: floor.GetLogEpoch(m.group.hardState.GetTerm())}
	for _, id := range slices.Sorted(maps.Keys(m.endTimes)) {
		ages.Classes = append(ages.Classes, endAge{id, now.Sub(m.endTimes[id])})
	}
	return &ages
}

func (m *maintenance) sendEndAges(now timeline.Instant, peer link.NodeID) {
	if len(m.endTimes) > 0 {
		m.group.sendMessage(peer, floor.MessageEndAges, m.getEndAges(now))
	}
}

// resumeStoredAges does not count the time for which the replica was down, which only a wall clock has measured.
func (m *maintenance) resumeStoredAges(now timeline.Instant) {
	if m.storedAges.LogEpoch == floor.GetLogEpoch(m.group.hardState.GetTerm()) {
		for _, ended := range m.storedAges.Classes {
			endedAt := now.Add(-min(ended.Age, EndedClassLifetime-minRestartLifetime))
			m.endTimes[ended.Class] = min(endedAt, cmp.Or(m.endTimes[ended.Class], now))
		}
	}
	m.storedAges = endAges{}
}

type peerEndAges struct {
	logEpoch link.LogEpoch
	ages     map[class.ID]time.Duration
}

// getMajorityAge returns the largest age of the end of id that a majority has reached, so that no minority's clocks decide it.
// It ignores the reports of another log epoch, because a rollback can drop an end.
func (m *maintenance) getMajorityAge(id class.ID, ownAge time.Duration) time.Duration {
	g := m.group
	ages := make([]time.Duration, len(g.peers), len(g.peers)+1)
	for index, peer := range g.peers {
		if report := m.peerAges[peer]; report.logEpoch == floor.GetLogEpoch(g.hardState.GetTerm()) {
			ages[index] = report.ages[id]
		}
	}
	ages = append(ages, ownAge)
	slices.Sort(ages)
	return ages[len(ages)-g.getMajority()]
}

func (m *maintenance) handleEndAges(now timeline.Instant, peer link.NodeID, received *endAges) {
	if received.LogEpoch != floor.GetLogEpoch(m.group.hardState.GetTerm()) {
		return
	}
	if m.needsPeerAges {
		m.nextArchivalCheck = now
	}
	if m.peerAges == nil {
		m.peerAges = map[link.NodeID]peerEndAges{}
	}
	ages := make(map[class.ID]time.Duration, len(received.Classes))
	m.peerAges[peer] = peerEndAges{received.LogEpoch, ages}
	for _, ended := range received.Classes {
		ages[ended.Class] = ended.Age
		ownAge := now.Sub(cmp.Or(m.endTimes[ended.Class], now))
		m.endTimes[ended.Class] = now.Add(-max(ownAge, m.getMajorityAge(ended.Class, ownAge)))
	}
}
