package stream

// The numbers of elements that one flush typically adds to a session's queues.
const (
	flushPacketCount = 10
	flushItemCount   = 4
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
	s.prefetchQueues(flushItemCount, flushBlockCount)
}

// PrefetchForAck prefetches the queue elements that an acknowledgement touches.
func (s *Session) PrefetchForAck() {
	s.sent.Prefetch(s.sent.Start(), s.sent.Len())
	s.itemRuns.Prefetch(s.itemRuns.Start(), s.itemRuns.Len())
	s.prefetchQueues(0, 0)
}

func (s *Session) prefetchQueues(addedItemCount, addedBlockCount int) {
	for index := range s.queues {
		items := &s.queues[index].items
		items.Prefetch(items.Start(), items.Len()+addedItemCount)
	}
	s.blocks.Prefetch(s.blocks.Start(), s.blocks.Len()+addedBlockCount)
}
