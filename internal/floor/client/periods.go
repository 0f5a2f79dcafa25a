package client

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// RequestReport makes the node report on the class of route within maxDelay, also without visits. clock is the class's.
func (c *Client) RequestReport(now timeline.Instant, route link.ClassRoute, clock *timeline.Clock, maxDelay time.Duration) {
	if int(route.Shard) >= len(c.shards) {
		return
	}
	recorder := c.visits.getOrCreateRecorder(route, clock)
	if recorder.sequence < availability.ConfirmingReportCount || recorder.unanswered == nil {
		maxDelay = min(maxDelay, visitReportDelay)
	}
	classNow, expected := clock.GetClassTime(now), recorder.classTime.Add(now.Sub(recorder.hostedAt))
	if recorder.classTime != 0 && classNow.Sub(expected) > timeline.StepThreshold {
		// The report dates the class time after the step.
		maxDelay = 0
	}
	recorder.route, recorder.hostedAt, recorder.classTime = route, now, classNow
	recorder.reportAt = min(recorder.reportAt, now.Add(maxDelay))
	c.visits.reportAt = min(c.visits.reportAt, recorder.reportAt)
}

// FlushVisits precedes an exit. It makes the waiting starts and ends of visits due, and one last report on each served class, without
// which the exit looks like a death. It reports whether floor control has yet to commit any of them.
func (c *Client) FlushVisits(now timeline.Instant) (hasUnreported bool) {
	for _, recorder := range c.visits.recorders {
		recorder.flushedAt = cmp.Or(recorder.flushedAt, now)
		isReportable := recorder.isServed && recorder.clock.IsSet()
		needsLastReport := isReportable && recorder.sentAt < recorder.flushedAt
		if len(recorder.changes) > 0 || needsLastReport {
			recorder.reportAt, c.visits.reportAt = now, now
		}
		hasUnreported = hasUnreported || needsLastReport || isReportable && recorder.isWaiting()
	}
	return hasUnreported || c.HasUnreportedVisits()
}

// RecordPeriod adds a attendance.NodePeriod to the next report on the class of route. The caller also calls RequestReport.
func (c *Client) RecordPeriod(route link.ClassRoute, clock *timeline.Clock, node link.NodeID, start, end timeline.Instant) {
	if int(route.Shard) >= len(c.shards) || c.hasNoAudience != nil && c.hasNoAudience(node) {
		return
	}
	c.visits.getOrCreateRecorder(route, clock).addPeriod(node, start, end)
}

// addPeriod extends the newest period of node if the two overlap, or too many wait for floor control.
func (r *visitRecorder) addPeriod(node link.NodeID, start, end timeline.Instant) {
	added := attendance.NodePeriod{Node: node, Start: timeline.ClassTime(start), End: timeline.ClassTime(end)}
	for index, newest := range slices.Backward(r.periods) {
		if newest.Node != node {
			continue
		}
		if added.Start <= newest.End && added.End >= newest.Start || len(r.periods) >= maxReportedChangeCount {
			r.periods[index].Start, r.periods[index].End = min(newest.Start, added.Start), max(newest.End, added.End)
			return
		}
		break
	}
	r.periods = append(r.periods, added)
}
