package attendance

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// This file counts a short outage as attended although the session continues on another connection, as it does over TCP.

// maxReconnectionGap is the 6 s of outage that a connection survives, plus the time to open another.
const maxReconnectionGap = 8 * time.Second

// connectionLoss is the end of a visit whose connection had fallen silent.
type connectionLoss struct {
	_       struct{} `cbor:",toarray"`
	Session uint64
	Time    timeline.ClassTime
}

// recordLoss applies end to visit. Another Recorder may have reported the session's next visit already.
func (h *VisitHistory) recordLoss(visit openVisit, end *VisitChange) {
	h.Loss = &connectionLoss{Session: visit.Session, Time: end.Time}
	h.recordReconnection(visit.Session, visit.ResumedAt)
}

func (h *VisitHistory) recordReconnection(session uint64, start timeline.ClassTime) {
	if h.Loss == nil || h.Loss.Session != session || start < h.Loss.Time {
		return
	}
	if start.Sub(h.Loss.Time) <= maxReconnectionGap {
		h.Intervals = addInterval(h.Intervals, Interval{Start: h.Loss.Time, End: start})
	}
	h.Loss = nil
}
