package class

import (
	"container/list"
	"iter"
	"slices"
)

// Limits of the whiteboard.
const (
	// MaxPageCount bounds BoardOperation.Page, which counts from 0.
	MaxPageCount = 1024
	// PageWidth is the width of a page in the unit of a stroke's width.
	PageWidth = 1600
	// MaxOperationPointCount lets a draw fit in MaxEncodedSize. A longer stroke takes several draws.
	MaxOperationPointCount = 180
	// MaxUndoDepth is the number of operations that each page can revert.
	MaxUndoDepth = 100
	// MaxBoardSize bounds the strokes of all pages, at strokeSize bytes for a stroke and pointSize for
	// a point: for example, ten hours of 10 strokes a second with 20 points. The encoding of a full board is smaller.
	MaxBoardSize = 80 << 20

	strokeSize = 128
	pointSize  = 5
	maxColor   = 0xFFFFFF
)

// Stroke is one line on a page. Its first draw sets Color, Width and IsHighlight.
type Stroke struct {
	ID          uint64
	Color       uint32
	Width       uint8
	IsHighlight bool
	Points      []Point

	// erased hides a stroke that an undo can still restore at its position in the drawing order.
	erased bool
	// omittedCount counts the points that Board.OmitPoints keeps out of Points.
	omittedCount int32
}

func (s *Stroke) getSize() int { return strokeSize + pointSize*(len(s.Points)+int(s.omittedCount)) }

// layer is the content of a page between two clears.
type layer struct {
	// strokes holds *Stroke in drawing order.
	strokes list.List
	byID    map[uint64]*list.Element
	// size covers all strokes, and erasedSize the erased ones among them.
	size, erasedSize int
}

// undoRecord is a revertible operation and the layer that it changed or, for a clear, replaced.
type undoRecord struct {
	kind     BoardOperationKind
	strokeID uint64
	layer    *layer
	// sweptIDs are the strokes that were erased after strokeID with ExtendsSweep.
	sweptIDs []uint64
}

type page struct {
	current *layer
	slide   Slide
	// history is ordered from oldest to newest.
	history []undoRecord
	// deferred holds the operations on a missing page, in order.
	deferred []deferredOperation
}

// Board is the whiteboard. The zero value is empty and shows page 0. The cost of an operation does
// not depend on the number of strokes that it leaves unchanged.
type Board struct {
	CurrentPage uint16

	pages   []page
	missing PageSet
	layout
	// size covers visible strokes and those that only an undo history retains.
	size        int
	omitsPoints bool
}

// OmitPoints discards the points of the board's strokes, and those of later operations. Sizes and capacity stay what
// they would have been. The board can no longer be encoded.
func (b *Board) OmitPoints() {
	b.omitsPoints = true
	omitLayer := func(source *layer) {
		for stroke := range source.getStrokes() {
			stroke.omittedCount, stroke.Points = stroke.omittedCount+int32(len(stroke.Points)), nil
		}
	}
	for i := range b.pages {
		omitLayer(b.pages[i].current)
		for _, record := range b.pages[i].history {
			if record.kind == BoardClear {
				omitLayer(record.layer)
			}
		}
	}
}

// GetSize returns the size that MaxBoardSize bounds.
func (b *Board) GetSize() int { return b.size }

// GetPageCount returns one more than the highest page that an operation has named.
func (b *Board) GetPageCount() int { return max(len(b.pages), 1) }

// GetStrokes yields the visible strokes of a page in drawing order. Callers must not modify them.
func (b *Board) GetStrokes(pageIndex uint16) iter.Seq[*Stroke] {
	return func(yield func(*Stroke) bool) {
		if int(pageIndex) >= len(b.pages) {
			return
		}
		for stroke := range b.pages[pageIndex].current.getStrokes() {
			if !stroke.erased && !yield(stroke) {
				return
			}
		}
	}
}

// FindVisibleStroke returns the stroke of a page with the ID, or nil if it is unknown or erased.
// Callers must not modify it.
func (b *Board) FindVisibleStroke(pageIndex uint16, id uint64) *Stroke {
	if int(pageIndex) >= len(b.pages) {
		return nil
	}
	if stroke := b.pages[pageIndex].current.findStroke(id); stroke != nil && !stroke.erased {
		return stroke
	}
	return nil
}

// HasCapacity reports whether the visible strokes stay within MaxBoardSize after operation.
func (b *Board) HasCapacity(operation *BoardOperation) bool {
	hasCapacity, _ := CheckCapacity(b, operation, MaxBoardSize)
	return hasCapacity
}

// CheckCapacity returns the results of Board.HasCapacity and Board.NeedsHistoryCapacity for a limit of maxSize.
func CheckCapacity(b *Board, operation *BoardOperation, maxSize int) (hasCapacity, needsHistoryCapacity bool) {
	if operation.Kind != BoardDraw || b.size+getDrawSize(operation) <= maxSize {
		return true, false
	}
	visibleSize := 0
	for i := range b.pages {
		visibleSize += b.pages[i].current.size - b.pages[i].current.erasedSize
	}
	return visibleSize+getDrawSize(operation) <= maxSize, true
}

// Apply applies operation and does not retain it. An operation that is invalid, exceeds the capacity
// or has no target (an unknown stroke, an empty history, an empty page) changes no stroke.
func (b *Board) Apply(operation *BoardOperation) {
	if operation.Kind == BoardPoint || operation.validate() != nil || !b.HasCapacity(operation) {
		return
	}
	if operation.Kind == BoardShowPage && operation.IsInsertion && int(operation.Page) >= len(b.pages) &&
		len(b.insertions) < MaxInsertedPageCount {
		b.insertions = append(b.insertions, insertion{operation.Page, operation.AfterPage})
	}
	b.addPages(operation.Page)
	target := &b.pages[operation.Page]
	switch operation.Kind {
	case BoardDraw:
		b.drawStroke(target, operation)
	case BoardErase:
		b.eraseStroke(target, operation)
	case BoardUndo:
		b.revertRecord(target)
	case BoardClear:
		if target.current.size > target.current.erasedSize {
			b.pushRecord(target, BoardClear, 0)
			target.current = &layer{}
		}
	case BoardShowPage:
		b.CurrentPage = operation.Page
		b.deleted.Remove(operation.Page)
	case BoardDeletePage:
		if operation.Page != b.CurrentPage {
			b.deleted.Add(operation.Page)
		}
	case BoardSetSlide:
		target.slide = operation.Slide
	case BoardShowGrid:
		b.grids.Add(operation.Page)
	case BoardHideGrid:
		b.grids.Remove(operation.Page)
	case BoardPoint:
	}
}

func (b *Board) addPages(lastPage uint16) {
	for int(lastPage) >= len(b.pages) {
		b.pages = append(b.pages, page{current: &layer{}})
	}
}

func getDrawSize(operation *BoardOperation) int { return strokeSize + pointSize*len(operation.Points) }

// NeedsHistoryCapacity reports whether operation discards every undo history. Histories give way to
// new strokes, so that erasing always frees capacity.
func (b *Board) NeedsHistoryCapacity(operation *BoardOperation) bool {
	return operation.Kind == BoardDraw && b.size+getDrawSize(operation) > MaxBoardSize
}

func (b *Board) discardHistories() {
	for i := range b.pages {
		for len(b.pages[i].history) > 0 {
			b.discardOldestRecord(&b.pages[i])
		}
	}
}

func (b *Board) drawStroke(target *page, operation *BoardOperation) {
	if b.NeedsHistoryCapacity(operation) {
		b.discardHistories()
	}
	stroke := target.current.findStroke(operation.StrokeID)
	if stroke == nil {
		stroke = &Stroke{ID: operation.StrokeID, Color: operation.Color, Width: operation.Width, IsHighlight: operation.IsHighlight}
		b.size += target.current.addStroke(stroke)
		b.pushRecord(target, BoardDraw, stroke.ID)
	}
	if b.omitsPoints {
		stroke.omittedCount += int32(len(operation.Points))
	} else {
		stroke.Points = append(stroke.Points, operation.Points...)
	}
	addedSize := pointSize * len(operation.Points)
	b.size += addedSize
	target.current.size += addedSize
	if stroke.erased {
		target.current.erasedSize += addedSize
	}
}

func (b *Board) eraseStroke(target *page, operation *BoardOperation) {
	if !target.current.setErased(operation.StrokeID, true) {
		return
	}
	if last := len(target.history) - 1; operation.ExtendsSweep && last >= 0 && target.history[last].kind == BoardErase {
		target.history[last].sweptIDs = append(target.history[last].sweptIDs, operation.StrokeID)
		return
	}
	b.pushRecord(target, BoardErase, operation.StrokeID)
}

func (b *Board) pushRecord(target *page, kind BoardOperationKind, strokeID uint64) {
	if len(target.history) == MaxUndoDepth {
		b.discardOldestRecord(target)
	}
	target.history = append(target.history, undoRecord{kind: kind, strokeID: strokeID, layer: target.current})
}

// discardOldestRecord makes an operation permanent and frees what only its record retained.
func (b *Board) discardOldestRecord(target *page) {
	record := target.history[0]
	target.history = slices.Delete(target.history, 0, 1)
	if record.kind == BoardErase {
		b.size -= record.layer.removeStroke(record.strokeID)
	}
	for _, id := range record.sweptIDs {
		b.size -= record.layer.removeStroke(id)
	}
	if record.kind == BoardClear {
		b.size -= record.layer.size
	}
}

func (b *Board) revertRecord(target *page) {
	if len(target.history) == 0 {
		return
	}
	last := len(target.history) - 1
	record := target.history[last]
	target.history = slices.Delete(target.history, last, last+1)
	switch record.kind {
	case BoardDraw:
		b.size -= record.layer.removeStroke(record.strokeID)
	case BoardErase:
		record.layer.setErased(record.strokeID, false)
		for _, id := range record.sweptIDs {
			record.layer.setErased(id, false)
		}
	case BoardClear:
		b.size -= target.current.size
		target.current = record.layer
	default:
	}
}

// getStrokes yields all strokes, erased ones included.
func (l *layer) getStrokes() iter.Seq[*Stroke] {
	return func(yield func(*Stroke) bool) {
		for element := l.strokes.Front(); element != nil; element = element.Next() {
			if !yield(getStroke(element)) {
				return
			}
		}
	}
}

func getStroke(element *list.Element) *Stroke {
	stroke, _ := element.Value.(*Stroke)
	return stroke
}

func (l *layer) findStroke(id uint64) *Stroke {
	if element := l.byID[id]; element != nil {
		return getStroke(element)
	}
	return nil
}

// addStroke appends a visible stroke with a new ID and returns its size.
func (l *layer) addStroke(stroke *Stroke) int {
	if l.byID == nil {
		l.byID = make(map[uint64]*list.Element)
	}
	l.byID[stroke.ID] = l.strokes.PushBack(stroke)
	l.size += stroke.getSize()
	return stroke.getSize()
}

// removeStroke returns the size of the removed stroke, or 0 if id is unknown.
func (l *layer) removeStroke(id uint64) int {
	element := l.byID[id]
	if element == nil {
		return 0
	}
	l.setErased(id, false)
	size := getStroke(element).getSize()
	l.strokes.Remove(element)
	delete(l.byID, id)
	l.size -= size
	return size
}

// setErased reports whether the stroke exists and its visibility changed.
func (l *layer) setErased(id uint64, erased bool) bool {
	stroke := l.findStroke(id)
	if stroke == nil || stroke.erased == erased {
		return false
	}
	stroke.erased = erased
	if erased {
		l.erasedSize += stroke.getSize()
	} else {
		l.erasedSize -= stroke.getSize()
	}
	return true
}
