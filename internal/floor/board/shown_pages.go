package board

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// maxShownSlideCount bounds the slides that ShownPages remembers for one page.
const maxShownSlideCount = 16

// ShownPages records which pages of a board have been current since the class started, so that a download for students can
// omit the others.
type ShownPages struct {
	// FirstEvents holds, by page index, the event since which the page has content that students have been shown, or 0.
	FirstEvents []class.EventIndex `cbor:"1,keyasint,omitempty"`
	// Slides holds, by page index, the newest slides with which the page has been current, where 0 stands for none.
	// Entries before disk format 9 add nothing.
	Slides [][]class.SlideID `cbor:"620,keyasint,omitempty"`
}

// Contains reports whether students have been shown the page as it is in the state with stateIndex. That state must be read before
// the ShownPages. A page whose slide changes between the two reads then counts as not shown.
func (s ShownPages) Contains(pageIndex uint16, stateIndex class.EventIndex) bool {
	return int(pageIndex) < len(s.FirstEvents) && s.FirstEvents[pageIndex] != 0 && s.FirstEvents[pageIndex] <= stateIndex
}

// HasBeenCurrent reports whether students have been shown the page with any slide. They have then received all of its strokes.
func (s ShownPages) HasBeenCurrent(pageIndex uint16) bool {
	return int(pageIndex) < len(s.Slides) && len(s.Slides[pageIndex]) > 0
}

// IsKnown is false for a class that started before disk format 8, because a recorded start always shows a page.
func (s ShownPages) IsKnown(hasStarted bool) bool { return !hasStarted || len(s.FirstEvents) > 0 }

// isPublic reports whether students see the page in state, or have been shown it as it is there.
func (s ShownPages) isPublic(pageIndex uint16, state *class.State) bool {
	return !state.Lifecycle.NeedsStart &&
		(pageIndex == state.Board.CurrentPage || !s.IsKnown(state.Lifecycle.HasStarted) || s.Contains(pageIndex, state.Index))
}

// RecordEvent takes each new event, and the class whose head includes it.
func (s *ShownPages) RecordEvent(event *class.Event, shared *replicated.Class) {
	state := &shared.Head
	if !state.Lifecycle.HasStarted {
		return
	}
	// An import can put a slide on a page that was shown earlier. Students have not seen that slide.
	if operation := &event.Board; event.Kind == class.EventBoard && operation.Kind == class.BoardSetSlide &&
		int(operation.Page) < len(s.FirstEvents) {
		switch isShown := s.hasShownSlide(operation.Page, operation.Slide.ID); {
		case isShown && s.FirstEvents[operation.Page] == 0:
			s.FirstEvents[operation.Page] = event.Index
		case !isShown && operation.Slide.ID != 0:
			s.FirstEvents[operation.Page] = 0
		}
	}
	current := int(state.Board.CurrentPage)
	s.FirstEvents = append(s.FirstEvents, make([]class.EventIndex, max(current+1-len(s.FirstEvents), 0))...)
	if s.FirstEvents[current] == 0 {
		s.FirstEvents[current] = event.Index
	}
	if shared.HasRules(replicated.RulesOfFormat9) {
		s.Slides = append(s.Slides, make([][]class.SlideID, max(current+1-len(s.Slides), 0))...)
		if slides, id := s.Slides[current], state.Board.GetSlide(state.Board.CurrentPage).ID; !slices.Contains(slides, id) {
			s.Slides[current] = append(slides[max(len(slides)+1-maxShownSlideCount, 0):], id)
		}
	}
}

// hasShownSlide reports whether the page with the slide id has nothing that students have not been shown.
func (s *ShownPages) hasShownSlide(pageIndex uint16, id class.SlideID) bool {
	return s.HasBeenCurrent(pageIndex) && (id == 0 || slices.Contains(s.Slides[pageIndex], id))
}
