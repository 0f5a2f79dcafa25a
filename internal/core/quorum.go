package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// reportLostQuorum repeats class.NoQuorumReport to the people whose requests come to this core.
func (h *hostedClass) reportLostQuorum(now timeline.Instant) {
	if now < h.quorumReportAt || !h.core.floor.HasLostQuorum(now, h.route) {
		return
	}
	h.quorumReportAt = now.Add(class.NoQuorumReportInterval)
	for _, p := range h.people {
		if p.Feed.IsActive() && !p.Subscription.IsBackup && !p.isSilent {
			h.core.server.SendAnswer(now, p.Session.GetConn(), &class.NoQuorumReport)
		}
	}
}
