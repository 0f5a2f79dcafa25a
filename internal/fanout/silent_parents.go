package fanout

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// silenceReportLifetime outlasts a lossy viewer's failover.
const silenceReportLifetime = 1500 * time.Millisecond

// silentParents holds the nodes whose silence a subscriber on a clean link has reported. A lossy subscriber cannot tell the death of
// its primary from a burst of loss, and finding out would take two of the three round trips in which its oldest missing audio expires.
// A clean link is hardly ever silent by chance, so its report decides for all. A false report costs a second copy of the audio, and
// only at subscribers who have asked for a backup themselves.
//
// The index is the node's ID modulo the length. A collision forgets a report, and its subscribers then find out by themselves.
type silentParents [256]struct {
	node      link.NodeID
	expiresAt timeline.Instant
}

func hasLossyLink(subscription *wire.Subscription) bool {
	return subscription.LossPercent > 100*stream.CleanLossRate
}

// addReport records the SilentParent of subscription, if its link is measured and clean.
func (p *silentParents) addReport(now timeline.Instant, subscription *wire.Subscription) {
	if node := subscription.SilentParent; node != 0 && subscription.CapacityKbps != 0 && !hasLossyLink(subscription) {
		entry := &p[int(node)%len(p)]
		entry.node, entry.expiresAt = node, now.Add(silenceReportLifetime)
	}
}

func (p *silentParents) containsNode(now timeline.Instant, node link.NodeID) bool {
	entry := &p[int(node)%len(p)]
	return node != 0 && entry.node == node && now < entry.expiresAt
}
