package class

import (
	"errors"
	"iter"
	"math/bits"
	"slices"

	"zuhra.academy/classroom/internal/codec"
)

// ErrUnexpectedPage reports a page image that State.ApplyPage cannot use.
var ErrUnexpectedPage = errors.New("page image is for a page that is not missing, or its Index is ahead of the state's")

// The extra pages follow the board's. They carry the other parts of a State that do not fit in its header.
const (
	// ExclusionsPage carries State.Exclusions.
	ExclusionsPage = MaxPageCount + iota
	// PromptsPage carries State.Prompts.
	PromptsPage
	// LastPage is the highest page number.
	LastPage = PromptsPage
)

// GetExtraPage returns the extra page that an event of this kind changes, if there is one.
func (k EventKind) GetExtraPage() (page uint16, hasPage bool) {
	switch {
	case k.IsExclusion():
		return ExclusionsPage, true
	case k.IsPrompt():
		return PromptsPage, true
	default:
		return 0, false
	}
}

// In transfers, the numbers from firstExtraNumber belong to the extra pages, and the board's pages skip them.
const firstExtraNumber, extraNumberCount = 256, 8

// GetTransferNumber returns the number by which page requests and fragments name page.
func GetTransferNumber(page uint16) uint16 {
	switch {
	case page < firstExtraNumber || page > LastPage:
		return page
	case page < MaxPageCount:
		return page + extraNumberCount
	default:
		return page - MaxPageCount + firstExtraNumber
	}
}

// GetTransferredPage is the inverse of GetTransferNumber. A number that no page has gives one above LastPage.
func GetTransferredPage(number uint16) uint16 {
	switch {
	case number < firstExtraNumber || number >= MaxPageCount+extraNumberCount:
		return number
	case number < firstExtraNumber+extraNumberCount:
		return number - firstExtraNumber + MaxPageCount
	default:
		return number - extraNumberCount
	}
}

// PageSet is a set of pages up to LastPage: bit n%8 of byte n/8, where n is the page's transfer number.
type PageSet [(MaxPageCount + extraNumberCount) / 8]byte

func getPageBit(page uint16) (index uint16, mask byte) {
	number := GetTransferNumber(page)
	return number / 8, 1 << (number % 8)
}

// Contains reports whether page is in the set.
func (s *PageSet) Contains(page uint16) bool {
	index, mask := getPageBit(page)
	return page <= LastPage && s[index]&mask != 0
}

// Add adds page, which is at most LastPage.
func (s *PageSet) Add(page uint16) {
	index, mask := getPageBit(page)
	s[index] |= mask
}

// Remove removes page, which is at most LastPage.
func (s *PageSet) Remove(page uint16) {
	index, mask := getPageBit(page)
	s[index] &^= mask
}

// IterateBackward yields the pages in the set, from the highest to the lowest.
func (s *PageSet) IterateBackward() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for page := uint16(LastPage); page >= MaxPageCount; page-- {
			if s.Contains(page) && !yield(page) {
				return
			}
		}
		for index := len(s) - 1; index >= 0; index-- {
			for rest := s[index]; rest != 0 && index != firstExtraNumber/8; {
				bit := bits.Len8(rest) - 1
				if rest &^= 1 << bit; !yield(GetTransferredPage(uint16(8*index + bit))) {
					return
				}
			}
		}
	}
}

// IsEmpty reports whether the set has no page.
func (s *PageSet) IsEmpty() bool { return *s == PageSet{} }

// Len returns the number of pages in the set.
func (s *PageSet) Len() (count int) {
	for _, pages := range s {
		count += bits.OnesCount8(pages)
	}
	return count
}

// PageImage is one page, with its undo history, after the event with Index. It completes a state that
// was decoded from a header at or before Index.
type PageImage struct {
	Page  uint16
	Index EventIndex
	// Data is the result of State.AppendPage. Nobody modifies it, so it may be retained.
	Data []byte
	// decoded, if set, is a board of this one page, which replaces Data and serves one State.ApplyPage.
	decoded *Board
}

// ChangesPageImage reports whether an operation of this kind changes its page, and not only the header of a State.
func (k BoardOperationKind) ChangesPageImage() bool {
	return k <= BoardClear || k == BoardSetSlide
}

// deferredOperation changes a missing page. A zero operation discards the page's history.
type deferredOperation struct {
	index     EventIndex
	operation BoardOperation
}

// GetMissingPages returns the pages that a state decoded from a header still lacks. They have no strokes.
func (b *Board) GetMissingPages() PageSet { return b.missing }

// IsPageMissing reports whether GetMissingPages contains pageIndex.
func (b *Board) IsPageMissing(pageIndex uint16) bool { return b.missing.Contains(pageIndex) }

// EstimatePageSize estimates the size of a board page's encoding, which includes the strokes that undoing a clear would restore.
func EstimatePageSize(b *Board, pageIndex uint16) int {
	if int(pageIndex) >= len(b.pages) {
		return 0
	}
	estimateSize := func(l *layer) int { return l.size - l.strokes.Len()*(strokeSize-maxStrokeHeaderSize) }
	size := estimateSize(b.pages[pageIndex].current)
	for _, record := range b.pages[pageIndex].history {
		if record.kind == BoardClear {
			size += estimateSize(record.layer)
		}
	}
	return size
}

// AppendPage appends the encoding of a page that is not missing. Equal pages have equal encodings.
func (s *State) AppendPage(dst []byte, pageIndex uint16) []byte {
	b := &s.Board
	if pageIndex == ExclusionsPage {
		return appendExclusions(dst, s.Exclusions)
	}
	if pageIndex == PromptsPage {
		return appendPrompts(dst, &s.Prompts)
	}
	if int(pageIndex) >= len(b.pages) {
		return appendPage(dst, &page{current: &layer{}}, appendCompactPoints)
	}
	return appendPage(slices.Grow(dst, EstimatePageSize(b, pageIndex)), &b.pages[pageIndex], appendCompactPoints)
}

// applyEvent applies an EventBoard, and defers what it does to missing pages.
func (b *Board) applyEvent(event *Event) {
	if event.DiscardsHistories {
		b.discardHistories()
		for i := range b.pages {
			if b.IsPageMissing(uint16(i)) {
				b.pages[i].deferred = append(b.pages[i].deferred, deferredOperation{index: event.Index})
			}
		}
	}
	operation := event.Board
	if !operation.Kind.ChangesPageImage() || !b.IsPageMissing(operation.Page) || int(operation.Page) >= len(b.pages) {
		b.Apply(&operation)
		return
	}
	target := &b.pages[operation.Page]
	operation.Page, operation.Points = 0, slices.Clone(operation.Points)
	target.deferred = append(target.deferred, deferredOperation{event.Index, operation})
}

// ApplyPage fills a missing page, and brings it up to s.Index with the operations deferred since image.Index.
func (s *State) ApplyPage(image *PageImage) error {
	b := &s.Board
	if !b.IsPageMissing(image.Page) || image.Index > s.Index {
		return ErrUnexpectedPage
	}
	if image.Page >= ExclusionsPage {
		return s.loadExtraPage(image)
	}
	if int(image.Page) >= len(b.pages) {
		return ErrUnexpectedPage
	}
	// The page is replayed on a board of its own, because the other pages are at a later index.
	single := image.Decode().decoded
	if single == nil {
		return codec.ErrMalformed
	}
	for _, deferred := range b.pages[image.Page].deferred {
		switch {
		case deferred.index <= image.Index:
		case deferred.operation.Kind == 0:
			single.discardHistories()
		default:
			single.Apply(&deferred.operation)
		}
	}
	b.pages[image.Page] = single.pages[0]
	b.size += single.size
	b.missing.Remove(image.Page)
	return nil
}

func (s *State) loadExtraPage(image *PageImage) error {
	reader := codec.NewReader(image.Data)
	exclusions, prompts := s.Exclusions, s.Prompts
	if image.Page == ExclusionsPage {
		exclusions = readExclusions(&reader)
	} else {
		prompts = readPrompts(&reader)
	}
	if !isExhausted(&reader) {
		return codec.ErrMalformed
	}
	s.Exclusions, s.Prompts = exclusions, prompts
	s.deferredEvents = slices.DeleteFunc(s.deferredEvents, func(event Event) bool {
		page, _ := event.Kind.GetExtraPage()
		if page == image.Page && event.Index > image.Index {
			s.Exclusions.Apply(&event)
			s.Prompts.Apply(&event)
		}
		return page == image.Page
	})
	s.Board.missing.Remove(image.Page)
	return nil
}
