package client

import (
	"context"
	"errors"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// Values of QuizPhase.
const (
	QuizOpen     = class.QuizOpen
	QuizClosed   = class.QuizClosed
	QuizRevealed = class.QuizRevealed
)

// Values of QuizKind.
const (
	QuizSingle   = class.QuizSingle
	QuizMultiple = class.QuizMultiple
	QuizNumeric  = class.QuizNumeric
	QuizPoll     = class.QuizPoll
)

const (
	// OneMark is the default of Quiz.Marks.
	OneMark = class.OneMark
	// Ungraded is the QuizResults.Correct of a poll.
	Ungraded = class.Ungraded
)

// SelectOptions returns the answer to a QuizMultiple that selects options, which count from 1.
func SelectOptions(options ...int) Choice { return class.SelectOptions(options...) }

// ParseNumber returns the answer to a QuizNumeric that a person has typed, as in "9.81", "9,81" or "6.6e-34",
// with the digits of any script.
func ParseNumber(text string) (Choice, error) { return class.ParseNumber(text) }

// OpenQuiz shows quiz to the class and returns its ID. Students learn the correct answer, which is 0 for a QuizPoll, only from
// EventQuizReveal. Only the teacher may call it.
func (c *Client) OpenQuiz(ctx context.Context, quiz Quiz, correct Choice) (EventIndex, error) {
	// The request outlives this call if ctx is canceled.
	answer, err := c.submitRequest(ctx, class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz.Clone(), Choice: correct})
	return answer.Index, err
}

// OpenNumericQuiz is OpenQuiz for a QuizNumeric, in which an answer within tolerance of correct is correct. Both come from ParseNumber.
func (c *Client) OpenNumericQuiz(ctx context.Context, quiz Quiz, correct, tolerance Choice) (EventIndex, error) {
	quiz.Kind = QuizNumeric
	answer, err := c.submitRequest(ctx,
		class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz.Clone(), Choice: correct, Tolerance: tolerance})
	return answer.Index, err
}

// CloseQuiz closes the quiz with id if it is open. Only the teacher or a moderator may call it.
func (c *Client) CloseQuiz(ctx context.Context, id EventIndex) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: class.RequestCloseQuiz, QuizID: id})
	return err
}

// GetQuizResults returns the correct answer and the answers so far. Only the teacher or a moderator may call it.
func (c *Client) GetQuizResults(ctx context.Context, id EventIndex) (QuizResults, error) {
	status, err := c.submitQuizRequest(ctx, class.Request{Kind: class.RequestReadQuiz, QuizID: id})
	if err == nil && status.Results.Correct == 0 {
		err = &RefusedError{Refusal: RefusalForbidden}
	}
	return status.Results, err
}

// ErrLateAnswer reports an answer that was committed after its quiz's reveal. It is stored, and counts once the teacher accepts it.
var ErrLateAnswer = errors.New("the answer is stored as late, and is not scored unless the teacher accepts it")

// AnswerQuiz records the student's answer to the quiz with id. It returns nil if the answer counts, and ErrLateAnswer if it is stored as
// late. Only the first answer is stored: another one gets RefusalAlreadyAnswered.
//
// The client does not enforce Quiz.Duration. A program that shows the quiz to a person counts it from EventQuizOpen.
func (c *Client) AnswerQuiz(ctx context.Context, id EventIndex, choice Choice) error {
	_, err := c.submitStudentQuizRequest(ctx, class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: choice})
	return err
}

// GetQuizAnswer returns the student's stored answer from any session, or 0. A late answer comes with ErrLateAnswer.
func (c *Client) GetQuizAnswer(ctx context.Context, id EventIndex) (Choice, error) {
	return c.submitStudentQuizRequest(ctx, class.Request{Kind: class.RequestReadQuiz, QuizID: id})
}

func (c *Client) submitStudentQuizRequest(ctx context.Context, request class.Request) (Choice, error) {
	status, err := c.submitQuizRequest(ctx, request)
	if err == nil && status.IsLate {
		err = ErrLateAnswer
	}
	return status.Choice, err
}

func (c *Client) submitQuizRequest(ctx context.Context, request class.Request) (class.QuizStatus, error) {
	answer, err := c.submitRequest(ctx, request)
	if answer.Quiz == nil {
		return class.QuizStatus{}, err
	}
	return *answer.Quiz, err
}

// AskQuestion sends the student's question to the teacher and the moderators.
func (c *Client) AskQuestion(ctx context.Context, text string) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: class.RequestAskQuestion, Text: text})
	return err
}

// ListQuestions returns one page of the waiting questions whose ID is above after. Like the methods below, it is for
// the teacher and moderators. To invite an author, pass Question.User to InviteStudent.
func (c *Client) ListQuestions(ctx context.Context, after QuestionID) (QuestionPage, error) {
	answer, err := c.submitRequest(ctx, class.Request{Kind: class.RequestListQuestions, Question: after})
	if answer.Questions == nil {
		return QuestionPage{}, err
	}
	return *answer.Questions, err
}

// PublishQuestion shows a waiting question and its author's name to the class, and removes it from the list.
func (c *Client) PublishQuestion(ctx context.Context, id QuestionID) error {
	return c.submitQuestionRequest(ctx, class.RequestPublishQuestion, id)
}

// HideQuestion removes the published question from the class's view.
func (c *Client) HideQuestion(ctx context.Context) error {
	return c.submitQuestionRequest(ctx, class.RequestHideQuestion, 0)
}

// DismissQuestion discards a waiting question.
func (c *Client) DismissQuestion(ctx context.Context, id QuestionID) error {
	return c.submitQuestionRequest(ctx, class.RequestDismissQuestion, id)
}

// DismissQuestions discards the waiting questions whose ID is at most through. A moderator's call spares the shortlist, and other
// moderators' batches.
func (c *Client) DismissQuestions(ctx context.Context, through QuestionID) error {
	return c.submitQuestionRequest(ctx, class.RequestDismissQuestions, through)
}

func (c *Client) submitQuestionRequest(ctx context.Context, kind class.RequestKind, id QuestionID) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: kind, Question: id})
	return err
}

// GetAttendance reads the attendance and scores of a class, also after its end. token is an admin's, or that of the
// class's teacher or a moderator. An id of 0 selects the newest class with className. Of options it uses HTTPClient.
func GetAttendance(ctx context.Context, gatewayURL, token, className string, id ClassID, options Options) (Attendance, error) {
	apiClient := api.Client{GatewayURL: gatewayURL, HTTPClient: options.HTTPClient, AdminToken: token}
	return apiClient.GetAttendance(ctx, className, id)
}

// GetLateAnswers reads the late answers of a class. Its arguments are those of GetAttendance.
func GetLateAnswers(ctx context.Context, gatewayURL, token, className string, id ClassID, options Options) (LateAnswers, error) {
	apiClient := api.Client{GatewayURL: gatewayURL, HTTPClient: options.HTTPClient, AdminToken: token}
	return apiClient.GetLateAnswers(ctx, className, id)
}

// AcceptLateAnswers makes one or all late answers to a quiz count, until the class is archived. token is an admin's or the teacher's.
// The other arguments are those of GetAttendance.
func AcceptLateAnswers(
	ctx context.Context, gatewayURL, token, className string, id ClassID, acceptance LateAnswerAcceptance, options Options,
) error {
	apiClient := api.Client{GatewayURL: gatewayURL, HTTPClient: options.HTTPClient, AdminToken: token}
	return apiClient.AcceptLateAnswers(ctx, className, id, acceptance)
}
