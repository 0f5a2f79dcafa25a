package stream

import (
	"cmp"
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// restoreWindow bounds the unacknowledged items of a SignedLogSender.
	restoreWindow = 128
	// maxSignedEventsSize leaves a Restorer room for pages and repeated chunks.
	maxSignedEventsSize = maxRestoredSize / 2
	// From boardRenewalSize of events on, the board is loaded again, so that they can be discarded.
	boardRenewalSize = maxSignedEventsSize / 2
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

// SignedLog keeps snapshots, pages and events as the cores have signed them, for a core's Restorer. So a class outlives the restart
// of its cores while floor control has no quorum.
type SignedLog struct {
	// IsCore, if set, selects the parents that are asked for signatures.
	IsCore func(link.NodeID) bool
	// first is the last snapshot with the board. It is nil once its events exceed maxSignedEventsSize. newest is first or a later
	// one with the extra pages, and pending the one that still waits for pages, or nil.
	first, newest, pending *signedSnapshot
	// events holds chunks.
	events     map[class.EventIndex][]byte
	eventsSize int
	// The events before oldestEvent are discarded. nextEvent is the first from there on that has not arrived with a signature.
	oldestEvent, nextEvent class.EventIndex
}

// NewSignedLog returns an empty log.
func NewSignedLog() *SignedLog { return &SignedLog{events: map[class.EventIndex][]byte{}} }

// isSigner is false if l is nil.
func (l *SignedLog) isSigner(parent link.NodeID) bool {
	return l != nil && (l.IsCore == nil || l.IsCore(parent))
}

// addChunk keeps chunk if it is new and from a core, and removes its signature.
func (l *SignedLog) addChunk(merger *Merger, chunk *wire.Chunk) error {
	signed := signedPage{chunk.Fragment, chunk.Body}
	signature, err := chunk.CutSignature()
	if err != nil || signature == 0 {
		return err
	}
	switch chunk.Kind {
	case wire.ChunkSnapshot:
		if header, err := class.DecodeStateHeader(chunk.Body); err == nil {
			l.addSnapshot(&header, wire.AppendBody(nil, chunk.Kind, signed.data), header.Index >= merger.nextEvent)
		}
	case wire.ChunkEvent:
		if event, err := class.DecodeEvent(chunk.Body); err == nil && event.Index >= l.oldestEvent && l.events[event.Index] == nil {
			l.events[event.Index] = wire.AppendBody(nil, chunk.Kind, signed.data)
			l.eventsSize += len(l.events[event.Index])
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
	if l.eventsSize > maxSignedEventsSize {
		// The pages of a newer snapshot have not arrived, as when the primary parent is a relay.
		*l = SignedLog{IsCore: l.IsCore, events: map[class.EventIndex][]byte{}}
	}
	for l.events[l.nextEvent] != nil {
		l.nextEvent++
	}
	return nil
}

func (l *SignedLog) addSnapshot(header *class.State, chunk []byte, isMerged bool) {
	added := &signedSnapshot{chunk: chunk, index: header.Index, pages: map[uint16]signedPage{}, missing: header.Board.GetMissingPages()}
	switch {
	case isMerged:
		l.first, l.newest, l.pending = added, added, nil
		l.discardOldEvents()
	case l.newest != nil && header.Index < l.newest.index:
	case header.Index >= l.nextEvent && !l.hasEventsAfterPending(header.Index),
		l.pending == nil && (l.first == nil || l.eventsSize > boardRenewalSize):
		added.hasBoard, l.pending = true, added
	case l.pending == nil && header.Index > l.newest.index:
		for page := range uint16(class.MaxPageCount) {
			added.missing.Remove(page)
		}
		l.pending = added
	}
}

// hasEventsAfterPending reports whether a board is being loaded, and the events from that through last are kept.
func (l *SignedLog) hasEventsAfterPending(last class.EventIndex) bool {
	if l.pending == nil || !l.pending.hasBoard {
		return false
	}
	for last > l.pending.index && l.events[last] != nil {
		last--
	}
	return last <= l.pending.index
}

func (l *SignedLog) discardOldEvents() {
	l.oldestEvent, l.nextEvent = l.newest.index+1, l.newest.index+1
	for index, chunk := range l.events {
		if index < l.oldestEvent {
			delete(l.events, index)
			l.eventsSize -= len(chunk)
		}
	}
}

// requestPages asks source for the pages of the pending snapshot, or for those of the first that a relay has sent instead.
func (l *SignedLog) requestPages(source *Source) {
	snapshot, sent := cmp.Or(l.pending, l.first), &source.replicated.pageRequest
	if snapshot == nil || snapshot.missing.IsEmpty() {
		return
	}
	if snapshot.requestSession != source.Session || snapshot.requestVersion != sent.Version {
		snapshot.requestSession, snapshot.requestVersion = source.Session, sent.Version+1
		source.sendPageRequest(snapshot.missing, snapshot.index)
	}
}

// SignedLogSender serves a SignedLog to the Restorer at the other end of one session.
type SignedLogSender struct {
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
func (s *SignedLogSender) QueueChunks(log *SignedLog, session *Session) (isQueued bool) {
	for s.subscription.Active && log.newest != nil &&
		session.GetQueueLength(CatchUpQueue)+session.GetQueueLength(BulkQueue) < restoreWindow {
		queueID, chunks := CatchUpQueue, log.takeEvents(log.newest, &s.subscription.From.NextEvent, math.MaxUint32)
		if chunks == nil {
			// Viewers who have the board need the teacher's video sooner.
			queueID, chunks = BulkQueue, s.takeFragment(log)
		}
		if first := log.first; chunks == nil && first != nil && first.index < s.lastOldEvent {
			chunks = log.takeEvents(first, &s.nextOldEvent, s.lastOldEvent)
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
func (s *SignedLogSender) takeFragment(log *SignedLog) []byte {
	for number := range s.request.Pages.IterateBackward() {
		if len(s.page.data) > 0 {
			break
		}
		s.request.Pages.Remove(number)
		if page, isKept := log.findPage(number); isKept {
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
