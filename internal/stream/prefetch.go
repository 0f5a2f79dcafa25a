package stream

import "zuhra.academy/classroom/internal/cpu/prefetch"

// The numbers of elements that one flush typically adds to a session's queues.
const (
	flushPacketCount = 13
	flushItemCount   = 3
	flushBlockCount  = 1
)

// ackedPacketLineCount cache lines load in the time that one packet of an acknowledgement takes.
const ackedPacketLineCount = 6

// PrefetchForFlush adds to Host.Prefetches the queue elements that queueing a tick's media and flushing it touch.
func (s *Session) PrefetchForFlush() {
	pending := &s.host.Prefetches
	if s.host.prefetcher != nil {
		s.host.prefetcher.PrefetchConnection(pending, s.conn)
	}
	s.sent.Prefetch(pending, s.sent.ClampIndex(s.timeoutCursor), 1)
	s.sent.Prefetch(pending, s.sent.End(), flushPacketCount)
	s.itemRuns.Prefetch(pending, s.itemRuns.End(), 1)
	s.blocks.Prefetch(pending, s.blocks.Start(), s.blocks.Len()+flushBlockCount)
	// Only a lossy session looks at the items in flight.
	isLossy := s.IsLossy()
	for _, queueID := range [...]QueueID{TeacherAudioQueue, StageAudioQueue, EventQueue} {
		if items := &s.queues[queueID].items; isLossy {
			items.Prefetch(pending, items.Start(), items.Len()+flushItemCount)
		} else {
			items.Prefetch(pending, items.Start(), 1)
			items.Prefetch(pending, items.End(), flushItemCount)
		}
	}
}

// PrefetchForAck adds to Host.Prefetches the queue elements that an acknowledgement touches.
func (s *Session) PrefetchForAck() {
	pending := &s.host.Prefetches
	if s.Budget != nil {
		prefetch.AddValue(pending, s.Budget)
	}
	s.sent.Prefetch(pending, s.sent.Start(), s.sent.Len())
	s.itemRuns.Prefetch(pending, s.itemRuns.Start(), s.itemRuns.Len())
	for index := range s.queues {
		if items := &s.queues[index].items; items.Len() > 0 {
			items.Prefetch(pending, items.Start(), items.Len())
		}
	}
	s.blocks.Prefetch(pending, s.blocks.Start(), s.blocks.Len())
}
