package class

import (
	"slices"

	"zuhra.academy/classroom/internal/codec"
)

// Prompts is the text that a class shows beside the board: the newest quiz, the published question and the announcement.
// It travels as PromptsPage.
type Prompts struct {
	Quiz QuizState
	// Question is zero while none is published.
	Question Question
	Settings QuestionSettings
}

// settingsMarker precedes the Settings in encoded Prompts, which omit zero Settings. It exceeds the question's ID that otherwise follows.
const settingsMarker uint64 = 1 << 32

// Event kinds that change Prompts.
const (
	// EventQuizOpen shows Quiz. The event's index is the quiz's ID.
	EventQuizOpen EventKind = iota + 32
	// EventQuizClose follows RequestCloseQuiz. The end of a quiz's Duration has no event.
	EventQuizClose
	// EventQuizReveal carries Results. An answer that is committed after it is late. Results with Totals are
	// recounted by a further EventQuizReveal.
	EventQuizReveal
	// EventQuestionPublish shows Question, until the next one or EventQuestionHide.
	EventQuestionPublish
	EventQuestionHide
	// EventQuizCancel withdraws a quiz that is not revealed.
	EventQuizCancel
	// EventQuizExtend moves the close of an open quiz to ClosesAt. Like EventQuizRestart, it occurs only in the logs and recordings of
	// releases before disk format 10.
	EventQuizExtend
	// EventQuizRecount carries Counts that include the late answers which the teacher has accepted.
	EventQuizRecount
	// EventQuestionSettings replaces the announcement and the pause of questions with Settings.
	EventQuestionSettings
	// EventQuizRestart moves the close of an open quiz to its Duration after this event's stamp.
	EventQuizRestart
	// EventEarlierRecount carries the recounted Results of the revealed quiz QuizID, which a later quiz has replaced in Prompts.
	EventEarlierRecount
)

// Request kinds of quizzes and written questions.
const (
	// RequestOpenQuiz, from the teacher, opens Quiz, whose correct answer is Choice within Tolerance. A poll has neither.
	RequestOpenQuiz RequestKind = iota + 48
	// RequestCloseQuiz, from the teacher or a moderator, closes the quiz if it is open.
	RequestCloseQuiz
	// RequestRevealQuiz occurs only in logs before disk format 10, in which cores timed the quizzes.
	RequestRevealQuiz
	// RequestAnswerQuiz, from a student, records Choice.
	RequestAnswerQuiz
	// RequestReadQuiz reads a student's own answer or, for the teacher and moderators, the results so far.
	RequestReadQuiz
	// RequestAskQuestion, from a student, adds Text to the waiting questions. The receiving node sets Time.
	RequestAskQuestion
	// RequestListQuestions reads the waiting questions whose ID is above Question. It and the
	// following kinds come from the teacher or a moderator.
	RequestListQuestions
	// RequestPublishQuestion shows the waiting Question to the class.
	RequestPublishQuestion
	// RequestHideQuestion removes the published question from the class's view.
	RequestHideQuestion
	// RequestDismissQuestion discards the waiting Question, and RequestDismissQuestions also all earlier ones.
	RequestDismissQuestion
	RequestDismissQuestions
	// RequestCancelQuiz discards the quiz and its answers unless it is revealed.
	RequestCancelQuiz
)

// RequestAcceptLateAnswers comes from a gateway. It counts the late answer of User to the quiz, or all of them if User is empty.
const RequestAcceptLateAnswers RequestKind = 63

// IsPrompt reports whether an event of this kind changes Prompts.
func (k EventKind) IsPrompt() bool { return k >= EventQuizOpen && k <= EventEarlierRecount }

// IsQuiz reports whether a request of this kind concerns a quiz.
func (k RequestKind) IsQuiz() bool { return k >= RequestOpenQuiz && k <= RequestReadQuiz }

// IsQuestion reports whether a request of this kind concerns written questions.
func (k RequestKind) IsQuestion() bool {
	return k >= RequestAskQuestion && k <= RequestDismissQuestions
}

// Clone returns a copy that shares no memory with e.
func (e *Event) Clone() Event {
	clone := *e
	clone.Board.Points, clone.Quiz = slices.Clone(e.Board.Points), e.Quiz.Clone()
	if e.Results != nil {
		clone.Results = new(*e.Results)
	}
	if e.Counts != nil {
		clone.Counts = new(*e.Counts)
	}
	if e.Question != nil {
		clone.Question = new(*e.Question)
	}
	if e.Settings != nil {
		clone.Settings = new(*e.Settings)
	}
	return clone
}

// Apply applies event if it changes the prompts.
func (p *Prompts) Apply(event *Event) {
	p.Quiz.Apply(event)
	p.Question.Apply(event)
	if event.Kind == EventQuestionSettings {
		p.Settings = *event.Settings
	}
}

func (p *Prompts) isEmpty() bool {
	return p.Quiz.ID == 0 && p.Question.ID == 0 && p.Settings == QuestionSettings{}
}

func appendPrompts(dst []byte, prompts *Prompts) []byte {
	dst = appendQuizState(dst, &prompts.Quiz)
	if prompts.Settings != (QuestionSettings{}) {
		dst = appendQuestionSettings(codec.AppendUint(dst, settingsMarker), &prompts.Settings)
	}
	return appendQuestion(dst, &prompts.Question)
}

// DecodePrompts decodes exactly one image of PromptsPage.
func DecodePrompts(data []byte) (Prompts, error) {
	reader := codec.NewReader(data)
	prompts := readPrompts(&reader)
	if !isExhausted(&reader) {
		return Prompts{}, codec.ErrMalformed
	}
	return prompts, nil
}

func readPrompts(reader *codec.Reader) Prompts {
	prompts := Prompts{Quiz: readQuizState(reader)}
	if lookahead := *reader; lookahead.ReadUint(settingsMarker) == settingsMarker {
		*reader = lookahead
		prompts.Settings = readQuestionSettings(reader)
	}
	prompts.Question = readQuestion(reader)
	if prompts.Quiz.ID != 0 && prompts.Quiz.Quiz.validate() != nil {
		reader.Fail()
	}
	return prompts
}

// appendPromptEvent appends the fields of an event that changes Prompts, and nothing for any other.
func appendPromptEvent(dst []byte, event *Event) []byte {
	switch event.Kind {
	case EventQuizOpen:
		return appendQuiz(dst, event.Quiz)
	case EventQuizReveal:
		return appendQuizResults(dst, event.Results)
	case EventQuizExtend:
		return codec.AppendUint(dst, event.ClosesAt)
	case EventQuizRecount:
		return appendCounts(dst, event.Counts)
	case EventEarlierRecount:
		return appendQuizResults(codec.AppendUint(dst, event.QuizID), event.Results)
	case EventQuestionSettings:
		return appendQuestionSettings(dst, event.Settings)
	case EventQuestionPublish:
		return appendQuestion(dst, event.Question)
	default:
		return dst
	}
}

// readPromptEvent reads the fields of event, and reports whether it is a valid change of Prompts.
func readPromptEvent(reader *codec.Reader, event *Event) (isValid bool) {
	switch event.Kind {
	case EventQuizOpen:
		event.Quiz = readQuiz(reader)
		return event.Quiz.validate() == nil
	case EventQuizReveal:
		event.Results = new(readQuizResults(reader))
		return event.Results.Correct != 0
	case EventQuizExtend:
		event.ClosesAt = readStamp(reader)
		return event.ClosesAt != 0
	case EventQuizRecount:
		event.Counts = new(readCounts(reader))
		return true
	case EventEarlierRecount:
		event.QuizID, event.Results = readIndex(reader), new(readQuizResults(reader))
		return event.QuizID != 0 && event.Results.Correct != 0
	case EventQuestionSettings:
		event.Settings = new(readQuestionSettings(reader))
		return event.Settings.Announcement == "" || isPlainText(event.Settings.Announcement)
	case EventQuestionPublish:
		event.Question = new(readQuestion(reader))
		return event.Question.ID != 0 && event.Question.User != "" && isPlainText(event.Question.Text)
	default:
		return event.Kind.IsPrompt()
	}
}

// appendPromptRequest appends the fields of a request about a quiz or a question, and nothing for any other.
func appendPromptRequest(dst []byte, request *Request) []byte {
	if request.Kind.IsModeration() {
		return appendModerationRequest(dst, request)
	}
	switch request.Kind {
	case RequestOpenQuiz:
		if dst = codec.AppendUint(dst, request.Choice); request.Choice.IsNumber() {
			dst = codec.AppendUint(dst, request.Tolerance)
		}
		return appendQuiz(dst, request.Quiz)
	case RequestCloseQuiz, RequestRevealQuiz, RequestReadQuiz, RequestCancelQuiz:
		return codec.AppendUint(dst, request.QuizID)
	case RequestAnswerQuiz:
		return codec.AppendUint(codec.AppendUint(dst, request.QuizID), request.Choice)
	case RequestAcceptLateAnswers:
		return codec.AppendBytes(codec.AppendUint(dst, request.QuizID), request.User)
	case RequestAskQuestion, RequestFindStudents:
		return codec.AppendBytes(codec.AppendUint(dst, request.Time), request.Text)
	case RequestListQuestions, RequestPublishQuestion, RequestDismissQuestion, RequestDismissQuestions:
		return codec.AppendUint(dst, request.Question)
	default:
		return dst
	}
}

func readPromptRequest(reader *codec.Reader, request *Request) {
	if request.Kind.IsModeration() {
		readModerationRequest(reader, request)
	}
	switch request.Kind {
	case RequestOpenQuiz:
		request.Choice = readChoice(reader)
		if request.Choice.IsNumber() {
			request.Tolerance = readChoice(reader)
		}
		request.Quiz = readQuiz(reader)
	case RequestCloseQuiz, RequestRevealQuiz, RequestReadQuiz, RequestCancelQuiz:
		request.QuizID = readIndex(reader)
	case RequestAnswerQuiz:
		request.QuizID, request.Choice = readIndex(reader), readChoice(reader)
	case RequestAcceptLateAnswers:
		request.QuizID, request.User = readIndex(reader), UserID(reader.ReadBytes(MaxUserIDSize))
	case RequestAskQuestion, RequestFindStudents:
		request.Time, request.Text = readStamp(reader), string(reader.ReadBytes(MaxQuestionSize))
	case RequestListQuestions, RequestPublishQuestion, RequestDismissQuestion, RequestDismissQuestions:
		request.Question = QuestionID(readUint32(reader))
	}
}

// validatePrompt returns ErrRequestKind for a request that concerns neither a quiz nor a question.
func (r *Request) validatePrompt() error {
	if r.Kind.IsModeration() {
		return r.validateModeration()
	}
	switch r.Kind {
	case RequestOpenQuiz:
		return r.validateOpening()
	case RequestCloseQuiz, RequestRevealQuiz, RequestReadQuiz, RequestAnswerQuiz, RequestCancelQuiz, RequestAcceptLateAnswers:
		if r.QuizID == 0 {
			return ErrQuizID
		}
		if len(r.User) > MaxUserIDSize {
			return ErrUser
		}
		if r.Kind == RequestAnswerQuiz && !r.Choice.isAnswer() {
			return ErrChoice
		}
	case RequestAskQuestion:
		if len(r.Text) > MaxQuestionSize {
			return ErrQuestionSize
		}
		if !isPlainText(r.Text) {
			return ErrText
		}
	case RequestPublishQuestion, RequestDismissQuestion, RequestDismissQuestions:
		if r.Question == 0 {
			return ErrQuestionID
		}
	case RequestListQuestions, RequestHideQuestion:
	default:
		return ErrRequestKind
	}
	return nil
}
