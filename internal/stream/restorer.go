package stream

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxRestoredSize bounds the bytes that one connection can make a core retain. It exceeds a full board.
const maxRestoredSize = wire.MaxPageSize

// Restorer takes a class's snapshot, events and pages from a child, on the child's own connection. A core uses it to
// recover from the teacher, whom it cannot dial.
type Restorer struct {
	upstream *Upstream
	// subscription and pageRequest are the last that were sent.
	subscription wire.Subscription
	pageRequest  wire.PageRequest
	receivedSize int
}

// NewRestorer returns an inactive Restorer that delivers to upstream.
func NewRestorer(upstream *Upstream) *Restorer { return &Restorer{upstream: upstream} }

// Update starts or ends the transfer from the peer of session, and requests the missing pages. It queues only changes.
func (r *Restorer) Update(session *Session, isActive bool) {
	merger := &r.upstream.Merger
	if isActive != r.subscription.Active {
		next := wire.Subscription{Version: r.subscription.Version + 1, Active: isActive, From: wire.Position{NextEvent: merger.nextEvent}}
		if session.QueueChunk(MessageQueue, wire.AppendSubscription(nil, &next), OriginControl) {
			r.subscription, r.pageRequest.Pages = next, class.PageSet{}
		}
	}
	if isActive && merger.needsPageRequest(&r.pageRequest) {
		next := wire.PageRequest{Version: r.pageRequest.Version + 1, Since: merger.snapshotIndex, Pages: merger.missingPages}
		if session.QueueChunk(MessageQueue, wire.AppendPageRequest(nil, &next), OriginControl) {
			r.pageRequest = next
		}
	}
}

// IsActive reports whether HandleChunk may be called. r may be nil.
func (r *Restorer) IsActive() bool {
	return r != nil && r.subscription.Active && r.receivedSize < maxRestoredSize
}

// HandleChunk merges a wire.ChunkEvent, a wire.ChunkSnapshot or a completed page. It ignores slides and deltas.
func (r *Restorer) HandleChunk(now timeline.Instant, chunk *wire.Chunk) error {
	r.receivedSize += len(chunk.Body)
	switch {
	case chunk.Kind == wire.ChunkSnapshot:
		return r.upstream.Merger.AddSnapshot(now, slices.Clone(chunk.Body))
	case chunk.Kind == wire.ChunkPageFragment && (chunk.Fragment.Page > class.LastPage || chunk.Fragment.DeltaSize > 0):
		return nil
	default:
		return r.upstream.mergeChunk(now, chunk)
	}
}
