package stream

import (
	"hash/crc32"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

// partialPage is the newest transfer of one page. data is nil once it is complete.
type partialPage struct {
	page         uint16
	eventIndex   class.EventIndex
	transfer     uint32
	data         []byte
	received     []bool
	missingCount int
}

// pageAssembler restores pages from their fragments.
type pageAssembler struct {
	pages       map[uint16]*partialPage
	partialSize int
	// newest is the page of the last fragment that was not a slide's.
	newest *partialPage
	// held is the data that the request with the version heldRequest has described to the parent.
	held        []byte
	heldRequest uint32
}

// offerFragments describes in request what a transfer from this session's parent can reuse of earlier, which may be nil.
func (a *pageAssembler) offerFragments(earlier *partialPage, request *wire.PageRequest) {
	a.newest, a.held, a.heldRequest = nil, nil, request.Version
	if earlier == nil || !request.Pages.Contains(earlier.page) {
		return
	}
	// The last fragment can be short, so it is never reused.
	count := 0
	for count+2 < len(earlier.received) && earlier.received[count+1] {
		count++
	}
	if count > 0 {
		a.held = earlier.data[wire.MaxBodySize:][:count*wire.MaxBodySize]
	}
	checksum := crc32.ChecksumIEEE(a.held)
	request.Held = wire.HeldFragments{Page: earlier.page, EventIndex: earlier.eventIndex, Count: count, Checksum: checksum}
}

// startTransfer returns nil for a transfer that resumes from other fragments than those on offer. A newer request then replaces it.
func (a *pageAssembler) startTransfer(fragment *wire.PageFragment) *partialPage {
	isResumed := fragment.ResumedRequest != 0
	if isResumed && (fragment.ResumedRequest != a.heldRequest || a.held == nil || fragment.TotalSize <= wire.MaxBodySize+len(a.held)) {
		return nil
	}
	if replaced := a.pages[fragment.Page]; replaced != nil {
		a.partialSize -= len(replaced.data)
	}
	// An honest parent's incomplete pages are those of one board and its slides, so only another's are discarded.
	if a.pages == nil || a.partialSize > wire.MaxPageSize+class.MaxTotalSlideSize {
		a.pages, a.partialSize = map[uint16]*partialPage{}, 0
	}
	count := max((fragment.TotalSize+wire.MaxBodySize-1)/wire.MaxBodySize, 1)
	page := &partialPage{
		page: fragment.Page, eventIndex: fragment.EventIndex, transfer: fragment.Transfer,
		data: make([]byte, fragment.TotalSize), received: make([]bool, count), missingCount: count,
	}
	a.pages[fragment.Page] = page
	a.partialSize += fragment.TotalSize
	if isResumed {
		for index := range copy(page.data[wire.MaxBodySize:], a.held) / wire.MaxBodySize {
			page.received[1+index] = true
			page.missingCount--
		}
		a.held = nil
	}
	return page
}

func (a *pageAssembler) isNewTransfer(fragment *wire.PageFragment) bool {
	page := a.pages[fragment.Page]
	return page == nil || fragment.Transfer > page.transfer
}

// addFragment returns the page that fragment completes, or nil.
func (a *pageAssembler) addFragment(fragment *wire.PageFragment) []byte {
	page := a.pages[fragment.Page]
	if a.isNewTransfer(fragment) {
		page = a.startTransfer(fragment)
	}
	if page == nil || page.data == nil || fragment.Transfer != page.transfer || fragment.TotalSize != len(page.data) ||
		page.received[fragment.Index] {
		return nil
	}
	if fragment.Page <= class.LastPage {
		a.newest = page
	}
	page.received[fragment.Index] = true
	copy(page.data[fragment.Index*wire.MaxBodySize:], fragment.Data)
	page.missingCount--
	if page.missingCount > 0 {
		return nil
	}
	data := page.data
	page.data, page.received = nil, nil
	a.partialSize -= len(data)
	return data
}

// decodePageImage returns the page whose transfer fragment has completed with data, or nil if its delta is malformed.
func decodePageImage(fragment *wire.PageFragment, data []byte) *class.PageImage {
	baseSize := len(data) - fragment.DeltaSize
	image := &class.PageImage{Page: fragment.Page, Data: data[:baseSize]}
	if fragment.DeltaSize > 0 {
		events, err := wire.DecodeEvents(data[baseSize:])
		if err != nil || fragment.Page >= class.MaxPageCount {
			return nil
		}
		image.Data = class.ReplayEvents(image, events)
	}
	image.Index = fragment.EventIndex
	return image
}
