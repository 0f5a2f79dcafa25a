package client

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// visitReportDelay gathers the changes of a wave of joins into few log entries.
	visitReportDelay = time.Second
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
)

// visitRecorder reports the visits of one class. While none starts or ends, it sends one report of constant
// size every floor.VisitCheckpointInterval.
type visitRecorder struct {
	route link.ClassRoute
	// nextClock replaces clock once it is set. A node that hosts the class anew has yet to learn the class clock.
	clock, nextClock *timeline.Clock
	// id is the class time of the first report, so a restarted process has another.
	id       uint64
	sequence uint32
	// changes have local times, because a new relay can learn the class clock after its first viewers.
	changes   []floor.VisitChange
	openCount int
	// unanswered is the last report, or nil.
	unanswered          *call
	reportAt, changedAt timeline.Instant
	// sentAt is when unanswered was first sent, and startedAt when the newest visit started or was dropped.
	sentAt, startedAt timeline.Instant
	// gap has local times, and goes with the next report.
	gap floor.Gap
}

// visitRecorders is a Client's share of attendance.
type visitRecorders struct {
	recorders []*visitRecorder
	// reportAt is the earliest reportAt of recorders.
	reportAt timeline.Instant
	// The process last ran at runningAt. It did not run from pausedAt to resumedAt.
	runningAt, pausedAt, resumedAt timeline.Instant
}

// StartVisit records that the connection conn of student takes media from now on. clock is the class's. It
// returns false, and records nothing, while too many changes wait for floor control.
func (c *Client) StartVisit(now timeline.Instant, conn link.ConnID, student *link.Identity, clock *timeline.Clock) bool {
	recorder := c.visits.findRecorder(student.Class.ID)
	if recorder == nil {
		recorder = &visitRecorder{route: student.Class, clock: clock, reportAt: timeline.Never}
		c.visits.recorders = append(c.visits.recorders, recorder)
	}
	recorder.startedAt = now
	if len(recorder.changes) >= maxPendingChangeCount {
		recorder.extendGap(now, now)
		c.stats.OverflowRequests++
		return false
	}
	recorder.nextClock = clock
	recorder.openCount++
	c.visits.addChange(now, recorder, floor.VisitChange{
		Visit: uint64(conn), User: student.User, Time: timeline.ClassTime(now), Name: student.Name, Session: student.Session,
	})
	return true
}

// EndVisit ends a visit that StartVisit recorded, at heardAt, which is when conn last delivered a datagram.
func (c *Client) EndVisit(now timeline.Instant, conn link.ConnID, student *link.Identity, heardAt timeline.Instant) {
	v := &c.visits
	if v.detectPause(now); heardAt >= v.resumedAt && heardAt.Sub(v.resumedAt) < backlogDuration {
		heardAt = v.pausedAt
	}
	recorder := v.findRecorder(student.Class.ID)
	recorder.openCount--
	v.addChange(now, recorder, floor.VisitChange{Visit: uint64(conn), User: student.User, Time: timeline.ClassTime(heardAt), IsEnd: true})
}

func (v *visitRecorders) findRecorder(id class.ID) *visitRecorder {
	if index := slices.IndexFunc(v.recorders, func(r *visitRecorder) bool { return r.route.ID == id }); index >= 0 {
		return v.recorders[index]
	}
	return nil
}

func (v *visitRecorders) addChange(now timeline.Instant, recorder *visitRecorder, change floor.VisitChange) {
	recorder.changes, recorder.changedAt = append(recorder.changes, change), now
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
	v.runningAt = now
}

// reportVisits starts the reports that are due, and returns the next deadline.
func (c *Client) reportVisits(now timeline.Instant) timeline.Instant {
	v := &c.visits
	if v.detectPause(now); now < v.reportAt {
		return v.reportAt
	}
	v.reportAt = timeline.Never
	v.recorders = slices.DeleteFunc(v.recorders, func(r *visitRecorder) bool {
		if r.nextClock.IsSet() {
			r.clock = r.nextClock
		}
		// A node that has never had the class clock has sent its students nothing.
		isReportable := r.clock.IsSet() && int(r.route.Shard) < len(c.shards)
		if r.openCount == 0 && now.Sub(r.changedAt) >= recorderLifetime && (len(r.changes) == 0 || !isReportable) {
			return true
		}
		isWaiting := r.unanswered != nil && !r.unanswered.isFinished
		// Visits wait in this recorder's memory, and so may others in that of a node that dies before it is ever heard of.
		if isWaiting && now.Sub(r.sentAt) > floor.MaxReportDelay && r.startedAt.Add(visitReportDelay) >= r.sentAt {
			r.extendGap(r.sentAt.Add(-visitReportDelay), now)
		}
		switch {
		case now < r.reportAt:
		case r.openCount == 0 && len(r.changes) == 0 && !isWaiting && r.gap == floor.Gap{} &&
			now.Sub(r.changedAt) > floor.HandExpiryDuration:
			r.reportAt = r.changedAt.Add(recorderLifetime)
		case !isReportable || isWaiting:
			r.reportAt = now.Add(visitPollInterval)
		default:
			r.sendReport(now, c.shards[r.route.Shard])
		}
		v.reportAt = min(v.reportAt, r.reportAt)
		return false
	})
	return v.reportAt
}

func (r *visitRecorder) extendGap(start, end timeline.Instant) {
	if r.gap == (floor.Gap{}) {
		r.gap.Start = timeline.ClassTime(start)
	}
	r.gap.End = timeline.ClassTime(end)
}

func (r *visitRecorder) sendReport(now timeline.Instant, shard *shardClient) {
	count := min(len(r.changes), maxReportedChangeCount)
	report := &floor.VisitReport{Changes: r.changes[:count:count], Through: r.clock.GetClassTime(now), CountsLiveOnly: true}
	for i := range report.Changes {
		report.Changes[i].Time = r.clock.GetClassTime(timeline.Instant(report.Changes[i].Time))
	}
	if r.gap != (floor.Gap{}) {
		report.Gap.Start = r.clock.GetClassTime(timeline.Instant(r.gap.Start))
		report.Gap.End = r.clock.GetClassTime(timeline.Instant(r.gap.End))
	}
	r.gap, r.sentAt = floor.Gap{}, now
	r.sequence++
	if r.sequence == 1 {
		r.id = uint64(report.Through)
	}
	r.changes = r.changes[count:]
	if len(r.changes) > 0 {
		r.reportAt, report.Through = now.Add(visitPollInterval), r.clock.GetClassTime(timeline.Instant(r.changes[0].Time))
	} else {
		r.reportAt, r.changes = now.Add(floor.VisitCheckpointInterval), nil
	}
	command := floor.NewCommand(&link.Identity{Class: r.route, Role: link.RoleNode},
		&class.Request{Kind: class.RequestRecordAttendance, Sequence: r.sequence})
	command.Session, command.Visits = r.id, report
	shard.startCall(now, 0, command)
	r.unanswered = shard.calls[command.GetKey()]
}
