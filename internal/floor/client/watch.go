package client

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// watch is a core's subscription to a class, and its stamps that are not final yet.
type watch struct {
	shard *shardClient
	// position.Next is the next event to pass to the Sink.
	position   floor.Watch
	finalIndex class.EventIndex
	// coreChange accompanies the reports unless its Generation is 0.
	coreChange floor.CoreChange
	handCount  uint32
	// nextHandCount coalesces the counts that arrive with a burst of events.
	nextHandCount timeline.Instant

	// reports is in index order and starts after finalIndex.
	reports          []stampReport
	confirmedThrough class.EventIndex
	// teacherSession has confirmed the events through confirmedThrough.
	teacherSession uint64
	// reportAt is the earliest sendAt of reports.
	reportAt timeline.Instant

	slides slideReader
}

type stampReport struct {
	floor.StampReport
	sendAt timeline.Instant
}

// Watch delivers a class's committed events from index next to the Sink, in order and without gaps.
// A snapshot comes first if next is 0 or floor control no longer retains that event. Watching a
// watched class restarts it from next. A route with an unknown shard is ignored.
func (c *Client) Watch(now timeline.Instant, route link.ClassRoute, next class.EventIndex) {
	if int(route.Shard) >= len(c.shards) {
		return
	}
	watched := c.watches[route.ID]
	if watched == nil {
		watched = &watch{shard: c.shards[route.Shard], position: floor.Watch{Class: route.ID}}
		watched.shard.watches = append(watched.shard.watches, watched)
		c.watches[route.ID] = watched
	}
	watched.position.Next = next
	watched.restartUpdates(now)
}

// ReportCores makes the shard of a watched class count the stamps of the cores in change.
func (c *Client) ReportCores(change floor.CoreChange) {
	if watched := c.watches[change.Class]; watched != nil {
		watched.coreChange = change
		watched.repeatReports()
	}
}

// Unwatch ends a Watch and abandons its stamp reports.
func (c *Client) Unwatch(id class.ID) {
	if watched := c.watches[id]; watched != nil {
		watched.shard.watches = slices.DeleteFunc(watched.shard.watches, func(other *watch) bool { return other == watched })
		delete(c.watches, id)
	}
}

// ReportStamps reports the stamps that this core uses for the events from index first of a watched
// class. The report is repeated until the stamps are final.
func (c *Client) ReportStamps(now timeline.Instant, id class.ID, first class.EventIndex, stamps []timeline.ClassTime) {
	watched := c.watches[id]
	if watched == nil {
		return
	}
	for offset, stamp := range stamps {
		watched.addReport(now, first+class.EventIndex(offset), stamp)
	}
}

// DeferReport withholds the unconfirmed report of an event until sendAt. If the teacher's confirmation makes
// the stamp final before that, the report costs no log entry.
func (c *Client) DeferReport(id class.ID, index class.EventIndex, sendAt timeline.Instant) {
	if watched := c.watches[id]; watched != nil {
		if position, isFound := watched.findReport(index); isFound && !watched.reports[position].IsConfirmed {
			watched.reports[position].sendAt = sendAt
		}
	}
}

// ConfirmStamps reports that a session of the teacher has confirmed the events up to index through to
// this core. It applies to the stamps that ReportStamps reports, before or afterwards.
func (c *Client) ConfirmStamps(now timeline.Instant, id class.ID, through class.EventIndex, teacherSession uint64) {
	watched := c.watches[id]
	if watched == nil || through <= watched.confirmedThrough && teacherSession == watched.teacherSession {
		return
	}
	watched.confirmedThrough, watched.teacherSession = through, teacherSession
	for i := range watched.reports {
		if report := &watched.reports[i]; report.Index <= through && (!report.IsConfirmed || report.TeacherSession != teacherSession) {
			report.IsConfirmed, report.TeacherSession, report.sendAt, watched.reportAt = true, teacherSession, now, now
		}
	}
}

// SendBarrier proposes a floor.Barrier for a watched class, once. It returns false while no leader has a quorum.
func (c *Client) SendBarrier(now timeline.Instant, route link.ClassRoute, teacherSession uint64, sentAt timeline.ClassTime) bool {
	watched := c.watches[route.ID]
	if watched == nil || !watched.shard.tracker.hasQuorum(now) {
		return false
	}
	barrier := floor.Barrier{Class: route.ID, Cores: route.Cores, TeacherSession: teacherSession, SentAt: sentAt}
	watched.shard.tracker.sendProposal(&floor.Batch{Barriers: []floor.Barrier{barrier}})
	return true
}

func (s *shardClient) getWatches() []floor.Watch {
	positions := make([]floor.Watch, len(s.watches))
	for i, watched := range s.watches {
		positions[i] = watched.position
	}
	return positions
}

// restartUpdates makes the leader send again from position.Next.
func (w *watch) restartUpdates(now timeline.Instant) {
	w.position.Generation++
	w.shard.tracker.requestProbe(now)
}

func (w *watch) handleUpdate(now timeline.Instant, update *floor.Update) {
	id, client := update.Class, w.shard.client
	w.finalIndex = max(w.finalIndex, update.FinalIndex)
	finalCount, _ := w.findReport(w.finalIndex + 1)
	w.reports = w.reports[finalCount:]

	if update.First > w.position.Next {
		if update.Snapshot == nil {
			// A gap in an older generation is already being repaired.
			if update.Generation == w.position.Generation {
				w.restartUpdates(now)
			}
			return
		}
		w.position.Next = update.First
		client.sink.HandleSnapshot(now, id, update.Snapshot)
	}
	// The Sink can call Watch or Unwatch, so each step checks the watch again.
	for i := range update.Events {
		if event := &update.Events[i].Event; event.Index == w.position.Next && client.watches[id] == w {
			w.position.Next++
			client.sink.HandleEvent(now, id, event)
		}
	}
	if update.HandCount != w.handCount && now >= w.nextHandCount && client.watches[id] == w {
		w.handCount, w.nextHandCount = update.HandCount, now.Add(probeInterval)
		client.sink.HandleHandCount(now, id, w.handCount)
	}
}

func (w *watch) findReport(index class.EventIndex) (int, bool) {
	return slices.BinarySearchFunc(w.reports, index, func(report stampReport, index class.EventIndex) int {
		return cmp.Compare(report.Index, index)
	})
}

func (w *watch) addReport(now timeline.Instant, index class.EventIndex, stamp timeline.ClassTime) {
	position, isFound := w.findReport(index)
	if index <= w.finalIndex || (isFound && stamp <= w.reports[position].Stamp) {
		return
	}
	if !isFound {
		w.reports = slices.Insert(w.reports, position, stampReport{})
	}
	report := floor.StampReport{Class: w.position.Class, Index: index, Stamp: stamp}
	if index <= w.confirmedThrough {
		report.IsConfirmed, report.TeacherSession = true, w.teacherSession
	}
	w.reports[position], w.reportAt = stampReport{StampReport: report, sendAt: now}, now
}

func (w *watch) repeatReports() {
	w.reportAt = 0
	for i := range w.reports {
		w.reports[i].sendAt = 0
	}
}

// appendDueReports needs no deadline of its own: a watch causes an Advance every probeInterval.
func (w *watch) appendDueReports(now timeline.Instant, due []floor.StampReport) []floor.StampReport {
	if now < w.reportAt {
		return due
	}
	w.reportAt = timeline.Never
	for i := range w.reports {
		report := &w.reports[i]
		if now >= report.sendAt {
			due = append(due, report.StampReport)
			report.sendAt = now.Add(retryInterval)
		}
		w.reportAt = min(w.reportAt, report.sendAt)
	}
	return due
}
