package stream

import (
	"maps"
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// restoreWindow bounds the unacknowledged items of a SignedLogSender.
	restoreWindow = 128
	// maxSignedEventsSize leaves a Restorer room for pages and repeated chunks.
	maxSignedEventsSize = maxRestoredSize / 2
	// From boardRenewalSize of events on, the board is loaded again, so that they can be discarded.
	boardRenewalSize = maxSignedEventsSize / 2
	// A signature's top byte identifies its key.
	keyIDShift = 56
)

// signedPage is a completed transfer. fragment has no Data.
type signedPage struct {
	fragment wire.PageFragment
	data     []byte
}

// signedSnapshot is the chunk of a snapshot, and those of its pages that have arrived.
type signedSnapshot struct {
	chunk   []byte
	index   class.EventIndex
	pages   map[uint16]signedPage
	missing class.PageSet
	// hasBoard is false if only the extra pages are loaded.
	hasBoard bool
	// The page request with requestVersion on requestSession has asked for the missing pages.
	requestSession *Session
	requestVersion uint32
}

func (s *signedSnapshot) addPage(page signedPage) {
	if s != nil && s.missing.Contains(page.fragment.Page) && page.fragment.EventIndex >= s.index {
		s.pages[page.fragment.Page] = page
		s.missing.Remove(page.fragment.Page)
	}
}

// SignedLog keeps a teacher's snapshots, pages and events as the nodes have signed them, for a core's Restorer.
type SignedLog struct {
	// first is the last snapshot with the board. It is nil once its events exceed maxSignedEventsSize. newest is first or a later
	// one with the extra pages, and pending the one that still waits for pages, or nil.
	first, newest, pending *signedSnapshot
	// events holds chunks.
	events     map[class.EventIndex][]byte
	eventsSize int
	// keyID is that of the last chunk. hasMixedKeys is set if the newest board, or anything after it, may have another.
	keyID        uint64
	hasMixedKeys bool
}

// NewSignedLog returns an empty log.
func NewSignedLog() *SignedLog { return &SignedLog{events: map[class.EventIndex][]byte{}} }

// addChunk keeps chunk if it is new, and removes its signature.
func (l *SignedLog) addChunk(merger *Merger, chunk *wire.Chunk) error {
	signed := signedPage{chunk.Fragment, chunk.Body}
	signature, err := chunk.CutSignature()
	if err != nil {
		return err
	}
	l.keyID, l.hasMixedKeys = signature>>keyIDShift, l.hasMixedKeys || signature>>keyIDShift != l.keyID
	switch chunk.Kind {
	case wire.ChunkSnapshot:
		if header, err := class.DecodeStateHeader(chunk.Body); err == nil {
			l.addSnapshot(&header, wire.AppendBody(nil, chunk.Kind, signed.data), header.Index >= merger.nextEvent)
		}
	case wire.ChunkEvent:
		if event, err := class.DecodeEvent(chunk.Body); err == nil && event.Index >= merger.nextEvent && l.events[event.Index] == nil {
			l.events[event.Index] = wire.AppendBody(nil, chunk.Kind, signed.data)
			l.eventsSize += len(signed.data)
		}
	default:
		signed.fragment.Data = nil
		l.first.addPage(signed)
		l.pending.addPage(signed)
	}
	if l.pending != nil && !l.pending.missing.Contains(class.ExclusionsPage) && !l.pending.missing.Contains(class.PromptsPage) {
		// Speakers and video do not wait for the board.
		l.newest = l.pending
	}
	if l.pending != nil && l.pending.missing.IsEmpty() {
		l.newest, l.pending = l.pending, nil
		if l.newest.hasBoard {
			l.first = l.newest
			l.discardOldEvents()
		}
	}
	if l.eventsSize > maxSignedEventsSize && l.newest != nil {
		l.first = nil
		l.discardOldEvents()
	}
	return nil
}

func (l *SignedLog) addSnapshot(header *class.State, chunk []byte, isMerged bool) {
	added := &signedSnapshot{chunk: chunk, index: header.Index, pages: map[uint16]signedPage{}, missing: header.Board.GetMissingPages()}
	switch {
	case isMerged:
		l.first, l.newest, l.pending, l.hasMixedKeys = added, added, nil, l.hasOtherKeyAfter(header.Index)
		l.discardOldEvents()
	case l.newest == nil || header.Index < l.newest.index:
	case l.hasMixedKeys || l.pending == nil && (l.first == nil || l.eventsSize > boardRenewalSize):
		added.hasBoard, l.pending, l.hasMixedKeys = true, added, l.hasOtherKeyAfter(header.Index)
	case l.pending == nil && header.Index > l.newest.index:
		for page := range uint16(class.MaxPageCount) {
			added.missing.Remove(page)
		}
		l.pending = added
	}
}

// hasOtherKeyAfter reports whether the signature of an event that follows last has another key than keyID.
func (l *SignedLog) hasOtherKeyAfter(last class.EventIndex) bool {
	for index, chunk := range l.events {
		if index > last && uint64(chunk[len(chunk)-wire.SignatureSize]) != l.keyID {
			return true
		}
	}
	return false
}

func (l *SignedLog) discardOldEvents() {
	maps.DeleteFunc(l.events, func(index class.EventIndex, _ []byte) bool { return index <= l.newest.index })
	l.eventsSize = 0
}

// requestPages asks source for the pages of the pending snapshot. l may be nil.
func (l *SignedLog) requestPages(source *Source) {
	if l == nil || l.pending == nil {
		return
	}
	pending, sent := l.pending, &source.replicated.pageRequest
	if pending.requestSession != source.Session || pending.requestVersion != sent.Version {
		pending.requestSession, pending.requestVersion = source.Session, sent.Version+1
		source.sendPageRequest(pending.missing, pending.index)
	}
}

// SignedLogSender serves Log to the Restorer at the other end of one session.
type SignedLogSender struct {
	Log *SignedLog
	// subscription.From.NextEvent is the next event to queue. A page leaves request when its transfer starts.
	subscription wire.Subscription
	request      wire.PageRequest
	// page is the rest of the transfer in progress.
	page signedPage
	// nextOldEvent is the next event to queue of those through lastOldEvent, which lead from the first snapshot's
	// board to the requested one.
	nextOldEvent, lastOldEvent class.EventIndex
}

// HandleChunk receives the Restorer's wire.ChunkSubscription or wire.ChunkPageRequest.
func (s *SignedLogSender) HandleChunk(chunk *wire.Chunk) {
	if chunk.Kind == wire.ChunkSubscription && chunk.Subscription.Version > s.subscription.Version {
		s.subscription = chunk.Subscription
	} else if chunk.Kind == wire.ChunkPageRequest && chunk.PageRequest.Version > s.request.Version {
		s.request, s.page.data = chunk.PageRequest, nil
		s.nextOldEvent, s.lastOldEvent = 0, s.request.Since
	}
}

// QueueChunks queues what the Restorer has asked for, as far as the window allows.
func (s *SignedLogSender) QueueChunks(session *Session) (isQueued bool) {
	for s.subscription.Active && s.Log.newest != nil &&
		session.GetQueueLength(CatchUpQueue)+session.GetQueueLength(BulkQueue) < restoreWindow {
		queueID, chunks := CatchUpQueue, s.Log.takeEvents(s.Log.newest, &s.subscription.From.NextEvent, math.MaxUint32)
		if chunks == nil {
			// Viewers who have the board need the teacher's video sooner.
			queueID, chunks = BulkQueue, s.takeFragment()
		}
		if first := s.Log.first; chunks == nil && first != nil && first.index < s.lastOldEvent {
			chunks = s.Log.takeEvents(first, &s.nextOldEvent, s.lastOldEvent)
		}
		if chunks == nil {
			break
		}
		isQueued = session.QueueChunk(queueID, chunks, OriginBulk)
	}
	return isQueued
}

// takeEvents returns snapshot if next precedes it, and otherwise the events from next through last that fit in a datagram, or nil.
func (l *SignedLog) takeEvents(snapshot *signedSnapshot, next *class.EventIndex, last class.EventIndex) (chunks []byte) {
	if *next <= snapshot.index && (snapshot == l.first || l.events[*next] == nil) {
		*next = snapshot.index + 1
		return snapshot.chunk
	}
	for ; *next <= last && l.events[*next] != nil && (chunks == nil || len(chunks)+len(l.events[*next]) <= wire.MaxBodySize); *next++ {
		chunks = append(chunks, l.events[*next]...)
	}
	return chunks
}

func (l *SignedLog) findPage(number uint16) (page signedPage, isKept bool) {
	if page, isKept = l.newest.pages[number]; !isKept && l.first != nil {
		page, isKept = l.first.pages[number]
	}
	return page, isKept
}

// takeFragment returns nil if no requested page is left. The exclusions precede the board.
func (s *SignedLogSender) takeFragment() []byte {
	for number := range s.request.Pages.IterateBackward() {
		if len(s.page.data) > 0 {
			break
		}
		s.request.Pages.Remove(number)
		if page, isKept := s.Log.findPage(number); isKept {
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
