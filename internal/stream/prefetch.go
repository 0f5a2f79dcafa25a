package stream

import "zuhra.academy/classroom/internal/cpu/prefetch"

// The numbers of elements that one flush typically adds to a session's queues.
const (
	flushPacketCount = 10
	flushItemCount   = 4
	flushBlockCount  = 1
)

// PrefetchForFlush prefetches the queue elements that queueing a tick's media and flushing it touch.
func (s *Session) PrefetchForFlush() {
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

// ListHotMemory adds what receiving and acknowledging touch.
func (u *Upstream) ListHotMemory(list *prefetch.List) {
	prefetch.AddValue(list, u)
	prefetch.AddValue(list, &u.host.Stats)
	prefetch.AddValue(list, &u.host.chunk)
	prefetch.AddSlice(list, u.sources)
	for _, source := range u.sources {
		prefetch.AddValue(list, source)
		if s := source.Session; s != nil {
			prefetch.AddValue(list, s)
			prefetch.AddSlice(list, s.assembler.partial[:min(len(s.assembler.partial)+1, cap(s.assembler.partial))])
		}
	}
	for slot := range u.Merger.streams {
		for track := range u.Merger.streams[slot] {
			prefetch.AddValue(list, u.Merger.streams[slot][track][0])
		}
	}
}
