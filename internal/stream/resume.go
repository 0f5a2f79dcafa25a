package stream

import "zuhra.academy/classroom/internal/timeline"

// ResendUnacknowledged makes the next flush repeat all data in flight, because the path to the peer has only now begun to work
// again. Feedback would report the same losses a round trip later.
func (s *Session) ResendUnacknowledged(now timeline.Instant) {
	for s.timeoutCursor = s.sent.ClampIndex(s.timeoutCursor); s.timeoutCursor != s.sent.End(); s.timeoutCursor++ {
		s.markUndelivered(now, s.sent.At(s.timeoutCursor), packetOverdue)
	}
}
