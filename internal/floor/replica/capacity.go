package replica

import (
	"log/slog"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// A replica reports its conditions to its peers every capacityInterval, and a report counts for capacityLifetime.
	capacityInterval = 250 * time.Millisecond
	capacityLifetime = 4 * capacityInterval
	// maxClockLagSeconds is how far a leader's wall clock may be from a majority's and still date its entries.
	maxClockLagSeconds = 60
)

// capacity decides the floor.Conditions of a leader's proposals. Every replica stores what the leader accepts, so all count.
// A replica whose memory overflows dies, so one suffices to refuse. One with a full disk only stalls, which the group survives
// while a majority answers and has space.
type capacity struct {
	group   *group
	reports map[link.NodeID]capacityReport
	sendAt  timeline.Instant
	// wasFull makes each change of this node's own state one line of the log.
	wasFull bool
	// agreedUnixSeconds is the result of findAgreedWallTime at the last report.
	agreedUnixSeconds uint32
}

type capacityReport struct {
	floor.Conditions
	expiry timeline.Instant
}

func (c *capacity) observeConditions() floor.Conditions {
	if observe := c.group.node.config.ObserveConditions; observe != nil {
		return observe()
	}
	return floor.Conditions{}
}

func (c *capacity) runTimers(now timeline.Instant) {
	if now < c.sendAt {
		return
	}
	g, own := c.group, c.observeConditions()
	c.sendAt = now.Add(capacityInterval)
	if own.IsFull() != c.wasFull {
		g.logger.Warn("capacity changed", slog.Bool("is_memory_full", own.IsMemoryFull), slog.Bool("is_disk_full", own.IsDiskFull))
	}
	c.wasFull = own.IsFull()
	c.agreedUnixSeconds = g.findAgreedWallTime(now)
	for i := 0; own != (floor.Conditions{}) && i < len(g.peers); i++ {
		g.node.outbox.deferMessage(now, g.peers[i], floor.EncodeMessage(floor.MessageCapacity, g.id, &own))
	}
}

func (c *capacity) handleReport(now timeline.Instant, peer link.NodeID, reported *floor.Conditions) {
	c.reports[peer] = capacityReport{*reported, now.Add(capacityLifetime)}
	c.group.clocks.recordReading(now, peer, reported.UnixSeconds)
}

func (c *capacity) getGroupConditions(now timeline.Instant) floor.Conditions {
	conditions, fullDiskCount := c.observeConditions(), 0
	if conditions.IsDiskFull {
		fullDiskCount++
	}
	for _, report := range c.reports {
		conditions.IsMemoryFull = conditions.IsMemoryFull || now < report.expiry && report.IsMemoryFull
		if now < report.expiry && report.IsDiskFull {
			fullDiskCount++
		}
	}
	conditions.RuleVersion = floor.CurrentRules
	lowerBound, upperBound := c.group.getWallTimeBounds(now)
	if lowerBound > conditions.UnixSeconds+maxClockLagSeconds {
		conditions.UnixSeconds = lowerBound
	} else if upperBound+maxClockLagSeconds < conditions.UnixSeconds {
		conditions.UnixSeconds = upperBound
	}
	if upperBound > conditions.UnixSeconds+maxClockLagSeconds {
		conditions.MaxUnixSeconds = upperBound
	}
	conditions.IsDiskFull = fullDiskCount > 0 && 2*(fullDiskCount+c.countSilentFollowers(now)) >= len(c.group.replicas)
	return conditions
}

// countSilentFollowers counts those that neither answer this leader nor report a full disk. A replica whose disk has no space
// at all is one of them.
func (c *capacity) countSilentFollowers(now timeline.Instant) (count int) {
	for id, follower := range c.group.election.followers {
		report := c.reports[link.NodeID(id)]
		if now >= follower.activeUntil && (now >= report.expiry || !report.IsDiskFull) {
			count++
		}
	}
	return count
}
