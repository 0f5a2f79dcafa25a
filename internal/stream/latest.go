package stream

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// secondaryInterval is the least time between two versions on a connection that does not carry the media.
const secondaryInterval = 250 * time.Millisecond

// LatestSender keeps the peer of one session supplied with the newest version of a value. Version 0 is never sent.
type LatestSender struct {
	version uint32
	sentAt  timeline.Instant
}

// Send queues the chunk that encode returns, in place of earlier ones of its kind, if session has not had version.
// It reports whether session must be flushed.
func (l *LatestSender) Send(now timeline.Instant, session *Session, isPrimary bool, version uint32, encode func() []byte) bool {
	if session == nil || version == l.version || !isPrimary && l.version != 0 && now.Sub(l.sentAt) < secondaryInterval {
		return false
	}
	chunk := encode()
	session.cancelMessages(wire.ChunkKind(chunk[0]))
	if session.QueueChunk(MessageQueue, chunk, OriginControl) {
		*l = LatestSender{version, now}
	}
	return true
}

// SendHead sends head to a peer core that has not had version.
func (s *Source) SendHead(now timeline.Instant, version uint32, head *wire.Head) {
	if s.headSender.Send(now, s.Session, true, version, func() []byte { return wire.AppendHead(nil, head) }) {
		s.RequestFlush()
	}
}

// SendStamps sends stamps to a core that has not had version.
func (s *Source) SendStamps(now timeline.Instant, isPrimary bool, version uint32, stamps *wire.Stamps) {
	if s.stampsSender.Send(now, s.Session, isPrimary, version, func() []byte { return wire.AppendStamps(nil, stamps) }) {
		s.RequestFlush()
	}
}
