package class

import (
	"errors"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// Limits of a quiz.
const (
	MinOptionCount = 2
	MaxOptionCount = 6
	// MaxQuizSize bounds the bytes of a quiz's text and options together, so that it fits in one event.
	MaxQuizSize     = 940
	MinQuizDuration = 5 * time.Second
	MaxQuizDuration = time.Hour
)

// Errors of Request.Validate.
var (
	ErrQuizOptions  = errors.New("quiz must have 2 to 6 Options")
	ErrQuizSize     = errors.New("quiz fields Text and Options must have at most 940 bytes together")
	ErrQuizDuration = errors.New("quiz field Duration must be 0, or whole milliseconds from 5 s to 1 h")
	ErrChoice       = errors.New("request field Choice must be the number of an option, from 1")
)

// Choice is the number of an option, from 1. 0 means none.
type Choice uint8

// Quiz is what students see of a multiple-choice question.
type Quiz struct {
	Text    string
	Options []string
	// Duration is the class time from the opening to the close, or 0 if only a request closes the quiz.
	Duration time.Duration
}

// Clone returns a copy that shares no memory with q, or nil if q is nil.
func (q *Quiz) Clone() *Quiz {
	if q == nil {
		return nil
	}
	return &Quiz{Text: q.Text, Options: slices.Clone(q.Options), Duration: q.Duration}
}

// QuizResults is what students must not see while they can answer.
type QuizResults struct {
	Correct Choice
	// Counts holds the number of students who chose each option. Choice 1 is at index 0.
	Counts [MaxOptionCount]uint32
}

// QuizPhase is a quiz's position in its life cycle.
type QuizPhase uint8

// Quiz phases.
const (
	// QuizOpen takes answers.
	QuizOpen QuizPhase = iota + 1
	// QuizClosed takes only answers that were chosen before the close and are still in transit.
	QuizClosed
	// QuizRevealed takes no new answer, and has its Results.
	QuizRevealed
)

// QuizState is the newest quiz of a class. The zero value means that there has been none.
type QuizState struct {
	// ID is the index of the EventQuizOpen.
	ID    EventIndex
	Quiz  Quiz
	Phase QuizPhase
	// ClosesAt is the playout position from which an answer is late, or 0 while that is not known.
	ClosesAt timeline.ClassTime
	Results  QuizResults
}

// IsInProgress reports whether the quiz exists and is not revealed.
func (s *QuizState) IsInProgress() bool { return s.Phase == QuizOpen || s.Phase == QuizClosed }

// IsLate reports whether an answer that was chosen at the playout position is after the close.
func (s *QuizState) IsLate(position timeline.ClassTime) bool {
	return s.ClosesAt != 0 && position >= s.ClosesAt
}

// Apply applies event if it changes the quiz.
func (s *QuizState) Apply(event *Event) {
	switch {
	case event.Kind == EventQuizOpen:
		*s = QuizState{ID: event.Index, Quiz: *event.Quiz.Clone(), Phase: QuizOpen}
		if event.Quiz.Duration != 0 {
			s.ClosesAt = min(event.Stamp.Add(event.Quiz.Duration), MaxStamp)
		}
	case s.ID == 0:
	case event.Kind == EventQuizCancel:
		*s = QuizState{}
	case event.Kind == EventQuizClose:
		s.Phase = QuizClosed
		if !s.IsLate(event.Stamp) {
			s.ClosesAt = event.Stamp
		}
	case event.Kind == EventQuizReveal:
		s.Phase, s.Results = QuizRevealed, *event.Results
	case event.Kind == EventQuizExtend:
		s.ClosesAt = event.ClosesAt
	case event.Kind == EventQuizRecount:
		s.Results.Counts = *event.Counts
	}
}

// QuizStatus answers RequestAnswerQuiz and RequestReadQuiz.
type QuizStatus struct {
	// Choice is the student's recorded answer, or 0.
	Choice Choice
	// Results is zero for a student.
	Results QuizResults
}

func (q *Quiz) validate() error {
	if q == nil || len(q.Options) < MinOptionCount || len(q.Options) > MaxOptionCount {
		return ErrQuizOptions
	}
	size, isText := len(q.Text), isPlainText(q.Text)
	for _, option := range q.Options {
		size, isText = size+len(option), isText && isPlainText(option)
	}
	switch {
	case size > MaxQuizSize:
		return ErrQuizSize
	case !isText:
		return ErrText
	case q.Duration != 0 && (q.Duration < MinQuizDuration || q.Duration > MaxQuizDuration || q.Duration%time.Millisecond != 0):
		return ErrQuizDuration
	}
	return nil
}

func appendQuiz(dst []byte, quiz *Quiz) []byte {
	dst = codec.AppendUint(codec.AppendBytes(dst, quiz.Text), quiz.Duration/time.Millisecond)
	dst = codec.AppendUint(dst, len(quiz.Options))
	for _, option := range quiz.Options {
		dst = codec.AppendBytes(dst, option)
	}
	return dst
}

func readQuiz(reader *codec.Reader) *Quiz {
	quiz := &Quiz{Text: string(reader.ReadBytes(MaxQuizSize))}
	quiz.Duration = time.Duration(reader.ReadUint(uint64(MaxQuizDuration/time.Millisecond))) * time.Millisecond
	for range reader.ReadUint(MaxOptionCount) {
		quiz.Options = append(quiz.Options, string(reader.ReadBytes(MaxQuizSize)))
	}
	return quiz
}

func readChoice(reader *codec.Reader) Choice { return Choice(reader.ReadUint(MaxOptionCount)) }

func appendQuizResults(dst []byte, results *QuizResults) []byte {
	return appendCounts(codec.AppendUint(dst, results.Correct), &results.Counts)
}

func readQuizResults(reader *codec.Reader) QuizResults {
	return QuizResults{Correct: readChoice(reader), Counts: readCounts(reader)}
}

func appendCounts(dst []byte, counts *[MaxOptionCount]uint32) []byte {
	for _, count := range counts {
		dst = codec.AppendUint(dst, count)
	}
	return dst
}

func readCounts(reader *codec.Reader) (counts [MaxOptionCount]uint32) {
	for i := range counts {
		counts[i] = readUint32(reader)
	}
	return counts
}

func appendQuizState(dst []byte, state *QuizState) []byte {
	dst = appendQuiz(codec.AppendUint(dst, state.ID), &state.Quiz)
	return appendQuizResults(codec.AppendUint(codec.AppendUint(dst, state.Phase), state.ClosesAt), &state.Results)
}

func readQuizState(reader *codec.Reader) QuizState {
	return QuizState{
		ID: readIndex(reader), Quiz: *readQuiz(reader), Phase: QuizPhase(reader.ReadUint(uint64(QuizRevealed))),
		ClosesAt: readStamp(reader), Results: readQuizResults(reader),
	}
}
