package feed

import (
	"cmp"
	"hash/crc32"
	"math/bits"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/primitive"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// An encoding is released after imageTimeout without a reader, or sooner if all of them exceed
	// maxImageCacheSize. A subscriber that was still reading it starts the page again.
	imageTimeout      = 10 * time.Second
	maxImageCacheSize = wire.MaxPageSize
	// minEncodeInterval bounds the work that requests for a changing page can cause.
	minEncodeInterval = time.Second
	// pageWindow bounds a subscriber's unacknowledged fragments, and maxFragmentBurst leaves room in a
	// batch for video.
	pageWindow       = 128
	maxFragmentBurst = 24
	// Pages that are not shown take half of what a person's media leave of the path, within these rates.
	minBackgroundRate = 16 * congestion.Kbps
	maxBackgroundRate = 1000 * congestion.Kbps
	// videoHeadroom is the share of its mean rate that video needs for keyframes and repairs.
	videoHeadroom = 1.25
)

// encodedPage is an image that subscribers share. Its Data is nil once it is released.
type encodedPage struct {
	class.PageImage
	encodedAt, readAt timeline.Instant
	// checksums[n] covers the fragments from 1 to n. It is shared, so that requests cannot make a node hash a page repeatedly.
	checksums []uint32
	// digest is that of Data, or nil until a signature needs it.
	digest *[primitive.DigestSize]byte
	// base is set in a delta, whose Data holds the chunks of the events since base. newestDelta is set in a base.
	base, newestDelta *encodedPage
	isCharged         bool
}

// chargeEncoding charges the first subscriber of image, whose request has caused its encoding.
func (f *Feed) chargeEncoding(now timeline.Instant, image *encodedPage) {
	if !image.isCharged {
		image.isCharged = true
		f.session.ChargeEncoding(now, len(image.Data))
	}
}

// startsWith reports whether held describes fragments of this image, other than its last.
func (p *encodedPage) startsWith(held wire.HeldFragments) bool {
	if held.Count == 0 || held.Page != p.Page || (held.Count+1)*wire.MaxBodySize >= len(p.Data) {
		return false
	}
	if p.checksums == nil {
		p.checksums = []uint32{0}
	}
	for index := len(p.checksums); index <= held.Count; index++ {
		p.checksums = append(p.checksums, crc32.Update(p.checksums[index-1], crc32.IEEETable,
			p.Data[index*wire.MaxBodySize:][:wire.MaxBodySize]))
	}
	return p.checksums[held.Count] == held.Checksum
}

// pageCache holds the pages on their way into and out of an eventLog's state.
type pageCache struct {
	// arrived holds images from a parent that are ahead of the state.
	arrived []*class.PageImage
	// encoded is in order of encoding, and newest holds the last of each page, or nil.
	encoded []*encodedPage
	newest  [class.LastPage + 1]*encodedPage
	// changedAt is the index of the last applied event that changed each page.
	changedAt [class.LastPage + 1]class.EventIndex
	// checkpoints is in order of encoding. rebuiltAt is when one was last replayed.
	checkpoints []*checkpoint
	rebuiltAt   timeline.Instant
	// newestShown is the current page after the events that are not applied yet.
	newestShown uint16
	// hasNewExclusions is set when the state has got class.ExclusionsPage.
	hasNewExclusions bool
}

func (c *pageCache) recordChange(event *class.Event) {
	if event.Kind == class.EventBoard && event.Board.Kind.ChangesPageImage() {
		c.changedAt[event.Board.Page] = event.Index
	}
	if page, hasPage := event.Kind.GetExtraPage(); hasPage {
		c.changedAt[page] = event.Index
	}
	for page := 0; event.DiscardsHistories && page < len(c.changedAt); page++ {
		c.changedAt[page] = event.Index
	}
}

// ReleasePageImages releases the least recently read first, so that a slow reader outlasts idle images.
func (b *Buffer) ReleasePageImages(now timeline.Instant) {
	c := &b.events.pages
	size := 0
	for _, image := range c.encoded {
		size += len(image.Data)
	}
	for len(c.encoded) > 0 {
		oldest := slices.MinFunc(c.encoded, func(a, b *encodedPage) int { return cmp.Compare(a.readAt, b.readAt) })
		if size <= maxImageCacheSize && now.Sub(oldest.readAt) <= imageTimeout {
			return
		}
		size -= len(oldest.Data)
		oldest.Data = nil
		c.encoded = slices.DeleteFunc(c.encoded, func(image *encodedPage) bool { return image == oldest })
	}
}

func (b *Buffer) addDecodedPage(now timeline.Instant, page *class.PageImage) {
	b.events.pages.arrived = append(b.events.pages.arrived, page)
	b.updateState(now)
}

// updateState brings the state to snapshotLag ago.
func (b *Buffer) updateState(now timeline.Instant) {
	l := &b.events
	b.applyOldEvents(now)
	l.pages.arrived = slices.DeleteFunc(l.pages.arrived, func(page *class.PageImage) bool {
		if page.Index > l.state.Index {
			return false
		}
		// A page that does not decode stays missing, so it is not passed on.
		_ = l.state.ApplyPage(page)
		b.updateSlideWindow()
		l.pages.hasNewExclusions = l.pages.hasNewExclusions || page.Page == class.ExclusionsPage
		return true
	})
}

// getPage returns an encoding of page that is valid at or after the event since, or nil if there is
// none yet. Only that page is encoded, and only if no earlier encoding serves.
func (b *Buffer) getPage(now timeline.Instant, page uint16, since class.EventIndex) *encodedPage {
	l, cache := &b.events, &b.events.pages
	if l.first == 0 || l.state.Index < since || l.state.Board.IsPageMissing(page) {
		return nil
	}
	if image := cache.newest[page]; image != nil && image.Data != nil {
		if image.Index >= min(since, cache.changedAt[page]) {
			return image
		}
		if now.Sub(image.encodedAt) < minEncodeInterval {
			return nil
		}
	}
	image := &encodedPage{encodedAt: now, readAt: now}
	image.PageImage = class.PageImage{Page: page, Index: l.state.Index, Data: l.state.AppendPage([]byte{}, page)}
	cache.encoded, cache.newest[page] = append(cache.encoded, image), image
	b.ReleasePageImages(now)
	return image
}

// pageTransfer is a subscriber's position in one image.
type pageTransfer struct {
	// image is nil without a transfer, and fragmentIndex is its next fragment.
	image         *encodedPage
	fragmentIndex int
	transfer      uint32
	// omittedCount is the number of fragments after the first that the subscriber has already.
	omittedCount int
}

func (t *pageTransfer) markRead(now timeline.Instant) {
	t.image.readAt, t.image.getBase().readAt = now, now
}

// pageSender is a subscriber's position in the pages that it has requested.
type pageSender struct {
	// A page leaves request.Pages when its last fragment is queued.
	request wire.PageRequest
	// pageTransfer is the one in progress, and interrupted holds those that a page turn has suspended.
	pageTransfer
	interrupted   []pageTransfer
	transferCount uint32
	pacer         timeline.Bucket
	// isShownInFlight is set from the last fragment of a shown page until all are acknowledged.
	isShownInFlight bool
	// isShown is set if the viewer's video waits for the transfer in progress.
	isShown bool
}

// IsQueueingShownPage reports whether fragments of the shown page were left at the last Update.
func (f *Feed) IsQueueingShownPage() bool {
	return f.hasPagesToQueue && !f.isTeacherOnly && f.pages.isShown && f.pages.image != nil
}

func (s *pageSender) isBusy() bool { return !s.request.Pages.IsEmpty() || s.isShownInFlight }

func (s *pageSender) switchTransfer(next pageTransfer) {
	if s.image != nil {
		s.interrupted = append(s.interrupted, s.pageTransfer)
	}
	s.pageTransfer = next
}

// resumeTransfer reports whether it has continued an interrupted transfer of page.
func (s *pageSender) resumeTransfer(page uint16) bool {
	s.interrupted = slices.DeleteFunc(s.interrupted, func(t pageTransfer) bool { return t.image.isReleased() })
	index := slices.IndexFunc(s.interrupted, func(t pageTransfer) bool { return t.image.Page == page })
	if index >= 0 {
		s.switchTransfer(s.interrupted[index])
		s.interrupted = slices.Delete(s.interrupted, index, index+1)
	}
	return index >= 0
}

func (s *pageSender) getResumedRequest() uint32 {
	if s.omittedCount == 0 {
		return 0
	}
	return s.request.Version
}

// RequestPages replaces the pages to send, if request is the newest.
func (f *Feed) RequestPages(request *wire.PageRequest) (isNewest bool) {
	if f.pages == nil {
		f.pages = &pageSender{}
	}
	if isNewest = request.Version > f.pages.request.Version; isNewest {
		// The request says what is still missing, and is empty once another parent sends the pages.
		f.session.CancelShownPage()
		f.pages.request, f.pages.image, f.pages.interrupted = *request, nil, nil
		f.hasPagesToQueue = f.pages.isBusy()
	}
	return isNewest
}

// queuePages sends the shown page ahead of video, and the others in the background.
func (f *Feed) queuePages(now timeline.Instant) {
	s := f.pages
	f.buffer.updateState(now)
	for index := range s.interrupted {
		s.interrupted[index].markRead(now)
	}
	if s.isShownInFlight {
		if f.session.GetQueueLength(stream.CatchUpQueue) > 0 {
			return
		}
		s.isShownInFlight = false
		f.restartLostVideo()
	}
	for range maxFragmentBurst {
		isShown, queueID := f.choosePage(now) && !s.request.IsBackground, stream.BulkQueue
		s.isShown = isShown
		if isShown {
			queueID = stream.CatchUpQueue
		}
		if s.image == nil {
			return
		}
		origin := stream.OriginBulk
		if s.image.Page == class.PromptsPage && !s.request.IsBackground {
			// The prompts are as urgent as the events that they replace.
			queueID, origin = stream.EventQueue, stream.OriginControl
		}
		// A backlog of events can fill the queue for longer than imageTimeout, and a newer image would repeat those events.
		s.markRead(now)
		if f.session.GetQueueLength(queueID) >= pageWindow {
			return
		}
		data, isLast := s.image.getFragment(s.fragmentIndex), (s.fragmentIndex+1)*wire.MaxBodySize >= s.image.getSize()
		if !isShown && f.mode != ModeNode {
			cost := f.getBackgroundRate(now).GetTransmissionTime(len(data))
			if !s.pacer.Take(now, cost, cost+CleanTick) {
				return
			}
		}
		const headerSize = 32
		f.session.QueueChunk(queueID, wire.AppendPageFragment(make([]byte, 0, headerSize+len(data)), &wire.PageFragment{
			Transfer: s.transfer, Page: s.image.Page, EventIndex: max(s.image.Index, s.request.Since),
			TotalSize: s.image.getSize(), DeltaSize: s.image.getSize() - len(s.image.getBase().Data),
			Index: s.fragmentIndex, ResumedRequest: s.getResumedRequest(), Data: data,
		}), origin)
		s.fragmentIndex = max(s.fragmentIndex, s.omittedCount) + 1
		if isLast {
			s.request.Pages.Remove(s.image.Page)
			s.image = nil
			s.isShownInFlight = isShown && f.mode == ModeViewer
			if s.isShownInFlight {
				return
			}
		}
	}
}

// restartLostVideo starts the tracks that a page has starved from their cached keyframes, instead of
// their next ones.
func (f *Feed) restartLostVideo() {
	f.sending &^= f.session.TakeLostVideo()
	f.choice.Tracks &= f.sending
}

// choosePage sets the page in transfer, and reports whether the teacher shows it. Such a page
// interrupts any other. The subscriber's playout is between the state and the newest event.
func (f *Feed) choosePage(now timeline.Instant) (isShown bool) {
	s, l := f.pages, &f.buffer.events
	if s.image != nil && s.image.isReleased() {
		s.image = nil
	}
	selectPage := func(page uint16) bool { return s.image != nil && s.image.Page == page || f.startTransfer(now, page) }
	// A node starts no student's media before it has the exclusions, and a quiz's time runs while the prompts are missing.
	if f.mode == ModeNode && selectPage(class.ExclusionsPage) || selectPage(class.PromptsPage) {
		return false
	}
	shown := [...]uint16{l.state.Board.CurrentPage, l.pages.newestShown}
	if s.image != nil && slices.Contains(shown[:], s.image.Page) || f.startTransfer(now, shown[0]) || f.startTransfer(now, shown[1]) {
		return true
	}
	// The exclusions come next, then the recent pages, to which a teacher most likely returns.
	if s.image == nil {
		for page := range s.request.Pages.IterateBackward() {
			if f.startTransfer(now, page) {
				break
			}
		}
	}
	return false
}

func (f *Feed) startTransfer(now timeline.Instant, page uint16) bool {
	s := f.pages
	if !s.request.Pages.Contains(page) {
		return false
	}
	if s.resumeTransfer(page) {
		return true
	}
	l, held := &f.buffer.events, &s.request.Held
	isHidden := page < class.MaxPageCount && page != l.state.Board.CurrentPage && page != l.pages.newestShown
	if !f.session.CanEncode(now, isHidden) {
		return false
	}
	var image *encodedPage
	if held.Page == page && held.EventIndex >= max(s.request.Since, 1) && held.EventIndex < l.pages.changedAt[page] {
		image = l.rebuildPage(now, page, held.EventIndex)
	}
	if image == nil {
		image = f.getPage(now, page, s.request.Since)
	}
	if image != nil {
		f.chargeEncoding(now, image)
		if f.Sign != nil {
			image = f.signImage(image, max(image.Index, s.request.Since))
			f.chargeEncoding(now, image)
		}
		s.transferCount++
		s.switchTransfer(pageTransfer{image: image, transfer: s.transferCount})
		if image.getBase().startsWith(s.request.Held) {
			// The subscriber keeps those fragments for one transfer only.
			s.omittedCount, s.request.Held = s.request.Held.Count, wire.HeldFragments{}
		}
	}
	return image != nil
}

func (f *Feed) getBackgroundRate(now timeline.Instant) congestion.Rate {
	budget := f.session.GetVideoBudget(now)
	for rest := uint32(f.choice.Tracks); rest != 0; rest &= rest - 1 {
		bit := bits.TrailingZeros32(rest)
		budget.Rate -= videoHeadroom * congestion.GetVideoCost(budget.LossRate) * f.buffer.rates[bit/wire.LayerCount][bit%wire.LayerCount]
	}
	return min(max(budget.Rate*congestion.Rate(1-budget.LossRate)/2, minBackgroundRate), maxBackgroundRate)
}
