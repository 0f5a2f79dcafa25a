package stream

import "zuhra.academy/classroom/internal/cpu/prefetch"

// The numbers of elements that one flush typically adds to a session's queues.
const (
	flushPacketCount = 13
	flushItemCount   = 6
	flushBlockCount  = 1
)

// PrefetchForFlush prefetches the queue elements that queueing a tick's media and flushing it touch.
func (s *Session) PrefetchForFlush() {
	if s.host.prefetcher != nil {
		s.host.prefetcher.PrefetchConnection(s.conn)
	}
	s.sent.Prefetch(s.sent.ClampIndex(s.timeoutCursor), 1)
	s.sent.Prefetch(s.sent.End(), flushPacketCount)
	s.itemRuns.Prefetch(s.itemRuns.End(), 1)
	s.blocks.Prefetch(s.blocks.Start(), s.blocks.Len()+flushBlockCount)
	// Only a lossy session looks at the items in flight.
	isLossy := s.IsLossy()
	for _, queueID := range [...]QueueID{TeacherAudioQueue, StageAudioQueue, EventQueue} {
		if items := &s.queues[queueID].items; isLossy {
			items.Prefetch(items.Start(), items.Len()+flushItemCount/2)
		} else {
			items.Prefetch(items.Start(), 1)
			items.Prefetch(items.End(), flushItemCount)
		}
	}
}

// PrefetchForAck prefetches the queue elements that an acknowledgement touches.
func (s *Session) PrefetchForAck() {
	if s.Budget != nil {
		prefetch.LoadValue(s.Budget)
	}
	s.sent.Prefetch(s.sent.Start(), s.sent.Len())
	s.itemRuns.Prefetch(s.itemRuns.Start(), s.itemRuns.Len())
	for index := range s.queues {
		if items := &s.queues[index].items; items.Len() > 0 {
			items.Prefetch(items.Start(), items.Len())
		}
	}
	s.blocks.Prefetch(s.blocks.Start(), s.blocks.Len())
}
