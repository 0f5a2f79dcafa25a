// Package quizzes holds the quizzes of one class, and each student's answers. It decides whether an answer was in time, and when a quiz
// closes and is revealed. Methods return the events that follow from a decision, and the caller appends them to the class.
package quizzes

import (
	"cmp"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// MaxCount bounds the quizzes of one class.
const MaxCount = 200

// Record is a quiz with its results. Only floor control has the results before EventQuizReveal.
type Record struct {
	ID      class.EventIndex             `cbor:"1,keyasint"`
	Text    string                       `cbor:"2,keyasint"`
	Options []string                     `cbor:"3,keyasint"`
	Correct class.Choice                 `cbor:"4,keyasint"`
	Counts  [class.MaxOptionCount]uint32 `cbor:"5,keyasint"`
	// ClosesAt is set when the next quiz opens.
	ClosesAt timeline.ClassTime `cbor:"6,keyasint,omitempty"`
	Timing   quizTiming         `cbor:"7,keyasint,omitzero"`

	Kind      class.QuizKind   `cbor:"350,keyasint,omitempty"`
	Marks     class.Marks      `cbor:"351,keyasint,omitempty"`
	Penalty   class.Marks      `cbor:"352,keyasint,omitempty"`
	Tolerance class.Choice     `cbor:"353,keyasint,omitempty"`
	Totals    class.QuizTotals `cbor:"354,keyasint,omitzero"`
}

// GetQuiz returns the quiz without its duration.
func (r *Record) GetQuiz() *class.Quiz {
	return &class.Quiz{Text: r.Text, Options: r.Options, Kind: r.Kind, Marks: r.Marks, Penalty: r.Penalty}
}

// GetResults returns the results so far.
func (r *Record) GetResults() *class.QuizResults {
	return &class.QuizResults{Correct: r.Correct, Counts: r.Counts, Tolerance: r.Tolerance, Totals: r.Totals}
}

func (r *Record) countChoice(choice class.Choice) {
	for index := range r.Options {
		if choice.HasOption(index + 1) {
			r.Counts[index]++
		}
	}
	if results := r.GetResults(); results.HasTotals() {
		r.Totals.AnswerCount++
		if results.IsCorrect(choice) {
			r.Totals.CorrectCount++
		}
	}
}

// ScoreChoice returns the marks that choice gains or, if they are negative, loses. Only a correct answer gains any.
func (r *Record) ScoreChoice(choice class.Choice) class.Marks {
	switch {
	case choice == 0:
		return 0
	case r.GetResults().IsCorrect(choice):
		return r.GetQuiz().GetMarks()
	default:
		return -r.Penalty
	}
}

// Command is a request about a quiz.
type Command struct {
	Request *class.Request
	Timing  CommandTiming
	// Cores are those of the class, as the sender knows them.
	Cores link.Cores
	// Author is meaningful only in a student's request.
	Author roster.Index
}

// Book holds the quizzes of one class.
type Book struct {
	View
	state    *replicated.Class
	members  *roster.Roster
	register *attendance.Register
	// records is in order of opening.
	records []Record
	// recountedIDs lists each revealed quiz from an answer to it until TakeRecounts.
	recountedIDs []class.EventIndex
}

// New returns a book without answers. records comes from TakeSnapshot, or is nil for a new class.
func New(state *replicated.Class, members *roster.Roster, register *attendance.Register, records []Record) *Book {
	b := &Book{View: View{sheets: roster.NewColumn(members, cloneSheet)}, state: state, members: members, register: register,
		records: records}
	for range records {
		b.choices = append(b.choices, newChoiceColumn(members))
	}
	return b
}

// TakeSnapshot returns the stored form of the book without its answers, which is valid until its next change.
func (b *Book) TakeSnapshot() []Record { return b.records }

// CheckRestored returns an error if the restored book does not match the class's events.
func (b *Book) CheckRestored() error {
	if id := b.state.Head.Prompts.Quiz.ID; id != 0 && (len(b.records) == 0 || b.getNewest().ID != id) {
		return fmt.Errorf("quiz %d has no record", id)
	}
	return nil
}

// ListFinishedQuizzes omits a quiz that can still be answered. The result is valid until the book's next change.
func (b *Book) ListFinishedQuizzes() []Record {
	if b.state.Head.Prompts.Quiz.IsInProgress() && !b.state.Head.Ended {
		return b.records[:len(b.records)-1]
	}
	return b.records
}

// HasQuiz reports whether the quiz id has opened, and was not cancelled.
func (b *Book) HasQuiz(id class.EventIndex) bool { return b.findQuiz(id) >= 0 }

func (b *Book) getNewest() *Record { return &b.records[len(b.records)-1] }

// findQuiz returns the index of the quiz id in quizzes, or -1.
func (b *Book) findQuiz(id class.EventIndex) int {
	return slices.IndexFunc(b.records, func(quiz Record) bool { return quiz.ID == id })
}

// StartQuiz records the quiz of request, and returns the event that must be appended next.
func (b *Book) StartQuiz(request *class.Request) (class.Event, class.Refusal) {
	if b.state.Head.Prompts.Quiz.IsInProgress() {
		return class.Event{}, class.RefusalQuizInProgress
	}
	if len(b.records) >= MaxCount {
		return class.Event{}, class.RefusalLimitReached
	}
	if count := len(b.records); count > 0 && b.state.HasRules(replicated.RulesOfFormat3) {
		b.records[count-1].ClosesAt = b.getQuizClose(count - 1)
	}
	b.choices = append(b.choices, newChoiceColumn(b.members))
	b.records = append(b.records, Record{
		ID: b.state.Head.Index + 1, Text: request.Quiz.Text, Options: request.Quiz.Options, Correct: cmp.Or(request.Choice, class.Ungraded),
		Kind: request.Quiz.Kind, Marks: request.Quiz.Marks, Penalty: request.Quiz.Penalty, Tolerance: request.Tolerance,
	})
	if b.state.HasRules(replicated.RulesOfFormat6) {
		b.getNewest().Timing.OpenedUnixSeconds = b.state.UnixSeconds
	}
	if b.state.HasRules(replicated.RulesOfFormat7) && b.state.UnixSeconds != 0 {
		b.getNewest().Timing.LogClock = &quizLogClock{}
	}
	return class.Event{Kind: class.EventQuizOpen, Quiz: request.Quiz}, 0
}

// CancelQuiz discards the record of the quiz in progress with its answers, and returns the event that must be appended next.
func (b *Book) CancelQuiz(id class.EventIndex) (class.Event, class.Refusal) {
	if current := &b.state.Head.Prompts.Quiz; current.ID != id || !current.IsInProgress() {
		return class.Event{}, class.RefusalInvalid
	}
	b.records = b.records[:len(b.records)-1]
	b.choices[len(b.records)].clearChoices()
	b.choices = b.choices[:len(b.records)]
	return class.Event{Kind: class.EventQuizCancel}, 0
}

// DecidePhase returns the event that closes or reveals the quiz of command, which is zero if the
// quiz is not in the phase before that.
func (b *Book) DecidePhase(command *Command) class.Event {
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
		return class.Event{Kind: class.EventQuizReveal, Results: b.getNewest().GetResults()}
	}
	return class.Event{}
}
