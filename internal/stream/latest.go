package stream

import (
	"bytes"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// secondaryInterval is the least time between two states on a connection that does not carry the media.
const secondaryInterval = 250 * time.Millisecond

// LatestSender keeps the peer of one session supplied with the newest encoding of a state.
type LatestSender struct {
	chunk  []byte
	sentAt timeline.Instant
}

// Send queues a copy of chunk in place of the earlier ones, if it differs from the last. It reports whether session must be flushed.
func (l *LatestSender) Send(now timeline.Instant, session *Session, isPrimary bool, chunk []byte) bool {
	if session == nil || bytes.Equal(chunk, l.chunk) || !isPrimary && l.chunk != nil && now.Sub(l.sentAt) < secondaryInterval {
		return false
	}
	session.cancelMessages(wire.ChunkKind(chunk[0]))
	if queued := bytes.Clone(chunk); session.QueueChunk(MessageQueue, queued, OriginControl) {
		*l = LatestSender{queued, now}
	}
	return true
}

// SendStampingState sends a wire.ChunkStamping to a core that has not had it.
func (s *Source) SendStampingState(now timeline.Instant, isPrimary bool, chunk []byte) {
	if s.stampingSender.Send(now, s.Session, isPrimary, chunk) {
		s.RequestFlush()
	}
}
