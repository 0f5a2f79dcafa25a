package stream

import "zuhra.academy/classroom/internal/timeline"

// Disconnect closes the connection, and dials no other until RestartDial. The parent then counts as down.
func (s *Source) Disconnect(now timeline.Instant) {
	s.closeConnections()
	s.handleClose(now, s.conn)
	s.dialAt = timeline.Never
}

// RestartDial abandons a dial that is in progress, because the parent's address has changed. An open connection stays.
func (s *Source) RestartDial(now timeline.Instant) {
	if s.closeSpare(); s.Session == nil {
		s.Disconnect(now)
	}
	s.dialAt = now
}
