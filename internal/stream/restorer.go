package stream

import (
	"cmp"
	"errors"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxRestoredSize bounds the bytes that one connection can make a core retain. It exceeds a full board.
const maxRestoredSize = wire.MaxPageSize

// Restorer takes a class's snapshot, events and pages from a child, on the child's own connection. A core uses it to
// recover from the teacher and from relays. It takes only what a core has signed, so the result is a prefix of the log.
type Restorer struct {
	upstream    *Upstream
	signMessage func(message []byte) uint64
	// subscription and pageRequest are the last that were sent.
	subscription wire.Subscription
	pageRequest  wire.PageRequest
	receivedSize int

	// snapshot and events wait until none before endEvent is missing, because an old stage and old bans must not take effect
	// meanwhile. nextEvent is the first that is missing, or 0 without any state.
	snapshot            []byte
	events              map[class.EventIndex]*class.Event
	nextEvent, endEvent class.EventIndex
	// history takes what precedes the merger's snapshot.
	history pageHistory
}

// NewRestorer returns an inactive Restorer that delivers to upstream.
func NewRestorer(upstream *Upstream, signMessage func(message []byte) uint64) *Restorer {
	return &Restorer{
		upstream: upstream, signMessage: signMessage, events: map[class.EventIndex]*class.Event{}, history: newPageHistory(),
	}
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
	if signature, err := chunk.CutSignature(); err != nil || signature == 0 || signature != r.signMessage(chunk.EncodeSignedMessage()) {
		r.receivedSize = maxRestoredSize // A connection costs at most one failed verification.
		return errors.New("no core has signed the chunk")
	}
	if err := r.storeChunk(now, chunk); err != nil {
		return err
	}
	r.history.rebuildPages(now, &r.upstream.Merger)
	return r.mergeIfComplete(now)
}

func (r *Restorer) storeChunk(now timeline.Instant, chunk *wire.Chunk) error {
	merger := &r.upstream.Merger
	switch chunk.Kind {
	case wire.ChunkSnapshot:
		state, err := class.DecodeState(chunk.Body)
		if err == nil && state.Index < merger.snapshotIndex {
			r.history.state = cmp.Or(r.history.state, &state)
		} else if err == nil && state.Index >= r.nextEvent {
			r.snapshot, r.nextEvent = slices.Clone(chunk.Body), state.Index+1
		}
		return err
	case wire.ChunkEvent:
		event, err := class.DecodeEvent(chunk.Body)
		if err == nil && event.Index <= merger.snapshotIndex {
			r.history.events[event.Index] = &event
		} else if err == nil {
			r.events[event.Index] = &event
		}
		return err
	default:
		if image := decodePageImage(&chunk.Fragment, chunk.Body); image != nil && image.Index < merger.snapshotIndex {
			r.history.pages[image.Page] = image
		} else if image != nil {
			merger.AddPage(now, image)
		}
		return nil
	}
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
