package replica

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	queryInterval      = 50 * time.Millisecond
	maxUnansweredCount = 20
	// markerInterval is the least time between two markers for one incarnation of a peer.
	markerInterval = 250 * time.Millisecond
	// forceLifetime is how long an operator's override lasts, and forceDelay how long it first waits, so that every replica
	// learns of it before one acts on it.
	forceLifetime, forceDelay = 10 * time.Second, time.Second
	// rollbackDelay, from a replica's start, outlasts the time for which clients take the last leader's log epoch for current. A
	// gateway would otherwise issue tickets of that epoch after the rollback.
	rollbackDelay = 500 * time.Millisecond
	// waitingLogDelay is the duration of a recovery after which its cause is logged.
	waitingLogDelay = 5 * time.Second
)

// logPosition is the term and index of a log's last entry.
type logPosition struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// comparePositions is Raft's "more up-to-date" order.
func comparePositions(a, b logPosition) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// recoveryQuery is what a replica sends to its peers until it has caught up.
type recoveryQuery struct {
	Incarnation uint64 `cbor:"1,keyasint"`
	Round       uint64 `cbor:"2,keyasint,omitempty"`
	// IsProbe is set by a replica that has caught up, and asks only for the incarnation. Round is then the version of its history.
	IsProbe bool `cbor:"700,keyasint,omitempty"`
}

// recoveryReport answers Query. With IsMarker, Position is a committed marker, and Term its term.
type recoveryReport struct {
	Query       recoveryQuery `cbor:"1,keyasint"`
	Incarnation uint64        `cbor:"2,keyasint"`
	Term        uint64        `cbor:"3,keyasint"`
	Position    logPosition   `cbor:"4,keyasint"`
	IsMarker    bool          `cbor:"5,keyasint,omitempty"`
	HasLostData bool          `cbor:"6,keyasint,omitempty"`
	// IsForced passes an operator's override on to the other replicas.
	IsForced bool `cbor:"7,keyasint,omitempty"`
	// HasQuorum is set by a leader that can commit a marker, which makes an override unnecessary.
	HasQuorum  bool `cbor:"8,keyasint,omitempty"`
	IsRestored bool `cbor:"9,keyasint,omitempty"`
	// Marker is the committed entry that admitted the replica, which it may not hold yet.
	Marker      logPosition `cbor:"10,keyasint,omitzero"`
	UnixSeconds uint32      `cbor:"11,keyasint,omitempty"`
	// IsUnconfirmedReplacement is set by a new replacement that some peer has never answered.
	IsUnconfirmedReplacement bool `cbor:"13,keyasint,omitempty"`
	// Incarnations is the history of the node that sent Query. Only a replica that has caught up reports it.
	Incarnations []observedIncarnation `cbor:"700,keyasint,omitempty"`
}

// recovery makes a restart safe whatever the disk holds. An old disk looks healthy, so after every start
// a replica takes no part in Raft until it is admitted in one of two ways:
//
//   - A leader commits a marker for this incarnation, without this replica. A candidate that holds a
//     forgotten vote lacks the marker and cannot win, and every forgotten acknowledgement precedes it.
//   - Every replica reports its term and log position, and none restarted during the collection. The
//     reports then include a holder of each committed entry, and every candidate and leader that can
//     still count a forgotten vote or acknowledgement.
//
// Admission yields a term, in which the replica does not vote, and a log position, below which it supports
// no candidate. Both are safe while at most a minority has lost data and not yet caught up. witness.go has a third way,
// for a disk that is shown to be current.
type recovery struct {
	group *group

	isAdmitted, isCaughtUp bool
	required, marker       logPosition
	// origin is the incarnation that this replica may resume, as witness.go defines. It is 0 if there is none, and from the admission on.
	origin uint64
	// hasLostData is set for a damaged or empty disk, and isRestored for one from a backup, until the replica has caught up.
	hasLostData, isRestored, isClearingFlag bool
	// isMajorityLost is set while the reports show that too many replicas have lost their data.
	isMajorityLost bool
	// hasEpochConflict is set while the reports show a log in an epoch that a majority of intact replicas has not reached.
	hasEpochConflict bool

	// round changes when a peer has a new incarnation, which invalidates all earlier reports.
	round        uint64
	incarnations map[link.NodeID]uint64
	reports      map[link.NodeID]*recoveryReport
	// unansweredCounts holds the number of queries since each peer's last report, for the status.
	unansweredCounts  map[link.NodeID]int
	nextQuery         timeline.Instant
	logAt, rollbackAt timeline.Instant

	// commandedUntil is set on the node that got the operator's command, and the others on every replica.
	commandedUntil, forcedFrom, forcedUntil timeline.Instant

	// markers holds the last marker that this replica proposed, as a leader, for each peer.
	markers map[link.NodeID]proposedMarker
}

type proposedMarker struct {
	incarnation uint64
	repeatAt    timeline.Instant
}

func newRecovery(g *group) recovery {
	return recovery{
		group: g, incarnations: make(map[link.NodeID]uint64), reports: make(map[link.NodeID]*recoveryReport),
		markers: make(map[link.NodeID]proposedMarker), unansweredCounts: make(map[link.NodeID]int),
	}
}

// runTimers returns the next deadline.
func (r *recovery) runTimers(now timeline.Instant) timeline.Instant {
	g := r.group
	if r.isCaughtUp {
		r.probeIncarnations(now)
		return timeline.Never
	}
	r.evaluateReports(now)
	if len(r.reports) < len(g.peers) && r.mayResumeIncarnation(now) {
		r.admitReplica(now, g.hardState.GetTerm(), g.lastPosition)
	}
	hasEntries := r.isAdmitted && comparePositions(g.getDurablePosition(), r.required) >= 0
	hasFlag := r.hasLostData || r.isRestored
	if hasEntries && hasFlag && !r.isClearingFlag {
		// A replica that has counted as caught up must not count as lost after a restart.
		r.isClearingFlag = true
		g.node.storage.deleteLossFlag(g.id)
		g.node.storage.runWhenDurable(func(timeline.Instant) { r.hasLostData, r.isRestored = false, false })
	}
	if hasEntries && !hasFlag {
		r.isCaughtUp = true
		g.logger.Info("replica has caught up", slog.Uint64("index", g.lastPosition.Index))
		return timeline.Never
	}
	if r.logAt == 0 {
		r.logAt, r.rollbackAt = now.Add(waitingLogDelay), now.Add(rollbackDelay)
	} else if now >= r.logAt {
		r.logAt = timeline.Never
		status := g.getStatus()
		g.logger.Warn("replica is not serving", slog.String("state", status.DescribeState()))
	}
	if now >= r.nextQuery {
		r.nextQuery = now.Add(queryInterval)
		for _, peer := range g.peers {
			r.sendQuery(peer)
		}
	}
	return r.nextQuery
}

func (r *recovery) sendQuery(peer link.NodeID) {
	r.unansweredCounts[peer]++
	r.group.sendRecoveryQuery(peer, recoveryQuery{Incarnation: r.group.node.incarnation, Round: r.round})
}

// newReport includes what is not durable yet, because a leader has already sent that to its followers.
func (r *recovery) newReport(now timeline.Instant, query recoveryQuery) *recoveryReport {
	g := r.group
	return &recoveryReport{
		Query: query, Incarnation: g.node.incarnation, Term: g.hardState.GetTerm(), Position: g.lastPosition,
		HasLostData: r.hasLostData, IsForced: now < r.commandedUntil, HasQuorum: g.election.hasQuorum(now),
		IsRestored: r.isRestored, Marker: r.marker, UnixSeconds: g.capacity.observeConditions().UnixSeconds,
		IsUnconfirmedReplacement: r.isUnconfirmedReplacement(),
	}
}

func (r *recovery) handleQuery(now timeline.Instant, peer link.NodeID, query *recoveryQuery) {
	g := r.group
	if query.IsProbe {
		g.sendRecoveryReport(peer, &recoveryReport{Query: *query, Incarnation: g.node.incarnation})
		return
	}
	// The report must cover the effects of every message that was stepped before it.
	g.processReady(now)
	r.observeIncarnation(peer, query.Incarnation, true)
	report := r.newReport(now, *query)
	if r.isCaughtUp {
		report.Incarnations = g.node.incarnationHistories[peer].observed
	}
	g.sendRecoveryReport(peer, report)
	if !r.isCaughtUp && r.reports[peer] == nil && r.markers[peer].incarnation != query.Incarnation {
		// The peer has just started, so it has missed the last query.
		r.sendQuery(peer)
	}
	if last := r.markers[peer]; last.incarnation != query.Incarnation || now >= last.repeatAt {
		r.markers[peer] = proposedMarker{incarnation: query.Incarnation, repeatAt: now.Add(markerInterval)}
		if g.election.isLeader {
			g.queueProposal(link.Address{}, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, uint16(peer)),
				query.Incarnation))
		}
	}
}

// isPeerRecovering reports whether the replica with that Raft ID has sent a query recently.
func (r *recovery) isPeerRecovering(now timeline.Instant, id uint64) bool {
	return now < r.markers[link.NodeID(id)].repeatAt.Add(quorumTimeout)
}

// applyMarker admits the marker's replica if this leader committed the marker in its own term.
func (r *recovery) applyMarker(entry *raftpb.Entry, marker []byte) {
	g := r.group
	if len(marker) == markerSize && g.election.isLeader && entry.GetTerm() == g.hardState.GetTerm() {
		g.sendRecoveryReport(link.NodeID(binary.BigEndian.Uint16(marker)), &recoveryReport{
			Query: recoveryQuery{Incarnation: binary.BigEndian.Uint64(marker[2:])}, IsMarker: true,
			Term: entry.GetTerm(), Position: logPosition{Term: entry.GetTerm(), Index: entry.GetIndex()},
		})
	}
}

func (r *recovery) handleReport(now timeline.Instant, peer link.NodeID, report *recoveryReport) {
	if report.Query.IsProbe {
		r.handleProbeAnswer(peer, report)
		return
	}
	if r.group.isOverruledBy(report) {
		r.required, r.marker = report.Position, report.Position
		r.group.node.resetGroup(now, r.group, report.Term)
		return
	}
	if r.isCaughtUp || report.Query.Incarnation != r.group.node.incarnation {
		return
	}
	r.unansweredCounts[peer] = 0
	if !report.IsMarker {
		r.observeIncarnation(peer, report.Incarnation, true)
	}
	r.group.clocks.recordReading(now, peer, report.UnixSeconds)
	if report.IsForced && now >= r.forcedUntil {
		r.startOverride(now)
	}
	switch {
	case report.IsMarker:
		if !r.isAdmitted && (r.group.node.config.Generation != 0 || !r.mayHaveActivePredecessor()) {
			// The reports so far precede the marker.
			r.marker = report.Position
			r.startRound(now)
			r.admitReplica(now, report.Term, report.Position)
		}
	case report.Incarnation != r.incarnations[peer]:
		r.incarnations[peer] = report.Incarnation
		r.startRound(now)
	case report.Query.Round == r.round:
		r.reports[peer] = report
	}
}

func (r *recovery) startRound(now timeline.Instant) {
	r.round++
	r.nextQuery = now
	clear(r.reports)
}

// startOverride starts or extends an override. A new one discards the reports of replicas that may have died since.
func (r *recovery) startOverride(now timeline.Instant) {
	if now >= r.forcedUntil {
		r.forcedFrom = now.Add(forceDelay)
		r.startRound(now)
	}
	r.forcedUntil = now.Add(forceLifetime)
}

func (r *recovery) isForced(now timeline.Instant) bool {
	for _, report := range r.reports {
		if report.HasQuorum {
			return false
		}
	}
	return now >= r.forcedFrom && now < r.forcedUntil
}

// evaluateReports needs the report of every replica, also for a rollback. Only then does the rollback's epoch exceed every term
// that can still vote, whatever the wall clocks show.
func (r *recovery) evaluateReports(now timeline.Instant) {
	g := r.group
	if len(r.reports) < len(g.peers) {
		return
	}
	isForced, minority := r.isForced(now), (len(g.replicas)-1)/2
	summary := summarizeReports(slices.AppendSeq([]*recoveryReport{r.newReport(now, recoveryQuery{})}, maps.Values(r.reports)))
	term, newest := summary.term, summary.newest
	mayHaveLostEntries := summary.lostCount > minority || summary.lacksMarker
	r.isMajorityLost = mayHaveLostEntries && !isForced
	isRollback := mayHaveLostEntries || !r.isAdmitted && summary.lostCount+summary.restoredCount > minority
	// A majority has voted in the newest log's epoch. So either one of them has an old disk, or a rollback by an earlier release has
	// omitted that log and drawn a lower epoch. The disks do not tell which, and either choice can lose acknowledged writes.
	r.hasEpochConflict = !r.isAdmitted && summary.lowerEpochCount > minority
	switch {
	case r.isMajorityLost, r.hasEpochConflict:
	case isRollback && (r.rollbackAt == 0 || now < r.rollbackAt):
	case isRollback:
		unixSeconds := g.findAgreedWallTime(now)
		r.applyOverride(now, g.node.drawEpochStart(term, unixSeconds), newest)
	case r.mayHaveActivePredecessor():
	case !r.isAdmitted:
		r.admitReplica(now, term, newest)
	case comparePositions(newest, r.required) < 0:
		// The required entry was never committed, and its last holder has lost it.
		r.required = newest
	}
}

// reportSummary describes the replicas that have reported.
type reportSummary struct {
	term                     uint64
	newest                   logPosition
	lostCount, restoredCount int
	// lowerEpochCount counts the other replicas whose term precedes the epoch of newest.
	lowerEpochCount int
	// lacksMarker is set if no log reaches a marker of the current epoch, which proves the loss of committed entries.
	lacksMarker bool
}

func summarizeReports(reports []*recoveryReport) (summary reportSummary) {
	summary.newest = slices.MaxFunc(reports, func(a, b *recoveryReport) int { return comparePositions(a.Position, b.Position) }).Position
	isNewGroup := summary.newest == initialPosition
	for _, report := range reports {
		summary.term, isNewGroup = max(summary.term, report.Term), isNewGroup && !report.HasLostData
	}
	for _, report := range reports {
		// A majority had left the initial term before the first entry was written.
		if report.HasLostData || report.Term == initialPosition.Term && !isNewGroup {
			summary.lostCount++
		} else if report.IsRestored {
			summary.restoredCount++
		} else if report.Term < getEpochStart(summary.newest.Term) {
			summary.lowerEpochCount++
		}
		if report.Marker.Term >= getEpochStart(summary.term) && comparePositions(report.Marker, summary.newest) > 0 {
			summary.lacksMarker = true
		}
	}
	return summary
}

// applyOverride moves the replica to term, which is in a later epoch than every reported log.
func (r *recovery) applyOverride(now timeline.Instant, term uint64, required logPosition) {
	g := r.group
	switch {
	case !r.isAdmitted:
		r.admitReplica(now, term, required)
	case comparePositions(required, r.required) < 0:
		r.required = required
		g.advanceTerm(term)
	}
}

func (r *recovery) admitReplica(now timeline.Instant, term uint64, required logPosition) {
	g := r.group
	r.isAdmitted, r.required, r.hasEpochConflict, r.origin = true, required, false, 0
	if g.hardState.GetTerm() == initialPosition.Term && required != initialPosition {
		// The new term would hide that the disk was empty.
		r.hasLostData = true
		g.node.storage.putLossFlag(g.id, flagLost)
	}
	if term >= g.hardState.GetTerm() {
		// A vote for itself stands in for the vote that the replica may have forgotten.
		g.hardState = &raftpb.HardState{Term: &term, Vote: new(uint64(g.node.config.Self)), Commit: g.hardState.Commit}
		g.node.storage.putHardState(g.id, g.hardState)
	}
	g.requireSuccess(g.startRaft())
	g.election.startTimers(now)
}

// canSupport reports whether a candidate whose log ends at position has all that this replica may have lost.
func (r *recovery) canSupport(position logPosition) bool {
	return r.isCaughtUp || (r.isAdmitted && comparePositions(position, r.required) >= 0)
}

// listMissingPeers returns the peers without a report, or without a recent one, and those that wait as a replacement.
func (r *recovery) listMissingPeers() []link.NodeID {
	return slices.DeleteFunc(slices.Clone(r.group.peers), func(peer link.NodeID) bool {
		return r.reports[peer] != nil && !r.mayAcceptPredecessor(peer) && r.unansweredCounts[peer] <= maxUnansweredCount
	})
}
