package client

import (
	"context"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// Values of QuizPhase.
const (
	QuizOpen     = class.QuizOpen
	QuizClosed   = class.QuizClosed
	QuizRevealed = class.QuizRevealed
)

// OpenQuiz shows quiz to the class and returns its ID. Students learn which option is correct, counted from
// 1, only from EventQuizReveal. Only the teacher may call it.
func (c *Client) OpenQuiz(ctx context.Context, quiz Quiz, correct Choice) (EventIndex, error) {
	// The request outlives this call if ctx is canceled.
	answer, err := c.submitRequest(ctx, class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz.Clone(), Choice: correct})
	return answer.Index, err
}

// CloseQuiz closes the quiz with id if it is open. Only the teacher or a moderator may call it.
func (c *Client) CloseQuiz(ctx context.Context, id EventIndex) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: class.RequestCloseQuiz, QuizID: id})
	return err
}

// GetQuizResults returns the correct option and the answers so far. Only the teacher or a moderator may call it.
func (c *Client) GetQuizResults(ctx context.Context, id EventIndex) (QuizResults, error) {
	status, err := c.submitQuizRequest(ctx, class.Request{Kind: class.RequestReadQuiz, QuizID: id})
	if err == nil && status.Results.Correct == 0 {
		err = &RefusedError{Refusal: RefusalForbidden}
	}
	return status.Results, err
}

// AnswerQuiz records the student's answer to the quiz with id, as chosen at the current playout position. Only
// the first answer counts: another one gets RefusalAlreadyAnswered.
func (c *Client) AnswerQuiz(ctx context.Context, id EventIndex, choice Choice) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: choice})
	return err
}

// GetQuizAnswer returns the student's recorded answer from any session, or 0.
func (c *Client) GetQuizAnswer(ctx context.Context, id EventIndex) (Choice, error) {
	status, err := c.submitQuizRequest(ctx, class.Request{Kind: class.RequestReadQuiz, QuizID: id})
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

// DismissQuestions discards the waiting questions whose ID is at most through.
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
