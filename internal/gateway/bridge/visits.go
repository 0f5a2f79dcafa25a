package bridge

import (
	"time"

	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/link"
)

// VisitRecorder records the attendance of students who watch over WHEP. It is safe for concurrent use.
type VisitRecorder interface {
	// StartVisit records that student takes media from now on. classTime is the class's current time. The
	// returned function ends the visit, silence before its call.
	StartVisit(student link.Identity, classTime client.ClassTime) (endVisit func(silence time.Duration))
}

// recordVisits reports the periods in which the peer of student is connected, until the session ends.
func (v *viewer) recordVisits(student link.Identity, source *client.Client) {
	var endVisit func(silence time.Duration)
	for {
		state := v.peer.ConnectionState()
		isAttending := state == webrtc.PeerConnectionStateConnected && v.ctx.Err() == nil
		if isAttending && endVisit == nil {
			// After an error the feed has closed, which ends the session.
			if status, err := source.GetStatus(); err == nil {
				endVisit = v.feed.server.config.Visits.StartVisit(student, status.Position.Add(status.Delay))
			}
		} else if !isAttending && endVisit != nil {
			var silence time.Duration
			if state == webrtc.PeerConnectionStateDisconnected {
				silence = disconnectedTimeout
			}
			endVisit(silence)
			endVisit = nil
		}
		if v.ctx.Err() != nil && endVisit == nil {
			return
		}
		select {
		case <-v.stateChanged:
		case <-v.ctx.Done():
		}
	}
}
