package feed

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A large page loads for minutes, and an encoding for each joiner of that time would not fit in the cache. So the joiners share
// one encoding, the base, and each gets the page's later events after it.

// minBaseSize lets the cache hold a minute of the encodings of any smaller page.
const minBaseSize = 1 << 20

// Values of loggedEvent.changedPage.
const noPage, everyPage = math.MaxUint16, math.MaxUint16 - 1

func getChangedPage(event *class.Event) uint16 {
	switch {
	case event.DiscardsHistories:
		return everyPage
	case event.Kind == class.EventBoard && event.Board.Kind.ChangesPageImage():
		return event.Board.Page
	default:
		return noPage
	}
}

// getPageEvents returns the chunks of the events that change page, from the one that follows after through last.
func (l *eventLog) getPageEvents(page uint16, after, last class.EventIndex) []byte {
	chunks := []byte{}
	for index := after + 1; index <= last; index++ {
		if event := l.getEvent(index); event.changedPage == page || event.changedPage == everyPage {
			chunks = append(chunks, event.chunk...)
		}
	}
	return chunks
}

// getPage is Buffer.getPage that can give a person a delta. A node loads a page quickly, and applying one would pause its other classes.
func (f *Feed) getPage(now timeline.Instant, page uint16, since class.EventIndex) *encodedPage {
	l := &f.buffer.events
	base := l.pages.newest[page]
	if f.mode != ModeViewer || !l.isUsableBase(base) || base.Index >= min(since, l.pages.changedAt[page]) || l.state.Index < since {
		return f.buffer.getPage(now, page, since)
	}
	previous := base
	if base.newestDelta != nil && base.newestDelta.Data != nil {
		previous = base.newestDelta
	}
	switch {
	case previous.Index >= min(since, l.pages.changedAt[page]):
		return previous
	case now.Sub(previous.encodedAt) < minEncodeInterval:
		return nil
	}
	delta := &encodedPage{base: base, encodedAt: now, readAt: now}
	delta.PageImage = class.PageImage{Page: page, Index: l.state.Index, Data: l.getPageEvents(page, base.Index, l.state.Index)}
	l.pages.encoded, base.newestDelta, base.readAt = append(l.pages.encoded, delta), delta, now
	return delta
}

// isUsableBase reports whether image is large, the log has the events after it, and its page has not lost most of its strokes.
func (l *eventLog) isUsableBase(image *encodedPage) bool {
	return image != nil && len(image.Data) >= minBaseSize && image.Index+1 >= l.first &&
		len(image.Data) < 2*class.EstimatePageSize(&l.state.Board, image.Page)
}

// getBase returns the image whose Data starts the transfer of p.
func (p *encodedPage) getBase() *encodedPage {
	if p.base != nil {
		return p.base
	}
	return p
}

func (p *encodedPage) isReleased() bool { return p.Data == nil || p.getBase().Data == nil }

func (p *encodedPage) getSize() int {
	if p.base != nil {
		return len(p.base.Data) + len(p.Data)
	}
	return len(p.Data)
}

func (p *encodedPage) getFragment(index int) []byte {
	first, start := p.getBase().Data, index*wire.MaxBodySize
	end := min(start+wire.MaxBodySize, p.getSize())
	if end <= len(first) {
		return first[start:end]
	}
	return slices.Concat(first[min(start, len(first)):], p.Data[max(start-len(first), 0):end-len(first)])
}
