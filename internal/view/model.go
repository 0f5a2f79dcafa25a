// Package view turns a class's events into JSON events that tell a page what to draw, so that pages
// need no stage or whiteboard logic. The WebAssembly client and the WHEP endpoint share it.
// web/src/shared/types.ts defines the events.
package view

import (
	"strconv"

	"zuhra.academy/classroom/internal/class"
)

var (
	eventNames = []string{
		class.EventInvite:  "invite",
		class.EventGrant:   "grant",
		class.EventRelease: "release",
		class.EventBoard:   "board",
		class.EventMute:    "mute",
		class.EventEnd:     "end",
		class.EventEpoch:   "epoch",

		class.EventQuizOpen:         "quizOpen",
		class.EventQuizClose:        "quizClose",
		class.EventQuizReveal:       "quizReveal",
		class.EventQuestionPublish:  "questionPublish",
		class.EventQuestionHide:     "questionHide",
		class.EventQuizCancel:       "quizCancel",
		class.EventQuizExtend:       "quizExtend",
		class.EventQuizRecount:      "quizRecount",
		class.EventQuizRestart:      "quizRestart",
		class.EventEarlierRecount:   "earlierRecount",
		class.EventQuestionSettings: "questionSettings",

		class.EventRemove:       "remove",
		class.EventBan:          "ban",
		class.EventUnban:        "unban",
		class.EventSchedule:     "schedule",
		class.EventStart:        "start",
		class.EventHandsLowered: "handsLowered",
	}
	releaseReasonNames = []string{
		class.ReleaseDemoted:      "demoted",
		class.ReleaseLeft:         "left",
		class.ReleaseExpired:      "expired",
		class.ReleaseDisconnected: "disconnected",
		class.ReleaseTeacherAway:  "teacherAway",
	}
)

// GetName returns the name of value, or "unknown" if it has none.
func GetName[T ~uint8](names []string, value T) string {
	if int(value) >= len(names) {
		return "unknown"
	}
	return names[value]
}

// Model is a class's state at one playout position.
type Model struct {
	State class.State
	// FirstPage is shown in place of the board's current page until State has the start. SetFirstPage changes it.
	FirstPage class.FirstPage
	// Emit receives each JSON event, which is valid only during the call.
	Emit   func(event []byte)
	writer Writer
	// ownChoices holds the distinct answers that floor control has confirmed to this session, whatever their quiz.
	ownChoices []class.Choice
}

// EmitState emits everything that a new page needs: "snapshot", "stage", "board", and the prompts.
func (m *Model) EmitState() { m.EmitStateWithBoard(m.emitBoard) }

// EmitStateWithBoard is EmitState that calls emitBoard in place of encoding the shown page.
func (m *Model) EmitStateWithBoard(emitBoard func()) {
	w := m.writer.BeginEvent("snapshot")
	w.WriteInt("index", int64(m.State.Index))
	m.Emit(w.EndEvent())
	m.emitStage()
	emitBoard()
	m.emitPrompts()
}

// ApplyEvent applies the event that follows State, and emits what it changes.
func (m *Model) ApplyEvent(event *class.Event) {
	showsFirstPage := m.showsFirstPage()
	if event.Kind == class.EventBoard && !showsFirstPage {
		m.applyBoardEvent(event)
		return
	}
	m.applyAndAnnounceEvent(event)
	if event.Kind.IsPrompt() {
		m.emitPromptChange(event.Kind)
	} else if event.Kind != class.EventBoard {
		m.emitStage()
	}
	// A board has no strokes before the start, so its whole page is as small as a change.
	if showsFirstPage && (event.Kind == class.EventBoard || !m.showsFirstPage()) {
		m.emitBoard()
	}
}

// SetFirstPage takes participant.Lifecycle.FirstPage, and emits the board if that changes the shown page.
func (m *Model) SetFirstPage(page class.FirstPage) {
	hasChanged := page != m.FirstPage
	m.FirstPage = page
	// Index is 0 until the first snapshot, because a class that waits for its start has class.EventSchedule.
	if hasChanged && !m.State.Lifecycle.HasStarted && m.State.Index > 0 {
		m.emitBoard()
	}
}

func (m *Model) showsFirstPage() bool { return m.FirstPage.IsNamed && !m.State.Lifecycle.HasStarted }

// getLayout returns a board whose current page is the shown one. It may lack the content of the pages.
func (m *Model) getLayout() *class.Board {
	if !m.showsFirstPage() {
		return &m.State.Board
	}
	layout, turn := &class.Board{}, m.FirstPage.GetTurn(&m.State.Board)
	class.CopyLayout(layout, &m.State.Board)
	layout.Apply(&turn)
	return layout
}

func (m *Model) applyAndAnnounceEvent(event *class.Event) {
	m.State.Apply(event)

	w := m.writer.BeginEvent("event")
	w.WriteInt("index", int64(event.Index))
	w.WriteInt("stampUs", int64(event.Stamp))
	w.WriteString("kind", GetName(eventNames, event.Kind))
	if event.Kind == class.EventRelease {
		w.WriteString("user", string(event.User))
		w.WriteString("reason", GetName(releaseReasonNames, event.Reason))
	}
	m.Emit(w.EndEvent())
}

// ApplyPage fills a missing page, and emits it if it is shown.
func (m *Model) ApplyPage(page *class.PageImage) error {
	err := m.State.ApplyPage(page)
	// A page's slide decides whether it can be the blank first page.
	if err == nil && (page.Page == m.State.Board.CurrentPage || m.showsFirstPage()) {
		m.emitBoard()
	}
	if err == nil && page.Page == class.PromptsPage {
		m.emitPrompts()
	}
	return err
}

func (m *Model) emitDraw(operation *class.BoardOperation) {
	// Points appended to an erased stroke stay hidden until an undo restores it.
	stroke := m.State.Board.FindVisibleStroke(operation.Page, operation.StrokeID)
	if stroke == nil {
		return
	}
	w := m.writer.BeginEvent("draw")
	writeStroke(w, "stroke", stroke, operation.Points)
	m.Emit(w.EndEvent())
}

// beginBoardEvent writes everything about the shown page but its strokes.
func (m *Model) beginBoardEvent(eventType string) *Writer {
	board := m.getLayout()
	w := m.writer.BeginEvent(eventType)
	w.WriteInt("page", int64(board.CurrentPage))
	w.WriteInt("pageCount", int64(board.GetPageCount()))
	w.BeginArray("deletedPages")
	for page := range uint16(board.GetPageCount()) {
		if board.IsPageDeleted(page) {
			w.WriteInt("", int64(page))
		}
	}
	w.EndArray()
	if board.GetInsertedPageCount() > 0 {
		w.BeginArray("pageOrder")
		for _, page := range board.ListPages() {
			w.WriteInt("", int64(page))
		}
		w.EndArray()
	}
	if board.HasGrid(board.CurrentPage) {
		w.WriteBool("hasGrid", true)
	}
	w.WriteBool("isLoading", m.State.Board.IsPageMissing(board.CurrentPage))
	if slide := m.State.Board.GetSlide(board.CurrentPage); slide.ID != 0 {
		w.BeginObject("slide")
		w.WriteInt("id", int64(slide.ID))
		w.WriteInt("width", int64(slide.Width))
		w.WriteInt("height", int64(slide.Height))
		w.EndObject()
	}
	return w
}

func (m *Model) emitBoard() {
	w := m.beginBoardEvent("board")
	w.BeginArray("strokes")
	for stroke := range m.State.Board.GetStrokes(m.getLayout().CurrentPage) {
		writeStroke(w, "", stroke, stroke.Points)
	}
	w.EndArray()
	m.Emit(w.EndEvent())
}

// EncodeSlideEvent returns the event that announces the image of a slide.
func EncodeSlideEvent(id class.SlideID) []byte {
	var w Writer
	w.BeginEvent("slide").WriteInt("id", int64(id))
	return w.EndEvent()
}

func writeStroke(w *Writer, key string, stroke *class.Stroke, points []class.Point) {
	w.BeginObject(key)
	w.WriteString("id", strconv.FormatUint(stroke.ID, 10))
	w.WriteInt("color", int64(stroke.Color))
	w.WriteInt("width", int64(stroke.Width))
	if stroke.IsHighlight {
		w.WriteBool("isHighlight", true)
	}
	writePoints(w, points)
	w.EndObject()
}

func writePoints(w *Writer, points []class.Point) {
	w.BeginArray("points")
	for _, point := range points {
		w.BeginArray("")
		w.WriteInt("", int64(point.X))
		w.WriteInt("", int64(point.Y))
		w.WriteInt("", int64(point.Pressure))
		w.EndArray()
	}
	w.EndArray()
}

func (m *Model) emitStage() {
	w := m.writer.BeginEvent("stage")
	w.BeginArray("slots")
	for slot, occupant := range &m.State.Stage {
		if occupant.User == "" {
			continue
		}
		w.BeginObject("")
		w.WriteInt("slot", int64(slot))
		w.WriteString("user", string(occupant.User))
		w.WriteString("name", occupant.Name)
		w.WriteBool("isSpeaking", occupant.Grant != 0)
		w.WriteInt("invitation", int64(occupant.Invitation))
		w.EndObject()
	}
	w.EndArray()
	m.Emit(w.EndEvent())
}
