package client

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/hands"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// visitReportDelay gathers the changes of a wave of joins into few log entries.
	visitReportDelay = time.Second
	// maxVisitReportJitter shortens that delay at random. A wave begins at all workers at once, and their reports must not stay in step.
	maxVisitReportJitter = 750 * time.Millisecond
	// earlyChangeCount changes are reported at once. In a large wave, the reports of a whole second would arrive from all relays
	// together, and delay every class of the shard.
	earlyChangeCount = 48
	// visitPollInterval is the wait of a due report for its predecessor or for the class clock.
	visitPollInterval = 50 * time.Millisecond
	// maxReportedChangeCount keeps a report below 70 KB, and maxPendingChangeCount bounds the memory of a
	// recorder while floor control is down.
	maxReportedChangeCount = 500
	maxPendingChangeCount  = 1 << 17
	// recorderLifetime keeps a recorder without visits, because floor control remembers each recorder.
	recorderLifetime = 10 * time.Minute
	// minPause is a time without Advance after which every client has given up its connections. The
	// datagrams that were queued meanwhile are read within backlogDuration.
	minPause        = 7 * time.Second
	backlogDuration = 2 * time.Second
	// minLossSilence tells a lost connection from one that its client has closed.
	minLossSilence = time.Second
)

// visitRecorder reports the visits of one class. While none starts or ends, it sends one report of constant
// size every attendance.VisitCheckpointInterval.
type visitRecorder struct {
	route link.ClassRoute
	// nextClock replaces clock once it is set. A node that hosts the class anew has yet to learn the class clock.
	clock, nextClock *timeline.Clock
	// id is the class time of the first report, so a restarted process has another.
	id       uint64
	sequence uint32
	// changes have local times, because a new relay can learn the class clock after its first viewers.
	changes []attendance.VisitChange
	// proofs has an element for each of changes that starts a visit.
	proofs    []link.Proof
	openCount int
	// undatedChanges is empty unless the clock may have jumped.
	undatedChanges []undatedChange
	// unanswered is the last report, or nil if the recorder has been idle since.
	unanswered          *call
	reportAt, changedAt timeline.Instant
	// unanswered covers the time from unreportedSince to sentAt, when it was first sent.
	unreportedSince, sentAt timeline.Instant
	// flushedAt is the time of the first FlushVisits, or 0.
	flushedAt timeline.Instant
	// gap and periods have local times, and go with the next report.
	gap     attendance.Gap
	periods []attendance.NodePeriod
	// hostedAt and classTime are those of the last RequestReport.
	hostedAt  timeline.Instant
	classTime timeline.ClassTime
	// refusedPeriod is this recorder's element of RefusedVisits, or nil.
	refusedPeriod *refusedPeriod
	// isServed is set from each use until the recorder is idle, and has stopped reporting.
	isServed bool
}

// visitRecorders is a Client's share of attendance.
type visitRecorders struct {
	recorders []*visitRecorder
	// handleChange follows each change of a recorder's isServed.
	handleChange func()
	isWHEP       bool
	isRelay      bool
	// refused is Config.RefusedVisits, or this client's own.
	refused *RefusedVisits
	// reportAt is the earliest reportAt of recorders.
	reportAt timeline.Instant
	// The process first ran at startedAt, and last at runningAt. It did not run from pausedAt to resumedAt.
	startedAt, runningAt, pausedAt, resumedAt timeline.Instant
}

// StartVisit records that the connection conn of student takes media from now on. clock is the class's. It
// returns false, and records nothing, while too many changes wait for floor control.
func (c *Client) StartVisit(now timeline.Instant, conn link.ConnID, student *link.Identity, clock *timeline.Clock) bool {
	recorder := c.visits.getOrCreateRecorder(student.Class, clock)
	if len(recorder.changes) >= maxPendingChangeCount {
		recorder.extendGap(now, now)
		c.stats.OverflowRequests++
		return false
	}
	recorder.openCount++
	recorder.proofs = append(recorder.proofs, student.SessionProof)
	c.visits.addChange(now, recorder, attendance.VisitChange{
		Visit: uint64(conn), User: student.User, Time: timeline.ClassTime(now), Name: student.Name, Session: student.Session,
	})
	if len(recorder.changes) == 1 {
		// The proof is a keyed hash, so it serves as a random number.
		jitter := time.Duration(student.SessionProof % link.Proof(maxVisitReportJitter))
		recorder.reportAt = min(recorder.reportAt, now.Add(visitReportDelay-jitter))
		c.visits.reportAt = min(c.visits.reportAt, recorder.reportAt)
	}
	return true
}

// EndVisit ends a visit that StartVisit recorded, at heardAt, which is when conn last delivered a datagram.
func (c *Client) EndVisit(now timeline.Instant, conn link.ConnID, student *link.Identity, heardAt timeline.Instant) {
	v := &c.visits
	if v.detectPause(now); heardAt >= v.resumedAt && heardAt.Sub(v.resumedAt) < backlogDuration {
		heardAt = v.pausedAt
	}
	recorder := v.findRecorder(student.Class)
	recorder.openCount--
	end := attendance.VisitChange{Visit: uint64(conn), User: student.User, Time: timeline.ClassTime(heardAt), IsEnd: true}
	if now.Sub(heardAt) >= minLossSilence {
		end.Session = student.Session
	}
	v.addChange(now, recorder, end)
}

// FindOpenGap returns since when the visits of the class of route have been unreported, if that is at least attendance.MaxReportDelay.
func (c *Client) FindOpenGap(now timeline.Instant, route link.ClassRoute) (start timeline.Instant, isFound bool) {
	if recorder := c.visits.findRecorder(route); recorder != nil && now >= recorder.getGapDeadline() {
		return recorder.unreportedSince, true
	}
	return 0, false
}

// HasUnreportedVisits reports whether floor control has yet to commit the start or the end of a visit.
func (c *Client) HasUnreportedVisits() bool {
	return slices.ContainsFunc(c.visits.recorders, func(r *visitRecorder) bool {
		return len(r.changes) > 0 && (r.clock.IsSet() || r.nextClock.IsSet()) ||
			r.isWaiting() && len(r.unanswered.command.Visits.Changes) > 0
	})
}

func (v *visitRecorders) getOrCreateRecorder(route link.ClassRoute, clock *timeline.Clock) *visitRecorder {
	recorder := v.findRecorder(route)
	if recorder == nil {
		recorder = &visitRecorder{route: route, clock: clock, reportAt: timeline.Never}
		v.recorders = append(v.recorders, recorder)
	}
	if !recorder.isServed {
		recorder.isServed = true
		v.handleChange()
	}
	recorder.nextClock = clock
	return recorder
}

// findRecorder keeps different routes apart on a relay, which cannot tell which of them is forged.
func (v *visitRecorders) findRecorder(route link.ClassRoute) *visitRecorder {
	isMatch := func(r *visitRecorder) bool {
		return r.route.ID == route.ID && (!v.isRelay || r.route.EqualsExceptCores(route))
	}
	if index := slices.IndexFunc(v.recorders, isMatch); index >= 0 {
		return v.recorders[index]
	}
	return nil
}

func (v *visitRecorders) addChange(now timeline.Instant, recorder *visitRecorder, change attendance.VisitChange) {
	recorder.changes = append(recorder.changes, change)
	v.scheduleReport(now, recorder)
	if len(recorder.changes) == earlyChangeCount {
		recorder.reportAt, v.reportAt = now, now
	}
}

func (v *visitRecorders) scheduleReport(now timeline.Instant, recorder *visitRecorder) {
	recorder.changedAt = now
	recorder.reportAt = min(recorder.reportAt, now.Add(visitReportDelay))
	v.reportAt = min(v.reportAt, recorder.reportAt)
}

// detectPause relies on the heartbeats, or a gateway's reads of the directory, that advance a node every second.
func (v *visitRecorders) detectPause(now timeline.Instant) {
	if now.Sub(v.runningAt) > minPause && slices.ContainsFunc(v.recorders, func(r *visitRecorder) bool {
		return r.openCount > 0 && r.changedAt <= v.runningAt
	}) {
		v.pausedAt, v.resumedAt = v.runningAt, now
	}
	v.startedAt, v.runningAt = cmp.Or(v.startedAt, now), now
}

// reportVisits starts the reports that are due, and returns the next deadline.
func (c *Client) reportVisits(now timeline.Instant) timeline.Instant {
	v := &c.visits
	if v.detectPause(now); now < v.reportAt {
		return v.reportAt
	}
	v.reportAt = timeline.Never
	hasChanged := false
	v.refused.updatePeriods(v.recorders)
	v.recorders = slices.DeleteFunc(v.recorders, func(r *visitRecorder) bool {
		if r.nextClock.IsSet() {
			r.clock = r.nextClock
		}
		// A node that has never had the class clock has sent its students nothing.
		isReportable := r.clock.IsSet() && int(r.route.Shard) < len(c.shards)
		isWaiting, isIdle := r.isWaiting(), r.isIdle()
		isRefused := isWaiting && r.unanswered.isRefused
		if r.openCount == 0 && now.Sub(r.getActiveAt()) >= recorderLifetime && (isIdle || !isReportable || isRefused) {
			if isRefused {
				c.shards[r.route.Shard].finishCall(r.unanswered)
			}
			return true
		}
		if now >= r.getGapDeadline() {
			r.recordWait(now)
			r.reportAt = now
		}
		switch {
		case now < r.reportAt:
		case isIdle && now.Sub(r.changedAt) > hands.ExpiryDuration:
			r.reportAt, r.unanswered = r.getActiveAt().Add(recorderLifetime), nil
			r.isServed, hasChanged = false, hasChanged || r.isServed
		case !isReportable || r.mustDeferReport(now):
			r.reportAt = now.Add(visitPollInterval)
		default:
			r.sendReport(now, c.shards[r.route.Shard])
		}
		if deadline := r.getGapDeadline(); deadline > now {
			v.reportAt = min(v.reportAt, deadline)
		}
		v.reportAt = min(v.reportAt, r.reportAt)
		return false
	})
	if hasChanged {
		v.handleChange()
	}
	return v.reportAt
}

func (r *visitRecorder) isWaiting() bool { return r.unanswered != nil && !r.unanswered.isFinished }

func (r *visitRecorder) mustDeferReport(now timeline.Instant) bool {
	return r.isWaiting() || r.clock.IsUnconfirmed(now)
}

func (r *visitRecorder) isIdle() bool {
	return r.openCount == 0 && !r.isWaiting() && len(r.changes)+len(r.periods) == 0 && r.gap == attendance.Gap{} && r.hostedAt <= r.sentAt
}

// recordWait makes the cores report on the time in which this node could not. One on its side of a partition may have had the teacher.
func (r *visitRecorder) recordWait(end timeline.Instant) {
	if r.openCount == 0 {
		end = r.getActiveAt()
	}
	for _, core := range r.unanswered.command.Cores.GetNodes() {
		r.addPeriod(core, r.unreportedSince, end)
	}
}

func (r *visitRecorder) getActiveAt() timeline.Instant { return max(r.changedAt, r.hostedAt) }

// getGapDeadline returns when the wait for the last report reaches attendance.MaxReportDelay, or Never if the node has been idle meanwhile.
func (r *visitRecorder) getGapDeadline() timeline.Instant {
	if !r.isWaiting() || r.openCount == 0 && r.getActiveAt() < r.unreportedSince {
		return timeline.Never
	}
	return r.unreportedSince.Add(attendance.MaxReportDelay)
}

func (r *visitRecorder) extendGap(start, end timeline.Instant) {
	added := attendance.Gap{Start: timeline.ClassTime(start), End: timeline.ClassTime(end)}
	if r.gap == (attendance.Gap{}) {
		r.gap = added
	}
	r.gap.Start, r.gap.End = min(r.gap.Start, added.Start), max(r.gap.End, added.End)
}

// convertGap converts the local times of gap, unless it is zero, to class times.
func (r *visitRecorder) convertGap(gap attendance.Gap) attendance.Gap {
	if gap == (attendance.Gap{}) {
		return gap
	}
	return attendance.Gap{Start: r.clock.GetClassTime(timeline.Instant(gap.Start)), End: r.clock.GetClassTime(timeline.Instant(gap.End))}
}

func (r *visitRecorder) sendReport(now timeline.Instant, shard *shardClient) {
	r.repeatMisdatedChanges(now)
	count := min(len(r.changes), maxReportedChangeCount)
	r.retainUndatedChanges(count)
	report := &attendance.VisitReport{Changes: r.changes[:count:count], Through: r.clock.GetClassTime(now), CountsLiveOnly: true}
	report.IsWHEP, report.IsRelay = shard.client.visits.isWHEP, shard.client.visits.isRelay
	startCount := 0
	for i := range report.Changes {
		if !report.Changes[i].IsEnd {
			startCount++
		}
		report.Changes[i].Time = r.clock.GetClassTime(timeline.Instant(report.Changes[i].Time))
	}
	for _, period := range r.periods {
		converted := r.convertGap(attendance.Gap{Start: period.Start, End: period.End})
		report.Periods = append(report.Periods, attendance.NodePeriod{Node: period.Node, Start: converted.Start, End: converted.End})
	}
	shard.client.visits.refused.markPeriods(now, r)
	report.Gap = r.convertGap(r.gap)
	report.StartSeconds = uint32(max(r.clock.GetClassTime(shard.client.visits.startedAt).Sub(timeline.ClassOrigin), 0) / time.Second)
	r.unreportedSince = r.sentAt
	if r.unanswered == nil || now.Sub(r.sentAt) > attendance.MaxReportDelay {
		// The recorder was idle or paused, or report.Periods covers the time.
		r.unreportedSince = now.Add(-visitReportDelay)
	}
	nextDelay := attendance.VisitCheckpointInterval
	if r.unanswered != nil && now.Sub(r.sentAt) > nextDelay+visitReportDelay && shard.client.GetUnixSeconds(now) != 0 {
		// A availability.Outage needs availability.ConfirmingReportCount new reports, and the one that has waited may have been
		// committed before it.
		nextDelay = visitPollInterval
	}
	r.gap, r.periods, r.sentAt = attendance.Gap{}, nil, now
	r.sequence++
	if r.sequence == 1 {
		r.id = uint64(report.Through)
	}
	r.changes = r.changes[count:]
	if len(r.changes) > 0 {
		r.reportAt, report.Through = now.Add(visitPollInterval), r.clock.GetClassTime(timeline.Instant(r.changes[0].Time))
	} else {
		r.reportAt, r.changes, report.UnixSeconds = now.Add(nextDelay), nil, shard.client.GetUnixSeconds(now)
	}
	command := floor.NewCommand(&link.Identity{Class: r.route, Role: link.RoleNode},
		&class.Request{Kind: class.RequestRecordAttendance, Sequence: r.sequence})
	command.Session, command.Visits = r.id, report
	var proofs []link.Proof
	if report.IsRelay {
		proofs = append(link.AppendRouteProof(nil, r.route), r.proofs[:startCount]...)
	}
	shard.startCall(now, 0, command).visitProofs, r.proofs = proofs, r.proofs[startCount:]
	r.unanswered = shard.calls[command.GetKey()]
}
