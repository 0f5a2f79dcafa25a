package recording

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// The checkpoints of format 1 lack every stroke of more than class.MaxOperationPointCount points, which this file calls long. It
// recovers them from the entries' draws. A stroke that was drawn while its page was not shown has no draw, and comes from the final board.

// FinalBoard is the board of an ended class. Only the content of ShownPages is known to have reached students.
type FinalBoard struct {
	Board      *class.Board
	ShownPages []uint16
}

// StrokeRepair completes the checkpoints of one Part.
type StrokeRepair struct {
	// longStrokes is indexed by the checkpoint's entry.
	longStrokes map[class.EventIndex][]positionedStroke
	// Gaps lists when the shown page can have had other long strokes than the completed checkpoints.
	Gaps []Gap
	// PointCount is the number of points that the repair retains, at most.
	PointCount int
}

// positionedStroke has the stroke's index in the drawing order of its page.
type positionedStroke struct {
	index  int
	stroke class.Stroke
}

// CompleteEntries adds the long strokes to the checkpoints of entries.
func (r *StrokeRepair) CompleteEntries(entries []Entry) error {
	for index := range entries {
		entry := &entries[index]
		if !entry.LacksLongStrokes || len(r.longStrokes[entry.Index]) == 0 {
			continue
		}
		state, err := class.DecodeState(entry.Checkpoint)
		if err != nil {
			return err
		}
		strokes := slices.Collect(state.Board.GetStrokes(state.Board.CurrentPage))
		for _, long := range r.longStrokes[entry.Index] {
			strokes = slices.Insert(strokes, min(long.index, len(strokes)), &long.stroke)
		}
		state.Board = class.CopyPage(&state.Board, slices.Values(strokes))
		entry.Checkpoint, entry.LacksLongStrokes = class.AppendState(nil, &state), false
	}
	return nil
}

// drawnStroke describes the draws of one stroke that the entries have.
type drawnStroke struct {
	first, last class.EventIndex
	pointCount  int
}

// trackedPage is a page as the entries so far describe it. An unknown event is one that is missing, or that students did not see.
type trackedPage struct {
	board class.Board
	drawn map[uint64]drawnStroke
	// resetIndex is the last checkpoint that showed the effect of an unknown event, and clearIndex the last clear.
	resetIndex, clearIndex class.EventIndex
	// intervals lists when the page was shown after an unknown event. Until uncertainEnd, it can have had other long strokes.
	intervals    []Interval
	uncertainEnd timeline.ClassTime
}

type strokeTracker struct {
	repair StrokeRepair
	pages  map[uint16]*trackedPage
	final  FinalBoard
	// lastUnknownIndex is the newest unknown event so far.
	lastUnknownIndex class.EventIndex
	// canHaveUnknownStrokes is set if the final board's slides and deletions leave enough unknown events for a long stroke.
	canHaveUnknownStrokes bool
}

// BuildStrokeRepair takes all the entries of a Part. final is the zero value if the part is not the end of its class.
func BuildStrokeRepair(entries []Entry, final FinalBoard) (*StrokeRepair, error) {
	t := newStrokeTracker(entries, final)
	var shown *trackedPage
	var previous Entry
	for _, entry := range entries {
		if entry.Event == nil {
			t.lastUnknownIndex = entry.Index
		} else if entry.Index > previous.Index+1 {
			t.lastUnknownIndex = entry.Index - 1
		}
		if shown != nil && t.lastUnknownIndex != 0 {
			shown.intervals = joinIntervals(append(shown.intervals, Interval{previous.Stamp, entry.Stamp}))
		}
		if entry.Event != nil && entry.Event.Kind == class.EventBoard {
			t.applyOperation(&entry)
		}
		if previous = entry; entry.Checkpoint == nil {
			continue
		}
		state, err := class.DecodeState(entry.Checkpoint)
		if err != nil {
			return nil, err
		}
		if state.Lifecycle.HasStarted {
			shown = t.getPage(state.Board.CurrentPage)
			t.applyCheckpoint(&entry, &state.Board)
		}
	}
	t.addGaps()
	return &t.repair, nil
}

func newStrokeTracker(entries []Entry, final FinalBoard) *strokeTracker {
	t := &strokeTracker{pages: map[uint16]*trackedPage{}, final: final}
	t.repair.longStrokes = map[class.EventIndex][]positionedStroke{}
	unknownCount, previousIndex := 0, class.EventIndex(0)
	for _, entry := range entries {
		unknownCount, previousIndex = unknownCount+int(entry.Index-previousIndex), entry.Index
		if entry.Event == nil {
			continue
		}
		unknownCount--
		if operation := &entry.Event.Board; entry.Event.Kind == class.EventBoard && operation.Kind == class.BoardDraw {
			drawn := t.getPage(operation.Page).drawn
			known, exists := drawn[operation.StrokeID]
			if !exists {
				known.first = entry.Index
			}
			drawn[operation.StrokeID] = drawnStroke{known.first, entry.Index, known.pointCount + len(operation.Points)}
			t.repair.PointCount += len(operation.Points)
		}
	}
	for page := uint16(0); final.Board != nil && int(page) < final.Board.GetPageCount(); page++ {
		if final.Board.GetSlide(page).ID != 0 {
			unknownCount--
		}
		if final.Board.IsPageDeleted(page) {
			unknownCount--
		}
	}
	// A long stroke takes at least two draws.
	t.canHaveUnknownStrokes = unknownCount >= 2
	return t
}

func (t *strokeTracker) getPage(index uint16) *trackedPage {
	if t.pages[index] == nil {
		t.pages[index] = &trackedPage{drawn: map[uint64]drawnStroke{}}
	}
	return t.pages[index]
}

// applyOperation notes each removal that can have taken a stroke of which neither the entries nor the final board have a trace.
func (t *strokeTracker) applyOperation(entry *Entry) {
	operation, page := &entry.Event.Board, t.getPage(entry.Event.Board.Page)
	isUncertain := false
	switch operation.Kind {
	case class.BoardErase:
		isUncertain = page.board.FindVisibleStroke(operation.Page, operation.StrokeID) == nil
	case class.BoardUndo:
		kind, id, _ := class.GetUndoTarget(&page.board, operation.Page)
		isUncertain = kind == 0 || kind == class.BoardDraw && page.drawn[id].first <= page.resetIndex
	case class.BoardClear:
		isUncertain, page.clearIndex = true, entry.Index
	default:
	}
	if isUncertain && t.canHaveUnknownStrokes {
		page.uncertainEnd = max(page.uncertainEnd, entry.Stamp)
	}
	page.board.Apply(operation)
}

func isLongStroke(stroke *class.Stroke) bool {
	return len(stroke.Points) > class.MaxOperationPointCount
}

func areStrokesEqual(a, b *class.Stroke) bool { return a.ID == b.ID && len(a.Points) == len(b.Points) }

// insertStrokes adds the strokes of source that isInserted selects, each behind its nearest predecessor in source that strokes has.
// It replaces a stroke with the same ID.
func insertStrokes(strokes, source []*class.Stroke, isInserted func(stroke, predecessor *class.Stroke) bool) []*class.Stroke {
	indexes, followers := map[uint64]int{}, make([][]*class.Stroke, len(strokes)+1)
	for index, stroke := range strokes {
		indexes[stroke.ID], followers[index+1] = index+1, []*class.Stroke{stroke}
	}
	position, predecessor := 0, &class.Stroke{}
	for _, stroke := range source {
		if index, exists := indexes[stroke.ID]; exists {
			if position = index; isInserted(stroke, predecessor) {
				followers[index][0] = stroke
			}
		} else if isInserted(stroke, predecessor) {
			followers[position] = append(followers[position], stroke)
		} else {
			predecessor = nil
			continue
		}
		predecessor = stroke
	}
	return slices.Concat(followers...)
}

func (t *strokeTracker) listFinalStrokes(pageIndex uint16) []*class.Stroke {
	if !slices.Contains(t.final.ShownPages, pageIndex) {
		return nil
	}
	return slices.Collect(t.final.Board.GetStrokes(pageIndex))
}

// applyCheckpoint takes the short strokes from stored, and the long ones from the tracked page and the final board.
func (t *strokeTracker) applyCheckpoint(entry *Entry, stored *class.Board) {
	pageIndex, page := stored.CurrentPage, t.getPage(stored.CurrentPage)
	tracked, strokes := slices.Collect(page.board.GetStrokes(pageIndex)), slices.Collect(stored.GetStrokes(pageIndex))
	if entry.LacksLongStrokes {
		if slices.ContainsFunc(tracked, func(stroke *class.Stroke) bool {
			return !isLongStroke(stroke) && stored.FindVisibleStroke(pageIndex, stroke.ID) == nil
		}) {
			// An unknown event has removed a short stroke, so others can have removed long ones.
			page.uncertainEnd = math.MaxInt64
		}
		strokes = insertStrokes(strokes, tracked, func(stroke, _ *class.Stroke) bool { return isLongStroke(stroke) })
		strokes = insertStrokes(strokes, t.listFinalStrokes(pageIndex), func(stroke, predecessor *class.Stroke) bool {
			drawn := page.drawn[stroke.ID]
			return isLongStroke(stroke) && drawn.pointCount < len(stroke.Points) && predecessor != nil &&
				t.lastUnknownIndex > max(drawn.last, page.drawn[predecessor.ID].first, page.clearIndex)
		})
		var long []positionedStroke
		for index, stroke := range strokes {
			if isLongStroke(stroke) {
				long = append(long, positionedStroke{index, *stroke})
			}
		}
		t.repair.longStrokes[entry.Index] = long
	}
	if !slices.EqualFunc(strokes, tracked, areStrokesEqual) {
		if page.resetIndex != 0 || len(tracked) > 0 {
			// The page has changed between two showings. Only the final board confirms its long strokes, and only their last state.
			page.uncertainEnd = max(page.uncertainEnd, entry.Stamp)
		}
		page.board, page.resetIndex = class.CopyPage(stored, slices.Values(strokes)), entry.Index
	}
}

func (t *strokeTracker) addGaps() {
	var intervals []Interval
	for pageIndex, page := range t.pages {
		isConfirmed := !t.canHaveUnknownStrokes
		if slices.Contains(t.final.ShownPages, pageIndex) {
			isConfirmed = slices.EqualFunc(slices.Collect(page.board.GetStrokes(pageIndex)), t.listFinalStrokes(pageIndex), areStrokesEqual)
		}
		for _, interval := range page.intervals {
			if isConfirmed {
				interval.End = min(interval.End, page.uncertainEnd)
			}
			if interval.Start < interval.End {
				intervals = append(intervals, interval)
			}
		}
	}
	for _, interval := range joinIntervals(intervals) {
		t.repair.Gaps = append(t.repair.Gaps, Gap{TrackStrokes, interval})
	}
}
