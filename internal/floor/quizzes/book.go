// Package quizzes holds the quizzes of one class, and each student's answers. The order of the log decides a quiz: an answer that is
// committed before the reveal counts, and a later one is stored as late until the teacher accepts it. A timer in log time causes the
// reveal. Methods return the events that follow from a decision, and the caller appends them to the class.
package quizzes

import (
	"cmp"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/logtime"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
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
	legacy.QuizRecord

	Kind      class.QuizKind   `cbor:"350,keyasint,omitempty"`
	Marks     class.Marks      `cbor:"351,keyasint,omitempty"`
	Penalty   class.Marks      `cbor:"352,keyasint,omitempty"`
	Tolerance class.Choice     `cbor:"353,keyasint,omitempty"`
	Totals    class.QuizTotals `cbor:"354,keyasint,omitzero"`

	// RevealTimer runs while the quiz is in progress, unless it is open and has no duration.
	RevealTimer logtime.Timer `cbor:"800,keyasint,omitzero"`
	// LateCount is the number of late answers that have not been accepted.
	LateCount uint32 `cbor:"801,keyasint,omitempty"`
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

// Book holds the quizzes of one class.
type Book struct {
	View
	state    *replicated.Class
	members  *roster.Roster
	register *attendance.Register
	// records is in order of opening.
	records []Record
}

// New returns a book without answers. records comes from TakeSnapshot, or is nil for a new class.
func New(state *replicated.Class, members *roster.Roster, register *attendance.Register, records []Record) *Book {
	b := &Book{state: state, members: members, register: register, records: records}
	for range records {
		b.answers = append(b.answers, newQuizAnswers(members))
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
func (b *Book) HasQuiz(id class.EventIndex) bool { return b.FindQuiz(id) >= 0 }

func (b *Book) getNewest() *Record { return &b.records[len(b.records)-1] }

// FindQuiz returns the index of the quiz id in the order of opening, or -1.
func (b *Book) FindQuiz(id class.EventIndex) int {
	return slices.IndexFunc(b.records, func(quiz Record) bool { return quiz.ID == id })
}

// AddQuiz records the quiz of request, and returns the event that must be appended next.
func (b *Book) AddQuiz(request *class.Request) (class.Event, class.Refusal) {
	if b.state.Head.Prompts.Quiz.IsInProgress() {
		return class.Event{}, class.RefusalQuizInProgress
	}
	if len(b.records) >= MaxCount {
		return class.Event{}, class.RefusalLimitReached
	}
	b.answers = append(b.answers, newQuizAnswers(b.members))
	b.records = append(b.records, Record{
		ID: b.state.Head.Index + 1, Text: request.Quiz.Text, Options: request.Quiz.Options, Correct: cmp.Or(request.Choice, class.Ungraded),
		Kind: request.Quiz.Kind, Marks: request.Quiz.Marks, Penalty: request.Quiz.Penalty, Tolerance: request.Tolerance,
	})
	return class.Event{Kind: class.EventQuizOpen, Quiz: request.Quiz}, 0
}

// CancelQuiz discards the record of the quiz in progress with its answers, and returns the event that must be appended next.
func (b *Book) CancelQuiz(id class.EventIndex) (class.Event, class.Refusal) {
	if current := &b.state.Head.Prompts.Quiz; current.ID != id || !current.IsInProgress() {
		return class.Event{}, class.RefusalInvalid
	}
	b.records = b.records[:len(b.records)-1]
	b.answers[len(b.records)].counted.clearChoices()
	b.answers = b.answers[:len(b.records)]
	return class.Event{Kind: class.EventQuizCancel}, 0
}

// GetQuizCount returns the number of quizzes, including one that is in progress.
func (b *Book) GetQuizCount() int { return len(b.records) }

// GetResults returns the results so far of the quiz with quizIndex.
func (b *Book) GetResults(quizIndex int) *class.QuizResults { return b.records[quizIndex].GetResults() }

// GetLegacyRecord implements legacy.Book.
func (b *Book) GetLegacyRecord(quizIndex int) (class.EventIndex, *legacy.QuizRecord) {
	return b.records[quizIndex].ID, &b.records[quizIndex].QuizRecord
}

// NewRecount returns the event that publishes the changed results of the revealed quiz with quizIndex.
func (b *Book) NewRecount(quizIndex int) class.Event {
	switch id, results := b.records[quizIndex].ID, b.GetResults(quizIndex); {
	case id != b.state.Head.Prompts.Quiz.ID:
		return class.Event{Kind: class.EventEarlierRecount, QuizID: id, Results: results}
	case results.HasTotals():
		return class.Event{Kind: class.EventQuizReveal, Results: results}
	default:
		return class.Event{Kind: class.EventQuizRecount, Counts: &results.Counts}
	}
}
