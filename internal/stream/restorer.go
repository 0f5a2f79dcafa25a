package stream

import (
	"errors"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxRestoredSize bounds the bytes that one connection can make a core retain. It exceeds a full board.
const maxRestoredSize = wire.MaxPageSize

// Restorer takes a class's snapshot, events and pages from a child, on the child's own connection. A core uses it to
// recover from the teacher, whom it cannot dial. It takes only what a node has signed, so the result is a prefix of the log.
type Restorer struct {
	upstream      *Upstream
	verifyMessage func(message []byte, signature uint64) bool
	// subscription and pageRequest are the last that were sent.
	subscription wire.Subscription
	pageRequest  wire.PageRequest
	receivedSize int

	// snapshot and events wait until none before endEvent is missing, because an old stage and old bans must not take effect
	// meanwhile. nextEvent is the first that is missing, or 0 without any state.
	snapshot            []byte
	events              map[class.EventIndex]*class.Event
	nextEvent, endEvent class.EventIndex
}

// NewRestorer returns an inactive Restorer that delivers to upstream.
func NewRestorer(upstream *Upstream, verifyMessage func(message []byte, signature uint64) bool) *Restorer {
	return &Restorer{upstream: upstream, verifyMessage: verifyMessage, events: map[class.EventIndex]*class.Event{}}
}

// Update starts or ends the transfer from the peer of session, and requests the missing pages. It queues only changes.
// The peer has the events before endEvent.
func (r *Restorer) Update(session *Session, isActive bool, endEvent class.EventIndex) {
	r.endEvent = endEvent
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

// HandleChunk merges a wire.ChunkEvent, a wire.ChunkSnapshot or a completed page. It ignores slides.
func (r *Restorer) HandleChunk(now timeline.Instant, chunk *wire.Chunk) error {
	r.receivedSize += len(chunk.Body)
	if !chunk.IsClassState() {
		return nil
	}
	if signature, err := chunk.CutSignature(); err != nil || !r.verifyMessage(chunk.EncodeSignedMessage(), signature) {
		r.receivedSize = maxRestoredSize // A connection costs at most one failed verification.
		return errors.New("no node has signed the chunk")
	}
	switch chunk.Kind {
	case wire.ChunkSnapshot:
		header, err := class.DecodeStateHeader(chunk.Body)
		if err != nil || header.Index < r.nextEvent {
			return err
		}
		r.snapshot, r.nextEvent = slices.Clone(chunk.Body), header.Index+1
	case wire.ChunkEvent:
		event, err := class.DecodeEvent(chunk.Body)
		if err != nil {
			return err
		}
		r.events[event.Index] = &event
	default:
		return r.upstream.mergeChunk(now, chunk)
	}
	return r.mergeIfComplete(now)
}

func (r *Restorer) mergeIfComplete(now timeline.Instant) error {
	merger := &r.upstream.Merger
	r.nextEvent = max(r.nextEvent, merger.nextEvent)
	for r.events[r.nextEvent] != nil {
		r.nextEvent++
	}
	if r.nextEvent < r.endEvent {
		return nil
	}
	if r.snapshot != nil {
		if err := merger.AddSnapshot(now, r.snapshot); err != nil {
			return err
		}
	}
	for r.events[merger.nextEvent] != nil {
		merger.AddEvent(now, r.events[merger.nextEvent])
	}
	r.snapshot = nil
	clear(r.events)
	return nil
}
