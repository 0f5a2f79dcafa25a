package replica

import (
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// A slow replica is not a dead one. Each node measures its delays and tells its peers. A group lengthens its timeouts by what any of
// its replicas has measured, and a leader that is much slower than a follower hands over (journal/decisions/floor-slow-leaders.md).

const (
	// A node sets a timer every latenessInterval, whatever its roles, and measures how late that fires.
	latenessInterval = 50 * time.Millisecond
	// latenessSampleCount of those measurements have most of the weight in their moving mean.
	latenessSampleCount = 60
	// The mean shows what the machine withholds. So each sample is lowered by timerResolution, and by busyClientLateness for each busy
	// client, which a successor would have too. It counts up to maxLateness, so that a single stall ends no leadership.
	timerResolution, busyClientLateness, maxLateness = time.Millisecond, 10 * time.Microsecond, 40 * time.Millisecond
	// A delay lengthens the timeouts for between one and two delayPeriods.
	delayPeriod = 30 * time.Second
	// A delay below minDelay is ordinary jitter, which the timeouts cover. One above maxDelay is an outage, which should end a leadership.
	minDelay, maxDelay = tickInterval, time.Second
	// maxAllowance keeps the replacement of a dead leader, or of one that cannot receive, within 3 s.
	maxAllowance = 800 * time.Millisecond
	// A leader is slow if its mean lateness exceeds slowLateness. It hands over to a follower with less than its own over slowFactor.
	slowLateness, slowFactor = 2 * time.Millisecond, 4
	// A node that has handed over for that reason is not given a group back for a backoff, because following is cheaper than leading and
	// so proves nothing. The backoff doubles from the first to the second value, and starts again once the latter has passed without one.
	minReturnBackoff, maxReturnBackoff = time.Minute, 32 * time.Minute
	// delayReportLifetime outlasts every election, so that all replicas time one alike.
	delayReportLifetime = 3 * time.Second
)

// delayReport is the body of a floor.MessageDelays. A node without delays sends none.
type delayReport struct {
	// PeakDelay is the longest recent stall of the sender, or gap in the messages of a leader that it follows.
	PeakDelay time.Duration `cbor:"1,keyasint,omitempty"`
	// MeanLateness is that of the sender's timer, or 0 while it is below slowLateness over slowFactor.
	MeanLateness time.Duration `cbor:"2,keyasint,omitempty"`
	// IsBackingOff is set until the sender may lead again by its rank.
	IsBackingOff bool `cbor:"3,keyasint,omitempty"`

	expiry timeline.Instant
}

// delayMeter measures one node's delays.
type delayMeter struct {
	// timerAt is 0 before the first measurement.
	timerAt      timeline.Instant
	meanLateness time.Duration
	// peak is the longest delay since periodStart, and previousPeak that of the period before.
	periodStart        timeline.Instant
	peak, previousPeak time.Duration

	returnBackoff time.Duration
	returnAt      timeline.Instant
}

// measureLateness runs at the start of each Advance, and returns the next deadline.
func (m *delayMeter) measureLateness(now timeline.Instant, countBusyClients func(timeline.Instant) int) timeline.Instant {
	if now < m.timerAt {
		return m.timerAt
	}
	if age := now.Sub(m.periodStart); age >= delayPeriod {
		m.periodStart, m.peak, m.previousPeak = now, 0, m.peak
	}
	if lateness := now.Sub(m.timerAt); m.timerAt != 0 && lateness <= maxDelay {
		m.recordDelay(lateness)
		lateness -= timerResolution + time.Duration(countBusyClients(now))*busyClientLateness
		m.meanLateness += (min(max(lateness, 0), maxLateness) - m.meanLateness) / latenessSampleCount
	}
	m.timerAt = now.Add(latenessInterval)
	return m.timerAt
}

func (m *delayMeter) recordDelay(delay time.Duration) {
	if delay >= minDelay && delay <= maxDelay {
		m.peak = max(m.peak, delay)
	}
}

// startBackoff follows the handover of a slow leader. The handovers of a node's other groups belong to the same backoff.
func (m *delayMeter) startBackoff(now timeline.Instant) {
	if now < m.returnAt {
		return
	}
	if now.Sub(m.returnAt) > maxReturnBackoff {
		m.returnBackoff = 0
	}
	m.returnBackoff = min(max(2*m.returnBackoff, minReturnBackoff), maxReturnBackoff)
	m.returnAt = now.Add(m.returnBackoff)
}

func (m *delayMeter) newReport(now timeline.Instant) delayReport {
	report := delayReport{PeakDelay: max(m.peak, m.previousPeak), IsBackingOff: now < m.returnAt}
	if m.meanLateness >= slowLateness/slowFactor {
		report.MeanLateness = m.meanLateness
	}
	return report
}

// groupDelays exchanges the reports of one group's replicas.
type groupDelays struct {
	reports map[link.NodeID]delayReport
	sent    delayReport
	sendAt  timeline.Instant
	// allowance is the time by which the group's timeouts are lengthened.
	allowance time.Duration
}

// updateDelays sends this node's report every capacityInterval, or at once if its peak has grown, and sets the allowance.
func (g *group) updateDelays(now timeline.Instant) {
	d, own := &g.delays, g.node.delays.newReport(now)
	if own != (delayReport{}) && (now >= d.sendAt || own.PeakDelay > d.sent.PeakDelay) {
		for _, peer := range g.peers {
			g.node.outbox.deferMessage(now, peer, floor.EncodeMessage(floor.MessageDelays, g.id, &own))
		}
		d.sent, d.sendAt = own, now.Add(capacityInterval)
	}
	peak := own.PeakDelay
	for _, peer := range g.peers {
		peak = max(peak, d.getReport(now, peer).PeakDelay)
	}
	// The next delay can be longer than any so far, and those of a sender and a receiver can add up.
	d.allowance = min(2*peak, maxAllowance)
}

func (d *groupDelays) handleReport(now timeline.Instant, peer link.NodeID, report *delayReport) {
	if d.reports == nil {
		d.reports = make(map[link.NodeID]delayReport)
	}
	report.expiry = now.Add(delayReportLifetime)
	d.reports[peer] = *report
}

// getReport returns a zero report for a peer that has not sent one lately.
func (d *groupDelays) getReport(now timeline.Instant, peer link.NodeID) delayReport {
	if report := d.reports[peer]; now < report.expiry {
		return report
	}
	return delayReport{}
}
