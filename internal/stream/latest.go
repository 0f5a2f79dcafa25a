package stream

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// secondaryInterval is the least time between two states on a connection that does not carry the media.
const secondaryInterval = 250 * time.Millisecond

// LatestSender keeps the peer of one session supplied with the newest wire.StampingState.
type LatestSender struct {
	sent   wire.StampingState
	sentAt timeline.Instant
}

// Send queues state in place of the earlier ones, if it differs from the last. It reports whether session must be flushed.
func (l *LatestSender) Send(now timeline.Instant, session *Session, isPrimary bool, state *wire.StampingState) bool {
	isSent := state.Head == l.sent.Head && state.Claim == l.sent.Claim && state.Stamps.Compare(&l.sent.Stamps) == 0 &&
		state.HeardSlots == l.sent.HeardSlots
	if session == nil || isSent || !isPrimary && now.Sub(l.sentAt) < secondaryInterval {
		return false
	}
	session.cancelMessages(wire.ChunkStamping)
	if session.QueueChunk(MessageQueue, wire.AppendStampingState(nil, state), OriginControl) {
		*l = LatestSender{*state, now}
	}
	return true
}

// SendStampingState sends state to a core that has not had it.
func (s *Source) SendStampingState(now timeline.Instant, isPrimary bool, state *wire.StampingState) {
	if s.stampingSender.Send(now, s.Session, isPrimary, state) {
		s.RequestFlush()
	}
}
