package bridge

import (
	"time"

	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/link"
)

// visitTimeout is the silence that ends a visit. An outage of 6 s is not deducted, and a player's periodic packets are up to 3 s apart.
const visitTimeout = 9 * time.Second

// VisitRecorder records the attendance of students who watch over WHEP. It is safe for concurrent use.
type VisitRecorder interface {
	// StartVisit records that student takes media from now on. classTime is the class's current time. The
	// returned function ends the visit, silence before its call.
	StartVisit(student link.Identity, classTime client.ClassTime) (endVisit func(silence time.Duration))
}

// recordVisits reports the periods in which the peer of student is connected, until the session ends.
func (v *viewer) recordVisits(student link.Identity, source *client.Client) {
	v.trackVisits(v.peer.ConnectionState, func() func(time.Duration) {
		status, err := source.GetStatus()
		if err != nil {
			return nil // The feed has closed, which ends the session.
		}
		return v.feed.server.config.Visits.StartVisit(student, status.Position.Add(status.Delay))
	})
}

// trackVisits calls startVisit whenever the peer connects outside a visit, and its result, unless nil, when that visit ends.
func (s *session) trackVisits(getState func() webrtc.PeerConnectionState, startVisit func() (endVisit func(silence time.Duration))) {
	for s.ctx.Err() == nil {
		if getState() == webrtc.PeerConnectionStateConnected {
			if endVisit := startVisit(); endVisit != nil {
				endVisit(s.waitForVisitEnd(getState))
				continue
			}
		}
		select {
		case <-s.stateChanged:
		case <-s.ctx.Done():
		}
	}
}

// waitForVisitEnd returns the peer's silence once that reaches visitTimeout, or the session ends.
func (s *session) waitForVisitEnd(getState func() webrtc.PeerConnectionState) time.Duration {
	var heardAt time.Time
	// timeout is nil while the peer is connected.
	var timeout <-chan time.Time
	for s.ctx.Err() == nil {
		if state := getState(); state == webrtc.PeerConnectionStateConnected {
			timeout = nil
		} else if state == webrtc.PeerConnectionStateDisconnected && timeout == nil {
			heardAt, timeout = time.Now().Add(-disconnectedTimeout), time.After(visitTimeout-disconnectedTimeout)
		}
		select {
		case <-timeout:
			return time.Since(heardAt)
		case <-s.stateChanged:
		case <-s.ctx.Done():
		}
	}
	if timeout == nil {
		return 0
	}
	return time.Since(heardAt)
}
