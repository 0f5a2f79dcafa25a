package fanout

import (
	"slices"

	"zuhra.academy/classroom/internal/cpu/prefetch"
)

// senderPipeline prefetches the senders of a batch of datagrams a few at a time, so that their memory loads while earlier
// datagrams are processed. Prefetching all at once would stall on the CPU's limit of outstanding cache misses.
type senderPipeline struct {
	// pending is the host's queue.
	pending     *prefetch.Queue
	subscribers []*Subscriber
	// Of the first subscribers, processedCount are processed, queueCount have their queues prefetched, and fieldCount their fields.
	processedCount, queueCount, fieldCount int
}

// advanceTo precedes the processing of a datagram from subscriber. The transport may have consumed earlier packets of the batch.
func (p *senderPipeline) advanceTo(subscriber *Subscriber) {
	offset := slices.Index(p.subscribers[p.processedCount:], subscriber)
	if offset < 0 {
		return
	}
	p.processedCount += offset + 1
	p.prefetchThrough(p.processedCount - 1)
	p.pending.LoadAll()
	p.prefetchThrough(p.processedCount)
}

// prefetchThrough prefetches the queues of the subscribers up to lastIndex, and the fields, which locate the queues, of one more.
func (p *senderPipeline) prefetchThrough(lastIndex int) {
	for ; p.queueCount < min(lastIndex+1, len(p.subscribers)); p.queueCount++ {
		p.prefetchFields(p.queueCount)
		p.subscribers[p.queueCount].Session.PrefetchForAck()
	}
	p.prefetchFields(lastIndex + 1)
}

func (p *senderPipeline) prefetchFields(lastIndex int) {
	for ; p.fieldCount < min(lastIndex+1, len(p.subscribers)); p.fieldCount++ {
		prefetch.AddValue(p.pending, p.subscribers[p.fieldCount])
	}
}
