package class

import (
	"slices"

	"zuhra.academy/classroom/internal/codec"
)

// MaxInsertedPageCount lets a board's layout fit in the header of a State.
const MaxInsertedPageCount = 128

// insertion records that page was created directly behind afterPage, which has a lower index.
type insertion struct{ page, afterPage uint16 }

// layout is what the header of a State says about the board's pages.
type layout struct {
	deleted, grids PageSet
	// insertions is in ascending order of page. Any other page comes behind all those with lower indexes.
	insertions []insertion
}

// IsPageDeleted reports whether a page is to be skipped. GetPageCount includes such pages.
func (b *Board) IsPageDeleted(pageIndex uint16) bool { return b.deleted.Contains(pageIndex) }

// HasGrid reports whether a page has a square grid between its slide and its strokes.
func (b *Board) HasGrid(pageIndex uint16) bool { return b.grids.Contains(pageIndex) }

// IsPageInserted reports whether an operation with IsInsertion has created the page.
func (b *Board) IsPageInserted(pageIndex uint16) bool {
	return slices.ContainsFunc(b.insertions, func(i insertion) bool { return i.page == pageIndex })
}

// GetInsertedPageCount returns the number that MaxInsertedPageCount bounds.
func (b *Board) GetInsertedPageCount() int { return len(b.insertions) }

// ListPages returns the indexes of the pages that are not deleted, in the order in which people know them.
func (b *Board) ListPages() []uint16 {
	return slices.DeleteFunc(b.orderPages(b.GetPageCount()), b.IsPageDeleted)
}

// AppendsPage reports whether an insertion gives its new page the position that it would have without IsInsertion.
func AppendsPage(b *Board, insertion *BoardOperation) bool {
	pages := b.orderPages(int(insertion.Page))
	following := pages[slices.Index(pages, insertion.AfterPage)+1:]
	return !slices.ContainsFunc(following, func(page uint16) bool { return !b.IsPageDeleted(page) })
}

// GetPageNumber returns the number by which people know a page: its position in ListPages, from 1.
func (b *Board) GetPageNumber(pageIndex uint16) uint16 {
	pages := b.orderPages(int(pageIndex) + 1)
	return uint16(1 + len(slices.DeleteFunc(pages[:slices.Index(pages, pageIndex)], b.IsPageDeleted)))
}

// orderPages returns at least the pages below minCount and every inserted one, whether or not they are deleted.
func (l *layout) orderPages(minCount int) []uint16 {
	pages := make([]uint16, 0, minCount)
	for pending := l.insertions; len(pages) < minCount || len(pending) > 0; {
		page, position := uint16(len(pages)), len(pages)
		if len(pending) > 0 && pending[0].page == page {
			position, pending = slices.Index(pages, pending[0].afterPage)+1, pending[1:]
		}
		pages = append(pages, 0)
		copy(pages[position+1:], pages[position:])
		pages[position] = page
	}
	return pages
}

// CopyLayout gives target the pages of source with their numbers and grids, but not their content. As a method, it would be part of
// the Go client's API.
func CopyLayout(target, source *Board) {
	target.layout, target.insertions = source.layout, slices.Clip(source.insertions)
	if len(source.pages) > 0 {
		target.addPages(uint16(len(source.pages) - 1))
	}
}

func appendInsertions(dst []byte, insertions []insertion) []byte {
	dst = codec.AppendUint(dst, len(insertions))
	for _, inserted := range insertions {
		dst = codec.AppendUint(dst, uint32(inserted.page)*MaxPageCount+uint32(inserted.afterPage))
	}
	return dst
}

func readInsertions(reader *codec.Reader) (insertions []insertion) {
	var previousPage uint16
	for range reader.ReadUint(MaxInsertedPageCount) {
		encoded := reader.ReadUint(MaxPageCount*MaxPageCount - 1)
		inserted := insertion{page: uint16(encoded / MaxPageCount), afterPage: uint16(encoded % MaxPageCount)}
		if inserted.page <= max(previousPage, inserted.afterPage) {
			reader.Fail()
			return nil
		}
		insertions, previousPage = append(insertions, inserted), inserted.page
	}
	return insertions
}
