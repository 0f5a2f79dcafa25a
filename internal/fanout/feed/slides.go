package feed

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// journal/decisions/slides.md has the measurements behind these values.
const (
	// A whole audience starts on a slide at the same instant, so the rates bound what that adds to a
	// relay's load.
	maxShownRate, overloadedShownRate = 1000 * congestion.Kbps, 250 * congestion.Kbps
	minPrefetchRate, maxPrefetchRate  = 48 * congestion.Kbps, 250 * congestion.Kbps
	overloadedPrefetchRate            = 8 * congestion.Kbps
	// A slide takes what media leave of a path. To meet its deadline, it reserves up to this share of what audio leaves, and
	// the choice of video gets the rest. More would freeze the teacher's video.
	maxSlideShare = 0.5
	// deadlineMargin covers the repairs of the next slide, whose deadline assumes that a page lasts as long as the one before.
	deadlineMargin = 1.5
	// slideWindowDuration bounds the unacknowledged fragments, behind which another slide has to wait, to
	// this much of the path's capacity.
	slideWindowDuration = time.Second
	minSlideWindow      = 8
	// personWindowLength is the number of slideOffsets that a person gets. A node gets all, so that it has
	// a slide before its viewers need it.
	personWindowLength = 4
	// After a page turn, a student gets the first urgentWindowLength slides at once, and the others after a
	// delay of up to maxPrefetchDelay. Otherwise each turn would double the traffic of an audience on the data saver.
	urgentWindowLength = 2
	maxPrefetchDelay   = 20 * time.Second
)

// slideOffsets lists the pages whose slides are sent, relative to the shown page and in order of priority.
var slideOffsets = [...]int{0, 1, 2, -1, 3, 4, 5, 6, 7, 8, -2, -3}

// slideCache holds every image that a node has received, at most class.MaxTotalSlideSize.
type slideCache struct {
	// chunks and keyChunks hold what wire.EncodeSlide returns. All subscribers share them.
	chunks    map[class.SlideID][][]byte
	keyChunks map[class.SlideID][]byte
	// window holds the slide of each of slideOffsets, or 0.
	window [len(slideOffsets)]class.SlideID
	// shown holds the slides that are or have been on the shown page since the event log's state. Playout can be at any of them.
	// A class that waits for its teacher's start shows none, unless an attested start names a page.
	shown []class.SlideID
	// start is the wire.AttestationStart that window and shown follow, and startVersion its version.
	start        wire.Start
	startVersion uint32
	// version counts the changes of the other fields.
	version uint32
}

// AddSlide stores the image of a slide.
func (b *Buffer) AddSlide(_ timeline.Instant, id class.SlideID, image []byte) {
	if b.slides.chunks == nil {
		b.slides.chunks, b.slides.keyChunks = make(map[class.SlideID][][]byte), make(map[class.SlideID][]byte)
	}
	b.slides.chunks[id], b.slides.keyChunks[id] = wire.EncodeSlide(id, image)
	b.slides.version++
	b.version++
}

// FindMissingSlide returns the most urgent slide whose image the buffer lacks, or 0.
func (b *Buffer) FindMissingSlide() class.SlideID {
	for _, id := range b.slides.window {
		if id != 0 && b.slides.chunks[id] == nil {
			return id
		}
	}
	return 0
}

func changesSlideWindow(event *class.Event) bool {
	kind := event.Board.Kind
	return event.Kind == class.EventSchedule || event.Kind == class.EventStart ||
		event.Kind == class.EventBoard && (kind == class.BoardShowPage || kind == class.BoardSetSlide || kind == class.BoardDeletePage)
}

// FollowAttestedStart shows the slide that a new wire.AttestationStart names, so that a class can start without a quorum.
func (b *Buffer) FollowAttestedStart() {
	if b.Attestations == nil || b.Attestations[wire.AttestationStart].Version == b.slides.startVersion {
		return
	}
	b.slides.start, b.slides.startVersion = b.Attestations.GetStart(), b.Attestations[wire.AttestationStart].Version
	b.updateSlideWindow()
	b.version++
}

// updateSlideWindow follows the newest events, so that a slide is on its way before playout reaches its page.
func (b *Buffer) updateSlideWindow() {
	l := &b.events
	// layout has the order of the pages after the newest event, and no strokes.
	layout, replaced := class.Board{CurrentPage: l.state.Board.CurrentPage}, make(map[uint16]class.SlideID)
	class.CopyLayout(&layout, &l.state.Board)
	getSlide := func(page uint16) class.SlideID {
		if id, isReplaced := replaced[page]; isReplaced {
			return id
		}
		return l.state.Board.GetSlide(page).ID
	}
	var shown []class.SlideID
	lifecycle, start := l.state.Lifecycle, &b.slides.start
	// center is the page that the class shows or, while it shows none, the current one.
	var center uint16
	recordShownSlide := func(eventIndex class.EventIndex) {
		center = layout.CurrentPage
		if lifecycle.NeedsStart {
			page, isFound := start.Page.FindPage(&layout)
			if !start.HasStarted || eventIndex < start.Index || !isFound || int(page) >= layout.GetPageCount() {
				return
			}
			center = page
		}
		if id := getSlide(center); !slices.Contains(shown, id) {
			shown = append(shown, id)
		}
	}
	recordShownSlide(l.state.Index)
	for position := l.unapplied.Start(); position != l.unapplied.End(); position++ {
		switch event := *l.unapplied.At(position); {
		case event.Kind != class.EventBoard:
			lifecycle.Apply(event)
		case event.Board.Kind == class.BoardSetSlide:
			replaced[event.Board.Page] = event.Board.Slide.ID
		}
		if event := *l.unapplied.At(position); event.Kind == class.EventBoard && changesSlideWindow(event) {
			layout.Apply(&event.Board)
		}
		recordShownSlide((*l.unapplied.At(position)).Index)
	}
	var window [len(slideOffsets)]class.SlideID
	pages := layout.ListPages()
	position := slices.Index(pages, center)
	for index, offset := range slideOffsets {
		if neighbour := position + offset; neighbour >= 0 && neighbour < len(pages) {
			window[index] = getSlide(pages[neighbour])
		}
	}
	if window != b.slides.window || !slices.Equal(shown, b.slides.shown) {
		b.slides.window, b.slides.shown = window, shown
		b.slides.version++
	}
}

// slideSender is a subscriber's position in the slides.
type slideSender struct {
	// A slide enters request.Present when its last fragment is queued.
	request wire.SlideRequest
	// getsAllKeys is set for a node and for the teacher. Anyone else gets only the keys of shown slides.
	getsAllKeys bool
	sentKeys    wire.SlideSet
	// nextFragments holds the position in each slide that is partly queued. An interrupted one resumes there.
	nextFragments             map[class.SlideID]int
	shownPacer, prefetchPacer timeline.Bucket
	// prefetchAt is prefetchDelay after the urgent slides became those of urgentWindow.
	urgentWindow  [urgentWindowLength]class.SlideID
	prefetchAt    timeline.Instant
	prefetchDelay time.Duration
	// shownAt is when the shown slide last changed. After a turn to the next page, pageDuration is the time on the previous one.
	shownAt      timeline.Instant
	pageDuration time.Duration
}

// getReservedSlideRate returns the part of budget that video must leave to the slide that is being queued.
func (f *Feed) getReservedSlideRate(budget congestion.Budget) congestion.Rate {
	return min(f.slideRate, maxSlideShare*budget.Rate)
}

// getRequiredRate returns Feed.slideRate for a slide with chunkCount chunks at windowIndex.
func (s *slideSender) getRequiredRate(now timeline.Instant, windowIndex, chunkCount int) congestion.Rate {
	switch windowIndex {
	case 0:
		return maxShownRate
	case 1:
		// After a join, a change of parent or a jump, the time on the shown page is the only estimate.
		duration := cmp.Or(s.pageDuration, max(now.Sub(s.shownAt), CleanTick))
		return min(deadlineMargin*congestion.Rate(float64(chunkCount*wire.MaxBodySize)/duration.Seconds()), maxPrefetchRate)
	default:
		return 0
	}
}

// isPrefetchDue reports whether the slides of window beyond the urgent ones may be sent.
func (s *slideSender) isPrefetchDue(now timeline.Instant, window []class.SlideID) bool {
	if urgent := [urgentWindowLength]class.SlideID(window); urgent != s.urgentWindow {
		if urgent[0] != s.urgentWindow[0] {
			s.pageDuration = 0
			if urgent[0] == s.urgentWindow[1] {
				s.pageDuration = now.Sub(s.shownAt)
			}
			s.shownAt = now
		}
		s.urgentWindow, s.prefetchAt = urgent, now.Add(s.prefetchDelay)
	}
	return s.getsAllKeys || now >= s.prefetchAt
}

// RequestSlides replaces the subscriber's request, if request is the newest.
func (f *Feed) RequestSlides(now timeline.Instant, request *wire.SlideRequest, getsAllKeys bool) (isNewest bool) {
	if isNewest = f.slides == nil || request.Version > f.slides.request.Version; isNewest {
		delay := time.Duration(rand.NewPCG(uint64(now), 0).Uint64() % uint64(maxPrefetchDelay))
		f.slides, f.slideVersion = &slideSender{request: *request, getsAllKeys: getsAllKeys, prefetchDelay: delay, shownAt: now}, 0
		f.slideRate = 0
	}
	return isNewest
}

// queueSlides sends the shown slide, and then its neighbours in the background.
func (f *Feed) queueSlides(now timeline.Instant) {
	s, cache := f.slides, &f.buffer.slides
	window := cache.window[:]
	f.slideRate = 0
	if f.mode != ModeNode {
		window = window[:personWindowLength]
	}
	if !s.request.IsActive || !f.queueSlideKeys(cache.shown) || s.getsAllKeys && !f.queueSlideKeys(window) {
		return
	}
	if f.pages != nil && f.pages.isShownInFlight {
		return
	}
	isPrefetchDue := s.isPrefetchDue(now, window)
	for index, id := range window {
		if s.request.Present.Contains(id) || cache.chunks[id] == nil {
			continue
		}
		f.slideRate = s.getRequiredRate(now, index, len(cache.chunks[id]))
		if index >= urgentWindowLength && !isPrefetchDue || !f.queueSlide(now, id, cache.chunks[id], index == 0) {
			return
		}
	}
	f.slideVersion, f.slideRate = cache.version, 0
}

// queueSlideKeys reports whether the queue had room. A key precedes the event of its page turn, and waits behind no image.
func (f *Feed) queueSlideKeys(ids []class.SlideID) bool {
	for _, id := range ids {
		if chunk := f.buffer.slides.keyChunks[id]; chunk != nil && !f.slides.sentKeys.Contains(id) {
			if !f.session.QueueChunk(stream.MessageQueue, chunk, stream.OriginControl) {
				return false
			}
			f.slides.sentKeys.Add(id)
		}
	}
	return true
}

func (f *Feed) getSlideRate(now timeline.Instant, isShown bool) congestion.Rate {
	budget, isOverloaded := f.session.GetVideoBudget(now), f.session.IsHostOverloaded()
	reserved := f.getReservedSlideRate(budget)
	if !isShown && !f.choice.IsBaseOnly {
		// The lowest layer continues although its budget is too small, and a slide that is not shown yet must not freeze it.
		reserved = min(reserved, budget.Rate-congestion.GetVideoCost(budget.LossRate)*f.buffer.GetVideoRate(f.choice.Tracks&teacherVideo))
	}
	minRate := max(reserved*congestion.Rate(1-budget.LossRate), minPrefetchRate)
	switch {
	case !isShown && isOverloaded:
		return overloadedPrefetchRate
	case !isShown:
		return min(max(f.getBackgroundRate(now), minRate), maxPrefetchRate)
	}
	rate := max(2*f.getBackgroundRate(now), minRate)
	if isOverloaded {
		return min(rate, overloadedShownRate)
	}
	return min(rate, maxShownRate)
}

// queueSlide reports whether the slide's last fragment is queued.
func (f *Feed) queueSlide(now timeline.Instant, id class.SlideID, chunks [][]byte, isShown bool) bool {
	s := f.slides
	pacer, cost, window := &s.prefetchPacer, time.Duration(0), pageWindow
	if isShown {
		pacer = &s.shownPacer
	}
	if f.mode != ModeNode {
		cost = f.getSlideRate(now, isShown).GetTransmissionTime(wire.MaxBodySize)
		window = min(
			max(int(slideWindowDuration/max(f.session.Path.GetCapacity().GetTransmissionTime(wire.MaxBodySize), 1)), minSlideWindow),
			window,
		)
	}
	next, received := s.nextFragments[id], s.request.GetReceivedFragments(id)
	for ; next < len(chunks) && f.session.GetQueueLength(stream.BulkQueue) < window; next++ {
		if received.Contains(next) {
			continue
		}
		if !pacer.Take(now, cost, cost+CleanTick) {
			break
		}
		f.session.QueueChunk(stream.BulkQueue, chunks[next], stream.OriginBulk)
	}
	if next == len(chunks) {
		s.request.Present.Add(id)
		delete(s.nextFragments, id)
		return true
	}
	if s.nextFragments == nil {
		s.nextFragments = make(map[class.SlideID]int)
	}
	s.nextFragments[id] = next
	return false
}
