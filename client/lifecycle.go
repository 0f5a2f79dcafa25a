package client

import (
	"context"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
)

// Values of ClassState.
const (
	ClassConnecting  = participant.ClassConnecting
	ClassUnreachable = participant.ClassUnreachable
	ClassWaiting     = participant.ClassWaiting
	ClassLive        = participant.ClassLive
	ClassAway        = participant.ClassAway
	ClassFull        = participant.ClassFull
)

// Further values of EventKind and ReleaseReason.
const (
	EventSchedule       = class.EventSchedule
	EventStart          = class.EventStart
	EventHandsLowered   = class.EventHandsLowered
	EventQuizCancel     = class.EventQuizCancel
	EventQuizRecount    = class.EventQuizRecount
	EventEarlierRecount = class.EventEarlierRecount
	ReleaseTeacherAway  = class.ReleaseTeacherAway
)

// StartClass starts a class that has a scheduled start. Until then the teacher's frames are not sent.
func (c *Client) StartClass(ctx context.Context) error {
	return c.submitCommand(ctx, class.RequestStart, "")
}

// EndClass ends the class for everyone. Only the teacher may call it.
func (c *Client) EndClass(ctx context.Context) error {
	return c.callGateway(ctx, func(gateway *api.Client) error { return gateway.EndClassByID(ctx, c.GetClass().Name, c.GetClass().ID) })
}

// IsHandRaised reads whether the student is in the hand queue. An earlier session may have raised the hand, and
// EventHandsLowered may have lowered it.
func (c *Client) IsHandRaised(ctx context.Context) (bool, error) {
	answer, err := c.submitRequest(ctx, class.Request{Kind: class.RequestReadHand})
	return len(answer.Hands) > 0, err
}

// FindStudents returns the first students who have joined and whose name or ID contains query, in any letter case. Only the
// teacher or a moderator may call it. A query that is blank, or exceeds the 255 bytes of an ID, is an error.
func (c *Client) FindStudents(ctx context.Context, query string) (students []Hand, hasMore bool, err error) {
	answer, err := c.submitRequest(ctx, class.Request{Kind: class.RequestFindStudents, Text: query})
	return answer.Hands, answer.RemainingHands.After != 0, err
}

// ListBans returns the banned students in order of ID. Only the teacher or a moderator may call it.
func (c *Client) ListBans(ctx context.Context) (banned []Hand, err error) {
	for request := (class.Request{Kind: class.RequestListBans}); ; request.User = banned[len(banned)-1].User {
		answer, err := c.submitRequest(ctx, request)
		banned = append(banned, answer.Hands...)
		if err != nil || answer.RemainingHands.After == 0 {
			return banned, err
		}
	}
}

// CancelQuiz withdraws a quiz that is not revealed, and discards its answers. Only the teacher or a moderator may call it.
func (c *Client) CancelQuiz(ctx context.Context, id EventIndex) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: class.RequestCancelQuiz, QuizID: id})
	return err
}

// SetProxiedAudience adds counts to the audience that the teacher is shown, for a moderator's client that passes the
// class on to students.
func (c *Client) SetProxiedAudience(viewerCount, onTimeCount int) error {
	return c.callParticipant(context.Background(), func(Instant) {
		c.participant.SetProxiedAudience(uint32(viewerCount), uint32(onTimeCount))
	})
}
