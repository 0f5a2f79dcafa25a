package client

import (
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// getLogEpoch returns the epoch of the last known leader.
func (t *leaderTracker) getLogEpoch() link.LogEpoch { return floor.GetLogEpoch(t.term) }

// isLogEpochCurrent reports whether a leader with a quorum has recently confirmed getLogEpoch.
func (t *leaderTracker) isLogEpochCurrent(now timeline.Instant) bool {
	return t.isLogEpochCommitted && t.hasQuorum(now)
}

func (w *watch) isInLeaderEpoch() bool { return w.logEpoch == w.shard.tracker.getLogEpoch() }

// isValidInEpoch is false for a request that can refer to events of another history. A visit refers to none.
func (c *call) isValidInEpoch(epoch link.LogEpoch) bool {
	return c.logEpoch == epoch || c.command.Visits != nil
}

// IsRolledBack reports whether the shard of route is known to be in another log epoch. Whatever was received under route may then
// contradict the log, and no request under it takes effect.
func (c *Client) IsRolledBack(now timeline.Instant, route link.ClassRoute) bool {
	if int(route.Shard) >= len(c.shards) {
		return false
	}
	tracker := &c.shards[route.Shard].tracker
	return tracker.isLogEpochCurrent(now) && tracker.getLogEpoch() != route.LogEpoch
}

// SelectLogEpoch returns the epoch that has replaced route's if IsRolledBack is true, and otherwise reported.
func (c *Client) SelectLogEpoch(now timeline.Instant, route link.ClassRoute, reported link.LogEpoch) link.LogEpoch {
	if !c.IsRolledBack(now, route) {
		return reported
	}
	return c.shards[route.Shard].tracker.getLogEpoch()
}

// FollowLogEpochs makes d probe every shard, also without a call in progress.
func (d *Directory) FollowLogEpochs() { d.followsLogEpochs = true }

// GetLogEpoch returns the newest known epoch of shard, or 0, and whether a leader has recently confirmed it. The election of a leader
// in a later epoch has already ended the confirmed one.
func (d *Directory) GetLogEpoch(now timeline.Instant, shard uint8) (epoch link.LogEpoch, isCurrent bool) {
	return max(d.trackers[shard].confirmedEpoch, d.trackers[shard].getLogEpoch()), d.trackers[shard].isLogEpochCurrent(now)
}

// GetDirectoryLogEpoch returns the epoch that the directory's leader has last confirmed, or 0.
func (d *Directory) GetDirectoryLogEpoch() link.LogEpoch {
	return d.trackers[d.getShardCount()].confirmedEpoch
}
