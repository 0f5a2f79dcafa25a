package legacy

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Book is the storage of quizzes and counted answers that the old and the current rules share. quizzes.Book implements it.
type Book interface {
	GetQuizCount() int
	FindQuiz(id class.EventIndex) (quizIndex int)
	GetLegacyRecord(quizIndex int) (class.EventIndex, *QuizRecord)
	GetResults(quizIndex int) *class.QuizResults
	AcceptsChoice(quizIndex int, choice class.Choice) bool
	GetChoice(quizIndex int, member roster.Index) class.Choice
	CountChoice(quizIndex int, member roster.Index, choice class.Choice)
	NewRecount(quizIndex int) class.Event
}

// QuizRecord holds the fields of a stored quiz that only the old rules use.
type QuizRecord struct {
	// ClosesAt is set when the next quiz opens.
	ClosesAt timeline.ClassTime `cbor:"6,keyasint,omitempty"`
	Timing   quizTiming         `cbor:"7,keyasint,omitzero"`
}

// Sheet is what the old rules store about one student beside the choices. It is zero unless an answer was delayed past a reveal.
type Sheet struct {
	// LateQuiz is the newest quiz for which an answer was refused after the reveal.
	LateQuiz class.EventIndex `cbor:"51,keyasint,omitempty"`
	// UnverifiedQuizzes holds the IDs of the quizzes whose answers have a timely receipt, and no proof so far.
	UnverifiedQuizzes []class.EventIndex `cbor:"200,keyasint,omitempty"`
	UnverifiedChoices []UnverifiedChoice `cbor:"540,keyasint,omitempty"`
	// Signer is nil unless a reveal has found the student at a silent node.
	Signer *Signer `cbor:"52,keyasint,omitempty"`
	// WaitingQuiz is the newest quiz for which a receipt has waited for the copy of the node that signed it, since WaitingSince.
	WaitingQuiz  class.EventIndex   `cbor:"273,keyasint,omitempty"`
	WaitingSince timeline.ClassTime `cbor:"274,keyasint,omitempty"`
}

func (s *Sheet) isEmpty() bool {
	return s.LateQuiz == 0 && s.WaitingQuiz == 0 && s.Signer == nil && len(s.UnverifiedQuizzes) == 0
}

func cloneSheet(sheet Sheet) Sheet {
	sheet.UnverifiedQuizzes, sheet.UnverifiedChoices = slices.Clone(sheet.UnverifiedQuizzes), slices.Clone(sheet.UnverifiedChoices)
	return sheet
}

// QuizCommand is a request about a quiz.
type QuizCommand struct {
	Request *class.Request
	Timing  CommandTiming
	// Cores are those of the class, as the sender knows them.
	Cores link.Cores
	// Author is meaningful only in a student's request.
	Author roster.Index
}

// Quizzes applies the old rules to the Book of one class.
type Quizzes struct {
	Sheets   roster.Column[Sheet]
	book     Book
	state    *replicated.Class
	members  *roster.Roster
	register *attendance.Register
	// recountedIDs lists each revealed quiz from an answer to it until TakeRecounts.
	recountedIDs []class.EventIndex
}

// NewQuizzes returns the old rules for book, without sheets.
func NewQuizzes(state *replicated.Class, members *roster.Roster, register *attendance.Register, book Book) *Quizzes {
	return &Quizzes{Sheets: roster.NewColumn(members, cloneSheet), book: book, state: state, members: members, register: register}
}

// RestoreSheet sets the sheet of member from a snapshot.
func (b *Quizzes) RestoreSheet(member roster.Index, sheet Sheet) {
	if !sheet.isEmpty() {
		*b.Sheets.Modify(member) = sheet
	}
}

// TakeUnverifiedAnswers passes each unverified answer to storeAnswer, and empties the sheets. Disk format 8 did not store the choice of
// such an answer, so its mark stays.
func (b *Quizzes) TakeUnverifiedAnswers(storeAnswer func(quizIndex int, member roster.Index, choice class.Choice)) {
	for member := range roster.Index(b.members.GetCount()) {
		sheet, remaining := b.Sheets.Get(member), Sheet{}
		if sheet.isEmpty() {
			continue
		}
		for _, id := range sheet.UnverifiedQuizzes {
			if quizIndex, choice := b.book.FindQuiz(id), sheet.FindUnverifiedChoice(id); quizIndex >= 0 && choice != 0 {
				storeAnswer(quizIndex, member, choice)
			} else {
				remaining.UnverifiedQuizzes = append(remaining.UnverifiedQuizzes, id)
			}
		}
		*b.Sheets.Modify(member) = remaining
	}
}

type identifiedRecord struct {
	ID class.EventIndex
	*QuizRecord
}

func (b *Quizzes) getRecord(quizIndex int) identifiedRecord {
	id, record := b.book.GetLegacyRecord(quizIndex)
	return identifiedRecord{ID: id, QuizRecord: record}
}

func (b *Quizzes) getNewest() identifiedRecord { return b.getRecord(b.book.GetQuizCount() - 1) }

// RecordOpening follows the addition of a quiz to the book, and precedes its event.
func (b *Quizzes) RecordOpening() {
	if previous := b.book.GetQuizCount() - 2; previous >= 0 && b.state.HasRules(replicated.RulesOfFormat3) {
		b.getRecord(previous).ClosesAt = b.getQuizClose(previous)
	}
	if b.state.HasRules(replicated.RulesOfFormat6) {
		b.getNewest().Timing.OpenedUnixSeconds = b.state.UnixSeconds
	}
	if b.state.HasRules(replicated.RulesOfFormat7) && b.state.UnixSeconds != 0 {
		b.getNewest().Timing.LogClock = &quizLogClock{}
	}
}

// DecidePhase returns the event that closes or reveals the quiz of command, which is zero if the quiz is not in the phase before that.
func (b *Quizzes) DecidePhase(command *QuizCommand) class.Event {
	request := command.Request
	switch quiz := &b.state.Head.Prompts.Quiz; {
	case quiz.ID != request.QuizID:
	case request.Kind == class.RequestCloseQuiz && quiz.Phase == class.QuizOpen:
		if b.state.HasRules(replicated.RulesOfFormat4) {
			timing := &b.getNewest().Timing
			timing.CloseIndex, timing.CloseRequestedAt = b.state.Head.Index+1, command.Timing.ArrivedAt
		}
		return class.Event{Kind: class.EventQuizClose}
	case request.Kind == class.RequestRevealQuiz && quiz.Phase == class.QuizClosed:
		b.selectSigners()
		return class.Event{Kind: class.EventQuizReveal, Results: b.book.GetResults(b.book.GetQuizCount() - 1)}
	}
	return class.Event{}
}
