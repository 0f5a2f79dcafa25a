package fanout

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// journal/slides.md has the measurements behind these values.
const (
	// A whole audience starts on a slide at the same instant, so the rates bound what that adds to a
	// relay's load.
	maxShownRate, overloadedShownRate = 1000 * congestion.Kbps, 250 * congestion.Kbps
	minPrefetchRate, maxPrefetchRate  = 32 * congestion.Kbps, 250 * congestion.Kbps
	overloadedPrefetchRate            = 8 * congestion.Kbps
	// The shown slide takes what media leave of a path, and at least this share of what audio leaves. More
	// would freeze the teacher's video.
	shownSlideShare = 0.5
	// slideWindowDuration bounds the unacknowledged fragments, behind which another slide has to wait, to
	// this much of the path's capacity.
	slideWindowDuration = time.Second
	minSlideWindow      = 8
	// personWindowLength is the number of slideOffsets that a person gets. A node gets all, so that it has
	// a slide before its viewers need it.
	personWindowLength = 4
)

// slideOffsets lists the pages whose slides are sent, relative to the shown page and in order of priority.
var slideOffsets = [...]int{0, 1, 2, -1, 3, 4, 5, 6, 7, 8, -2, -3}

// slideCache holds every image that a node has received, at most class.MaxTotalSlideSize.
type slideCache struct {
	// chunks holds each image as wire.EncodeSlide returns it. All subscribers share them.
	chunks map[class.SlideID][][]byte
	// window holds the slide of each of slideOffsets, or 0.
	window [len(slideOffsets)]class.SlideID
	// version counts the changes of chunks and window.
	version uint32
}

// AddSlide stores the image of a slide.
func (b *Buffer) AddSlide(_ timeline.Instant, id class.SlideID, image []byte) {
	if b.slides.chunks == nil {
		b.slides.chunks = make(map[class.SlideID][][]byte)
	}
	b.slides.chunks[id] = wire.EncodeSlide(id, image)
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

// updateSlideWindow follows the newest events, so that a slide is on its way before playout reaches its page.
func (b *Buffer) updateSlideWindow() {
	l := &b.events
	var window [len(slideOffsets)]class.SlideID
	for index, offset := range slideOffsets {
		if page := int(l.pages.newestShown) + offset; page >= 0 {
			window[index] = l.state.Board.GetSlide(uint16(page)).ID
		}
	}
	for position := l.unapplied.Start(); position != l.unapplied.End(); position++ {
		if event := *l.unapplied.At(position); event.Kind == class.EventBoard && event.Board.Kind == class.BoardSetSlide {
			if index := slices.Index(slideOffsets[:], int(event.Board.Page)-int(l.pages.newestShown)); index >= 0 {
				window[index] = event.Board.Slide.ID
			}
		}
	}
	if window != b.slides.window {
		b.slides.window = window
		b.slides.version++
	}
}

// slideSender is a subscriber's position in the slides.
type slideSender struct {
	// A slide enters request.Present when its last fragment is queued.
	request wire.SlideRequest
	// nextFragments holds the position in each slide that is partly queued. An interrupted one resumes there.
	nextFragments             map[class.SlideID]int
	shownPacer, prefetchPacer timeline.Bucket
}

// RequestSlides replaces the subscriber's request, if request is the newest.
func (f *Feed) RequestSlides(request *wire.SlideRequest) {
	if f.slides == nil || request.Version > f.slides.request.Version {
		f.slides, f.slideVersion = &slideSender{request: *request}, 0
	}
}

// queueSlides sends the shown slide, and then its neighbours in the background.
func (f *Feed) queueSlides(now timeline.Instant) {
	s, cache := f.slides, &f.buffer.slides
	if !s.request.IsActive || f.pages != nil && f.pages.isShownInFlight {
		return
	}
	window := cache.window[:]
	if f.mode != ModeNode {
		window = window[:personWindowLength]
	}
	for index, id := range window {
		if chunks := cache.chunks[id]; chunks != nil && !s.request.Present.Contains(id) && !f.queueSlide(now, id, chunks, index == 0) {
			return
		}
	}
	f.slideVersion = cache.version
}

func (f *Feed) getSlideRate(now timeline.Instant, isShown bool) congestion.Rate {
	isOverloaded := f.session.IsHostOverloaded()
	switch {
	case !isShown && isOverloaded:
		return overloadedPrefetchRate
	case !isShown:
		return min(max(f.getBackgroundRate(now), minPrefetchRate), maxPrefetchRate)
	}
	budget := f.session.GetVideoBudget(now)
	rate := max(2*f.getBackgroundRate(now), shownSlideShare*budget.Rate*congestion.Rate(1-budget.LossRate), minPrefetchRate)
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
		window = min(max(int(slideWindowDuration/max(f.session.Path.GetCapacity().GetTransmissionTime(wire.MaxBodySize), 1)), minSlideWindow), window)
	}
	next := s.nextFragments[id]
	for ; next < len(chunks) && f.session.GetLaneLength(stream.LaneBulk) < window; next++ {
		if !pacer.Take(now, cost, cost+CleanTick) {
			break
		}
		f.session.QueueChunk(stream.LaneBulk, chunks[next], stream.OriginBulk)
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
