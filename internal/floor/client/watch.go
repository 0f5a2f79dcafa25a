package client

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	reportInterval = 400 * time.Millisecond
	// A class's claims cost at most 20 log entries a second, whatever a teacher's client sends.
	claimCost  = 50 * time.Millisecond
	claimBurst = 4 * claimCost
)

// watch is a core's subscription to a class, and its stamps that are not final yet.
type watch struct {
	shard    *shardClient
	logEpoch link.LogEpoch
	// position.Next is the next event to pass to the Sink.
	position   floor.Watch
	finalIndex class.EventIndex
	handCount  uint32
	// nextHandCount coalesces the counts that arrive with a burst of events.
	nextHandCount timeline.Instant

	// The stamps after finalIndex are reported at reportAt. Those before urgentEnd have been reported at once.
	// Only strokes follow the event lastNonStroke.
	stamps                   wire.Stamps
	reportAt                 timeline.Instant
	urgentEnd, lastNonStroke class.EventIndex

	claimLimit timeline.Bucket

	slides slideReader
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
	watched.logEpoch, watched.position.Next = route.LogEpoch, next
	watched.restartUpdates(now)
}

// Unwatch ends a Watch and abandons its stamp reports.
func (c *Client) Unwatch(id class.ID) {
	if watched := c.watches[id]; watched != nil {
		watched.shard.watches = slices.DeleteFunc(watched.shard.watches, func(other *watch) bool { return other == watched })
		delete(c.watches, id)
	}
}

// ReportStamps reports the stamps of a watched class until they are final. So that a stamp costs one log entry, only the
// holder's own core sets isUrgent. The others report once no stamp has become final for reportInterval.
func (c *Client) ReportStamps(id class.ID, stamps *wire.Stamps, isUrgent bool) {
	if watched := c.watches[id]; watched != nil {
		watched.stamps, watched.position.HolderTime = *stamps, stamps.Time
		if end := min(stamps.Index+1, watched.position.Next); isUrgent && end > watched.urgentEnd {
			watched.reportAt, watched.urgentEnd = 0, end
		}
	}
}

// HasQuorum reports whether the leader of a watched class's shard has recently reported a quorum.
func (c *Client) HasQuorum(now timeline.Instant, id class.ID) bool {
	return c.watches[id] != nil && c.watches[id].shard.tracker.hasQuorum(now) && c.watches[id].isInLeaderEpoch()
}

// SendClaim proposes claim for a watched class. It neither waits for a quorum nor retries, because the claim may soon be needless.
// The stamps that are not final go with it, so that the new epoch changes none with which this core has forwarded an event.
func (c *Client) SendClaim(now timeline.Instant, claim floor.EpochClaim) {
	if watched := c.watches[claim.Class]; c.HasQuorum(now, claim.Class) && watched.claimLimit.Take(now, claimCost, claimBurst) {
		batch := &floor.Batch{Stamps: watched.appendReports(nil), Claims: []floor.EpochClaim{claim}}
		watched.shard.tracker.sendProposal(now, floor.MessageProposal, batch)
	}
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
	if index := update.Head.FinalIndex; w.reportAt != 0 && (index > w.finalIndex || index >= w.stamps.Index) {
		w.reportAt = now.Add(reportInterval)
	}
	w.finalIndex = max(w.finalIndex, update.Head.FinalIndex)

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
			if event.Kind != class.EventBoard {
				w.lastNonStroke = event.Index
			}
			client.sink.HandleEvent(now, id, event)
		}
	}
	if client.watches[id] == w {
		client.sink.HandleProgress(now, update)
	}
	if update.HandCount != w.handCount && now >= w.nextHandCount && client.watches[id] == w {
		w.handCount, w.nextHandCount = update.HandCount, now.Add(probeInterval)
		client.sink.HandleHandCount(now, id, w.handCount)
	}
}

// hasPendingNonStroke reports whether an event other than a stroke lacks its final stamp.
func (w *watch) hasPendingNonStroke() bool { return w.finalIndex < w.lastNonStroke }

// appendDueReports needs no deadline of its own: a watch causes an Advance every probeInterval.
func (w *watch) appendDueReports(now timeline.Instant, due []floor.StampReport) []floor.StampReport {
	if now < w.reportAt {
		return due
	}
	w.reportAt = now.Add(reportInterval)
	return w.appendReports(due)
}

func (w *watch) appendReports(due []floor.StampReport) []floor.StampReport {
	for _, stamp := range w.stamps.Recent {
		if stamp.Index > w.finalIndex {
			due = append(due, floor.StampReport{Class: w.position.Class, Epoch: w.stamps.Epoch, Index: stamp.Index, Stamp: stamp.Time})
		}
	}
	return due
}
