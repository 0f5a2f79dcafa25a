package client

import (
	"context"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

// Values of QuestionView, QuestionOrder, QuestionStatus and LinkQuality.
const (
	ViewAll       = class.ViewAll
	ViewBatch     = class.ViewBatch
	ViewShortlist = class.ViewShortlist

	OrderMostAsked = class.OrderMostAsked
	OrderOldest    = class.OrderOldest
	OrderNewest    = class.OrderNewest

	QuestionWaiting     = class.QuestionWaiting
	QuestionShortlisted = class.QuestionShortlisted
	QuestionAnswered    = class.QuestionAnswered
	QuestionPublished   = class.QuestionPublished
	QuestionDismissed   = class.QuestionDismissed

	LinkUnknown = class.LinkUnknown
	LinkGood    = class.LinkGood
	LinkFair    = class.LinkFair
	LinkPoor    = class.LinkPoor
)

// QuestionQuery selects groups of equal waiting questions. The zero value selects all, the most asked first.
type QuestionQuery struct {
	View  QuestionView
	Order QuestionOrder
	// Text, unless it is empty, must be a part of the question, in any letter case.
	Text string
	// Offset is the number of groups to skip.
	Offset uint32
}

// ListOwnQuestions returns one page of the student's questions whose ID is above after, with their statuses and replies.
func (c *Client) ListOwnQuestions(ctx context.Context, after QuestionID) (QuestionList, error) {
	return c.readQuestionList(ctx, class.Request{Kind: class.RequestListOwnQuestions, Question: after})
}

// ListQuestionGroups returns one page of the groups that query selects. Like the methods below, it is for the teacher and moderators.
func (c *Client) ListQuestionGroups(ctx context.Context, query QuestionQuery) (QuestionList, error) {
	return c.readQuestionList(ctx,
		class.Request{Kind: class.RequestListQuestionGroups, View: query.View, Order: query.Order, Text: query.Text, Offset: query.Offset})
}

func (c *Client) readQuestionList(ctx context.Context, request class.Request) (QuestionList, error) {
	answer, err := c.submitRequest(ctx, request)
	if answer.QuestionList == nil {
		return QuestionList{}, err
	}
	return *answer.QuestionList, err
}

// ClaimQuestions fills the caller's batch to 10 groups that nobody else holds, and keeps it for 60 s. ViewBatch lists it.
func (c *Client) ClaimQuestions(ctx context.Context) error {
	return c.submitQuestionRequest(ctx, class.RequestClaimQuestions, 0)
}

// ReplyToQuestion sends text to the author of a waiting question. Like the three methods on groups, it fails with RefusalQuestionTaken
// if the question no longer waits or, unless the caller is the teacher, is in another moderator's batch.
func (c *Client) ReplyToQuestion(ctx context.Context, id QuestionID, text string) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: class.RequestReplyToQuestion, Question: id, Text: text})
	return err
}

// ReplyToGroup sends text to every author in the group of the question with id.
func (c *Client) ReplyToGroup(ctx context.Context, id QuestionID, text string) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: class.RequestReplyToGroup, Question: id, Text: text})
	return err
}

// PublishGroup is PublishQuestion that also closes the rest of the question's group.
func (c *Client) PublishGroup(ctx context.Context, id QuestionID) error {
	return c.submitQuestionRequest(ctx, class.RequestPublishGroup, id)
}

// DismissGroup closes the group of the question with id, without a reply.
func (c *Client) DismissGroup(ctx context.Context, id QuestionID) error {
	return c.submitQuestionRequest(ctx, class.RequestDismissGroup, id)
}

// ShortlistGroup passes the group of the question with id to the teacher, who lists it with ViewShortlist.
func (c *Client) ShortlistGroup(ctx context.Context, id QuestionID) error {
	return c.submitQuestionRequest(ctx, class.RequestShortlistGroup, id)
}

// PauseQuestions refuses new questions with RefusalQuestionsPaused until ResumeQuestions.
func (c *Client) PauseQuestions(ctx context.Context) error {
	return c.submitQuestionRequest(ctx, class.RequestPauseQuestions, 0)
}

// ResumeQuestions ends PauseQuestions.
func (c *Client) ResumeQuestions(ctx context.Context) error {
	return c.submitQuestionRequest(ctx, class.RequestResumeQuestions, 0)
}

// SetAnnouncement pins text on every screen. An empty text removes the announcement.
func (c *Client) SetAnnouncement(ctx context.Context, text string) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: class.RequestAnnounce, Text: text})
	return err
}

// ListHandDetails returns one page of the hand queue without its first offset hands, and the detail of each hand.
func (c *Client) ListHandDetails(ctx context.Context, offset int) ([]Hand, []HandDetail, error) {
	answer, err := c.submitRequest(ctx, class.Request{Kind: class.RequestListHands, Offset: uint32(offset)})
	return answer.Hands, answer.HandDetails, err
}

// GetQuestions reads all questions of a class with their replies. Its arguments are those of GetAttendance. With a student's token
// it reads that student's own questions, after the class's end.
func GetQuestions(ctx context.Context, gatewayURL, token, className string, id ClassID, options Options) ([]QuestionRecord, error) {
	apiClient := api.Client{GatewayURL: gatewayURL, HTTPClient: options.HTTPClient, AdminToken: token}
	return apiClient.GetQuestions(ctx, className, id)
}
