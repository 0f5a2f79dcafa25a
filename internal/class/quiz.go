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
	// MaxMarks bounds Quiz.Marks and Quiz.Penalty.
	MaxMarks = 100 * OneMark
)

// RevealDelay is the least time from the end of a quiz's duration, or from its close, to its reveal. It covers the playout delay, one
// repetition of an answer, and its commit.
const RevealDelay = 3 * time.Second

// Errors of Request.Validate.
var (
	ErrQuizOptions  = errors.New("quiz must have 2 to 6 Options, or none if it is numeric")
	ErrQuizSize     = errors.New("quiz fields Text and Options must have at most 940 bytes together")
	ErrQuizDuration = errors.New("quiz field Duration must be 0, or whole milliseconds from 5 s to 1 h")
	ErrChoice       = errors.New("request field Choice must be the number of an option, from 1, or the quiz's kind of answer")
	ErrQuizKind     = errors.New("quiz field Kind must be single, multiple, numeric or poll")
	ErrQuizMarks    = errors.New("quiz fields Marks and Penalty must be from 0 to 100 marks, and 0 in a poll")
	ErrTolerance    = errors.New("request field Tolerance must be a number that is not negative, and requires a numeric quiz")
)

// QuizKind says what answers a quiz.
type QuizKind uint8

// Quiz kinds.
const (
	// QuizSingle has one correct option.
	QuizSingle QuizKind = iota
	// QuizMultiple takes a selection, which is correct only if it has exactly the correct options.
	QuizMultiple
	// QuizNumeric has no options. It takes a number, which is correct within a tolerance.
	QuizNumeric
	// QuizPoll takes one option, and is not scored.
	QuizPoll
)

// QuizKindNames holds the names in the HTTP API and the browser library.
var QuizKindNames = []string{QuizSingle: "single", QuizMultiple: "multiple", QuizNumeric: "numeric", QuizPoll: "poll"}

// Marks counts hundredths of a mark.
type Marks int64

// OneMark is the default value of a correct answer.
const OneMark Marks = 100

// ToFloat returns m in whole marks.
func (m Marks) ToFloat() float64 { return float64(m) / float64(OneMark) }

// Quiz is what students see of a question.
type Quiz struct {
	Text    string
	Options []string
	// Duration is the time to answer, which a device counts from when it shows the quiz. It is 0 if only a request
	// closes the quiz.
	Duration time.Duration
	Kind     QuizKind
	// A correct answer gains Marks, or OneMark if that is 0. A wrong answer loses Penalty, and a missing one loses nothing.
	Marks, Penalty Marks
}

// GetMarks returns what a correct answer gains, which is 0 in a poll.
func (q *Quiz) GetMarks() Marks {
	if q.Marks == 0 && q.Kind != QuizPoll {
		return OneMark
	}
	return q.Marks
}

// AcceptsChoice reports whether choice is a possible answer to q.
func (q *Quiz) AcceptsChoice(choice Choice) bool {
	switch q.Kind {
	case QuizMultiple:
		return choice.IsSelection() && (choice-selectionBase)>>len(q.Options) == 0
	case QuizNumeric:
		return choice.IsNumber()
	default:
		return choice.IsOption() && int(choice) <= len(q.Options)
	}
}

// Clone returns a copy that shares no memory with q, or nil if q is nil.
func (q *Quiz) Clone() *Quiz {
	if q == nil {
		return nil
	}
	clone := *q
	clone.Options = slices.Clone(q.Options)
	return &clone
}

// QuizResults is what students must not see while they can answer.
type QuizResults struct {
	// Correct is Ungraded in a poll.
	Correct Choice
	// Counts holds the number of students who chose each option. Choice 1 is at index 0.
	Counts [MaxOptionCount]uint32
	// Tolerance is 0, or the number by which a correct answer to a QuizNumeric can differ from Correct.
	Tolerance Choice
	// Totals is set only for a QuizMultiple or a QuizNumeric. GetTotals serves every kind.
	Totals QuizTotals
}

// QuizTotals counts the students who have answered a quiz.
type QuizTotals struct{ AnswerCount, CorrectCount uint32 }

// HasTotals reports whether Totals is in use, because it does not follow from Counts.
func (r *QuizResults) HasTotals() bool { return r.Correct > Ungraded }

// GetTotals returns the totals of a quiz of any kind.
func (r *QuizResults) GetTotals() (totals QuizTotals) {
	if r.HasTotals() {
		return r.Totals
	}
	for _, count := range r.Counts {
		totals.AnswerCount += count
	}
	if r.Correct.IsOption() {
		totals.CorrectCount = r.Counts[r.Correct-1]
	}
	return totals
}

// QuizPhase is a quiz's position in its life cycle.
type QuizPhase uint8

// Quiz phases.
const (
	// QuizOpen takes answers. At the end of its duration, a quiz passes directly to QuizRevealed.
	QuizOpen QuizPhase = iota + 1
	// QuizClosed follows RequestCloseQuiz. Devices offer the quiz no longer, and the answers in transit still count.
	QuizClosed
	// QuizRevealed has its Results. Further answers are late.
	QuizRevealed
)

// QuizState is the newest quiz of a class. The zero value means that there has been none.
type QuizState struct {
	// ID is the index of the EventQuizOpen.
	ID    EventIndex
	Quiz  Quiz
	Phase QuizPhase
	// ClosesAt is the stamp of the opening plus the duration, or that of an earlier close, or 0. It decides nothing: a replay, and a
	// device that has missed the opening, estimate the remaining time from it.
	ClosesAt timeline.ClassTime
	Results  QuizResults
}

// IsInProgress reports whether the quiz exists and is not revealed.
func (s *QuizState) IsInProgress() bool { return s.Phase == QuizOpen || s.Phase == QuizClosed }

// Apply applies event if it changes the quiz.
func (s *QuizState) Apply(event *Event) {
	switch {
	case event.Kind == EventQuizOpen:
		*s = QuizState{ID: event.Index, Quiz: *event.Quiz.Clone(), Phase: QuizOpen}
		s.startDuration(event.Stamp)
	case s.ID == 0:
	case event.Kind == EventQuizRestart:
		s.startDuration(event.Stamp)
	case event.Kind == EventQuizCancel:
		*s = QuizState{}
	case event.Kind == EventQuizClose:
		s.Phase = QuizClosed
		if s.ClosesAt == 0 || event.Stamp < s.ClosesAt {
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

func (s *QuizState) startDuration(start timeline.ClassTime) {
	if s.Quiz.Duration != 0 {
		s.ClosesAt = min(start.Add(s.Quiz.Duration), MaxStamp)
	}
}

// QuizStatus answers RequestAnswerQuiz and RequestReadQuiz.
type QuizStatus struct {
	// Choice is the student's recorded answer, or 0.
	Choice Choice
	// IsLate is set if that answer was committed after the reveal. It does not count until the teacher accepts it.
	IsLate bool
	// Results and LateAnswerCount are zero for a student. The count covers all quizzes of the class, without the accepted answers.
	Results         QuizResults
	LateAnswerCount uint32
}

func appendQuizStatus(dst []byte, status *QuizStatus) []byte {
	dst = appendQuizResults(appendBool(codec.AppendUint(dst, status.Choice), status.IsLate), &status.Results)
	return codec.AppendUint(dst, status.LateAnswerCount)
}

func readQuizStatus(reader *codec.Reader) *QuizStatus {
	return &QuizStatus{
		Choice: readChoice(reader), IsLate: readBool(reader), Results: readQuizResults(reader), LateAnswerCount: readUint32(reader),
	}
}

// validateKind checks the fields whose limits depend on q.Kind.
func (q *Quiz) validateKind() error {
	switch {
	case q == nil || q.Kind == QuizNumeric && len(q.Options) > 0,
		q.Kind != QuizNumeric && (len(q.Options) < MinOptionCount || len(q.Options) > MaxOptionCount):
		return ErrQuizOptions
	case q.Kind > QuizPoll:
		return ErrQuizKind
	case min(q.Marks, q.Penalty) < 0 || max(q.Marks, q.Penalty) > MaxMarks || q.Kind == QuizPoll && q.Marks+q.Penalty != 0:
		return ErrQuizMarks
	}
	return nil
}

// validateOpening checks a RequestOpenQuiz.
func (r *Request) validateOpening() error {
	if err := r.Quiz.validate(); err != nil {
		return err
	}
	if isPoll := r.Quiz.Kind == QuizPoll; isPoll && r.Choice != 0 || !isPoll && !r.Quiz.AcceptsChoice(r.Choice) {
		return ErrChoice
	}
	mantissa, _ := r.Tolerance.GetDecimal()
	if r.Tolerance != 0 && (r.Quiz.Kind != QuizNumeric || !r.Tolerance.IsNumber() || mantissa < 0) {
		return ErrTolerance
	}
	return nil
}

func (q *Quiz) validate() error {
	if err := q.validateKind(); err != nil {
		return err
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
	if quiz.Kind != QuizSingle || quiz.Marks != 0 || quiz.Penalty != 0 {
		dst = codec.AppendUint(codec.AppendUint(append(dst, extensionMarker, byte(quiz.Kind)), quiz.Marks), quiz.Penalty)
	}
	dst = codec.AppendUint(dst, len(quiz.Options))
	for _, option := range quiz.Options {
		dst = codec.AppendBytes(dst, option)
	}
	return dst
}

func readQuiz(reader *codec.Reader) *Quiz {
	quiz := &Quiz{Text: string(reader.ReadBytes(MaxQuizSize))}
	quiz.Duration = time.Duration(reader.ReadUint(uint64(MaxQuizDuration/time.Millisecond))) * time.Millisecond
	if readExtensionMarker(reader) {
		quiz.Kind = QuizKind(reader.ReadByteValue())
		quiz.Marks, quiz.Penalty = Marks(reader.ReadUint(uint64(MaxMarks))), Marks(reader.ReadUint(uint64(MaxMarks)))
	}
	for range reader.ReadUint(MaxOptionCount) {
		quiz.Options = append(quiz.Options, string(reader.ReadBytes(MaxQuizSize)))
	}
	return quiz
}

func appendQuizResults(dst []byte, results *QuizResults) []byte {
	dst = appendCounts(codec.AppendUint(dst, results.Correct), &results.Counts)
	if totals := results.Totals; results.HasTotals() {
		dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, results.Tolerance), totals.AnswerCount), totals.CorrectCount)
	}
	return dst
}

func readQuizResults(reader *codec.Reader) QuizResults {
	results := QuizResults{Correct: readChoice(reader), Counts: readCounts(reader)}
	if results.HasTotals() {
		results.Tolerance, results.Totals = readChoice(reader), QuizTotals{readUint32(reader), readUint32(reader)}
	}
	return results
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
