package stream

import (
	"errors"
	"math"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

var errEventDiscarded = errors.New("an acknowledged event exceeds maxEventLead")

// sourceState is the replicated state that one connection has carried. A new connection starts at
// zero, so every reconnect repeats what the parent needs.
type sourceState struct {
	sentAudience, receivedAudience wire.Audience
	// pageRequest is the last one sent. Its Pages are those that were missing then.
	pageRequest wire.PageRequest
	// mutes are those that the parent is known to have.
	mutes class.Mutes
	// requestsSlides is IsActive of the slide request with slideRequestVersion.
	slideRequestVersion uint32
	requestsSlides      bool
	search              NodeLists
	logSender           SignedLogSender
}

// NodeLists holds the newest wire.NodeList of each direction of a connection.
type NodeLists struct {
	sent, Received wire.NodeList
}

// AddReceived retains list if it is the newest.
func (l *NodeLists) AddReceived(list wire.NodeList) {
	if list.Version > l.Received.Version {
		l.Received = list
	}
}

// QueueChange queues nodes and search on session if they differ from the last list that it has queued.
func (l *NodeLists) QueueChange(session *Session, nodes []link.NodeID, search wire.Search) (isQueued bool) {
	if slices.Equal(nodes, l.sent.Nodes) && search == l.sent.Search {
		return false
	}
	next := wire.NodeList{Version: l.sent.Version + 1, Search: search, Nodes: append([]link.NodeID(nil), nodes...)}
	if isQueued = session.QueueChunk(MessageQueue, wire.AppendNodeList(nil, next), OriginControl); isQueued {
		l.sent = next
	}
	return isQueued
}

// SetCandidates asks the parent to probe nodes.
func (s *Source) SetCandidates(nodes []link.NodeID, search wire.Search) {
	if s.Session != nil && s.replicated.search.QueueChange(s.Session, nodes, search) {
		s.RequestFlush()
	}
}

// GetLeads returns the candidates that the parent does not reach, or that have a better path than it has.
func (s *Source) GetLeads() []link.NodeID { return s.replicated.search.Received.Nodes }

// AddMutes merges mutes.
func (m *Merger) AddMutes(mutes *class.Mutes) {
	if m.mutes.Merge(mutes) {
		m.mutesVersion++
	}
}

// ApplyMuteEvent merges the mute of event, if that is a class.EventMute.
func (m *Merger) ApplyMuteEvent(event *class.Event) {
	if m.mutes.Apply(event) {
		m.mutesVersion++
	}
}

// GetMutes returns the newest mutes from any parent, event or snapshot, and the count of their changes.
func (m *Merger) GetMutes() (mutes *class.Mutes, version uint32) { return &m.mutes, m.mutesVersion }

// GetMissingPages returns the pages that have not arrived since the last snapshot.
func (m *Merger) GetMissingPages() *class.PageSet { return &m.missingPages }

// AddPage delivers page if it is missing and not older than the last snapshot.
func (m *Merger) AddPage(now timeline.Instant, page *class.PageImage) {
	if m.missingPages.Contains(page.Page) && page.Index >= m.snapshotIndex {
		m.missingPages.Remove(page.Page)
		m.sink.HandlePage(now, page)
	}
}

// GetAudience returns the class's audience, which a core reports to the teacher.
func (s *Source) GetAudience() wire.Audience { return s.replicated.receivedAudience }

// ReportState makes primary, which may be nil, the one parent that counts audience and sends the
// missing pages and slides. Every parent gets the attestations and, with isReportedToAll, the counts.
// It sends only changes.
func (u *Upstream) ReportState(primary *Source, audience wire.Audience, isReportedToAll bool) {
	for _, source := range u.sources {
		if source.Session == nil {
			continue
		}
		if source.Session.QueueAttestations(&u.Attestations) {
			source.RequestFlush()
		}
		if source == primary || isReportedToAll {
			source.reportAudience(audience)
		} else {
			source.reportAudience(wire.Audience{})
		}
		if source == primary {
			if newest := source.Session.pages.newest; newest != nil && !source.replicated.pageRequest.Pages.IsEmpty() {
				u.partialPage = newest
			}
			if u.Merger.needsPageRequest(&source.replicated.pageRequest) {
				source.sendPageRequest(u.Merger.missingPages, u.Merger.snapshotIndex)
			} else if source.isSigned && u.Merger.missingPages.IsEmpty() && u.deferred.dueAt == 0 {
				// The merger would lose the pages of a snapshot that is still deferred.
				u.SignedLog.requestPages(source)
			}
		} else if !source.replicated.pageRequest.Pages.IsEmpty() {
			source.sendPageRequest(class.PageSet{}, 0)
		}
		source.requestSlides(&u.Slides, source == primary)
	}
}

func (s *Source) queueControl(chunk []byte) bool {
	s.RequestFlush()
	return s.Session.QueueChunk(MessageQueue, chunk, OriginControl)
}

func (s *Source) reportAudience(audience wire.Audience) {
	if sent := &s.replicated.sentAudience; s.Session.QueueAudience(sent, audience) {
		s.RequestFlush()
	}
}

// QueueAudience queues audience if its counts differ from those of sent, and then updates sent.
func (s *Session) QueueAudience(sent *wire.Audience, audience wire.Audience) (isQueued bool) {
	audience.Version = sent.Version
	if audience == *sent {
		return false
	}
	audience.Version++
	if isQueued = s.QueueChunk(MessageQueue, wire.AppendAudience(nil, audience), OriginControl); isQueued {
		*sent = audience
	}
	return isQueued
}

// needsPageRequest reports whether sent does not cover the missing pages. Arriving pages cause no request, because each is sent once.
func (m *Merger) needsPageRequest(sent *wire.PageRequest) bool {
	return !m.missingPages.IsEmpty() && (sent.Pages.IsEmpty() || sent.Since != m.snapshotIndex)
}

func (s *Source) sendPageRequest(pages class.PageSet, since class.EventIndex) {
	request := wire.PageRequest{Version: s.replicated.pageRequest.Version + 1, Since: since, Pages: pages}
	request.IsBackground = s.upstream.Merger.missingPages.IsEmpty()
	// The offer of an earlier request stands until this one is queued.
	assembler := s.Session.pages
	assembler.offerFragments(s.upstream.partialPage, &request)
	if s.queueControl(wire.AppendPageRequest(nil, &request)) {
		s.replicated.pageRequest, s.Session.pages = request, assembler
	}
}

// mergeChunk merges an event, a page or a slide.
func (u *Upstream) mergeChunk(now timeline.Instant, chunk *wire.Chunk) error {
	switch chunk.Kind {
	case wire.ChunkEvent:
		// An event starts with its index. A lossy link gets several copies, and decoding one allocates.
		reader := codec.NewReader(chunk.Body)
		index := reader.ReadUint(math.MaxUint32)
		if reader.Err() == nil && index < uint64(u.Merger.nextEvent) {
			return nil
		}
		event, err := u.host.SharedEvents.decodeEvent(index, chunk.Body)
		if err != nil {
			return err
		}
		if !u.Merger.hasRoomFor(event) {
			return errEventDiscarded
		}
		u.Merger.AddEvent(now, event)
	default:
		if id, isKey := chunk.Fragment.GetSlideID(); id != 0 {
			u.Slides.addReceivedPart(now, id, isKey, chunk.Body)
		} else if image := decodePageImage(&chunk.Fragment, chunk.Body); image != nil {
			u.Merger.AddPage(now, image)
		} else {
			return codec.ErrMalformed
		}
	}
	return nil
}
