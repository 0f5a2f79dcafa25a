package stream

import (
	"maps"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// restoreWindow bounds the unacknowledged items of a SignedLogSender.
	restoreWindow = 128
	// maxSignedEventsSize leaves a Restorer room for pages and repeated chunks.
	maxSignedEventsSize = maxRestoredSize / 2
)

// signedPage is a completed transfer. fragment has no Data.
type signedPage struct {
	fragment wire.PageFragment
	data     []byte
}

// SignedLog keeps a teacher's last snapshot, its pages and the later events as the nodes have signed them, for a core's Restorer.
type SignedLog struct {
	// snapshot and the elements of events are chunks. snapshot is nil before the first.
	snapshot      []byte
	snapshotIndex class.EventIndex
	pages         map[uint16]signedPage
	events        map[class.EventIndex][]byte
	eventsSize    int
}

// NewSignedLog returns an empty log.
func NewSignedLog() *SignedLog {
	return &SignedLog{pages: map[uint16]signedPage{}, events: map[class.EventIndex][]byte{}}
}

// addChunk keeps chunk if merger has yet to get it, and removes its signature.
func (l *SignedLog) addChunk(merger *Merger, chunk *wire.Chunk) error {
	signed := signedPage{chunk.Fragment, chunk.Body}
	if _, err := chunk.CutSignature(); err != nil {
		return err
	}
	switch chunk.Kind {
	case wire.ChunkSnapshot:
		if header, err := class.DecodeStateHeader(chunk.Body); err == nil && header.Index >= merger.nextEvent {
			l.snapshot, l.snapshotIndex, l.eventsSize = wire.AppendBody(nil, chunk.Kind, signed.data), header.Index, 0
			maps.DeleteFunc(l.events, func(index class.EventIndex, _ []byte) bool { return index <= header.Index })
			clear(l.pages)
		}
	case wire.ChunkEvent:
		event, err := class.DecodeEvent(chunk.Body)
		if err == nil && event.Index >= merger.nextEvent && l.events[event.Index] == nil && l.eventsSize < maxSignedEventsSize {
			l.events[event.Index] = wire.AppendBody(nil, chunk.Kind, signed.data)
			l.eventsSize += len(signed.data)
		}
	default:
		if merger.missingPages.Contains(chunk.Fragment.Page) && chunk.Fragment.EventIndex >= merger.snapshotIndex {
			signed.fragment.Data = nil
			l.pages[chunk.Fragment.Page] = signed
		}
	}
	return nil
}

// SignedLogSender serves Log to the Restorer at the other end of one session.
type SignedLogSender struct {
	Log *SignedLog
	// subscription.From.NextEvent is the next event to queue. A page leaves request when its transfer starts.
	subscription wire.Subscription
	request      wire.PageRequest
	// page is the rest of the transfer in progress.
	page signedPage
}

// HandleChunk receives the Restorer's wire.ChunkSubscription or wire.ChunkPageRequest.
func (s *SignedLogSender) HandleChunk(chunk *wire.Chunk) {
	if chunk.Kind == wire.ChunkSubscription && chunk.Subscription.Version > s.subscription.Version {
		s.subscription = chunk.Subscription
	} else if chunk.Kind == wire.ChunkPageRequest && chunk.PageRequest.Version > s.request.Version {
		s.request, s.page.data = chunk.PageRequest, nil
	}
}

// QueueChunks queues what the Restorer has asked for, as far as the window allows.
func (s *SignedLogSender) QueueChunks(session *Session) (isQueued bool) {
	for s.subscription.Active && s.Log.snapshot != nil && session.GetQueueLength(CatchUpQueue) < restoreWindow {
		chunks := s.takeEvents()
		if chunks == nil {
			chunks = s.takeFragment()
		}
		if chunks == nil {
			break
		}
		isQueued = session.QueueChunk(CatchUpQueue, chunks, OriginBulk)
	}
	return isQueued
}

// takeEvents returns the snapshot, the next events that fit in a datagram, or nil.
func (s *SignedLogSender) takeEvents() (chunks []byte) {
	next := &s.subscription.From.NextEvent
	if *next <= s.Log.snapshotIndex {
		*next = s.Log.snapshotIndex + 1
		return s.Log.snapshot
	}
	for ; s.Log.events[*next] != nil && (chunks == nil || len(chunks)+len(s.Log.events[*next]) <= wire.MaxBodySize); *next++ {
		chunks = append(chunks, s.Log.events[*next]...)
	}
	return chunks
}

// takeFragment returns nil if no requested page is left. The exclusions precede the board.
func (s *SignedLogSender) takeFragment() []byte {
	for number := range s.request.Pages.IterateBackward() {
		if len(s.page.data) > 0 {
			break
		}
		s.request.Pages.Remove(number)
		if page, isKept := s.Log.pages[number]; isKept && page.fragment.EventIndex >= s.request.Since {
			page.fragment.Transfer, page.fragment.Index, page.fragment.ResumedRequest = s.page.fragment.Transfer+1, 0, 0
			s.page = page
		}
	}
	size := min(len(s.page.data), wire.MaxBodySize)
	if size == 0 {
		return nil
	}
	s.page.fragment.Data, s.page.data = s.page.data[:size], s.page.data[size:]
	chunk := wire.AppendPageFragment(nil, &s.page.fragment)
	s.page.fragment.Index++
	return chunk
}
