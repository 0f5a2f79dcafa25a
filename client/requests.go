package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// ErrNotInvited reports that AcceptInvitation found no invitation, or that it ended before the grant.
var ErrNotInvited = errors.New("the client holds no invitation to the stage")

// RefusedError reports that floor control refused a request, which then had no effect.
type RefusedError struct {
	Refusal Refusal
}

var refusalDescriptions = map[Refusal]string{
	RefusalForbidden:      "the token's role does not permit it",
	RefusalInvalid:        "it is invalid",
	RefusalStageFull:      "all student slots are taken",
	RefusalAlreadyOnStage: "the user already holds a slot",
	RefusalNotOnStage:     "the user holds no slot",
	RefusalNoQuorum:       "floor control has no quorum",
	RefusalClassEnded:     "the class has ended",
	RefusalRateLimited:    "the client exceeded its request rate",
	RefusalBoardFull:      "the whiteboard is full",
	RefusalStorageFull:    "floor control is out of memory",

	RefusalQuizInProgress:   "the previous quiz is not revealed yet",
	RefusalClassFull:        "the class is full, and takes no requests from further students",
	RefusalAlreadyAnswered:  "the student has already chosen another option",
	RefusalTooManyQuestions: "the student asked less than 10 s ago, or has 10 questions waiting",
	RefusalLimitReached:     "the class has 200 quizzes, 10,000 waiting questions or 50,000 in all, or the student has asked 200",
	RefusalQuestionsPaused:  "questions are paused",
	RefusalQuestionTaken:    "the question no longer waits, or is in another moderator's batch",
	RefusalPageTaken:        "the page exists already",
	RefusalPageNotShown:     "students have not been shown the page",
}

func (e *RefusedError) Error() string {
	if description, isKnown := refusalDescriptions[e.Refusal]; isKnown {
		return "request refused: " + description
	}
	return fmt.Sprintf("request refused with code %d", e.Refusal)
}

// submitRequest returns the final answer. If ctx is canceled first, the request may still take effect.
func (c *Client) submitRequest(ctx context.Context, request class.Request) (class.Answer, error) {
	answers, submitted := make(chan class.Answer, 1), make(chan error, 1)
	err := c.callParticipant(ctx, func(now Instant) {
		if c.rejoin.isInProgress {
			submitted <- ErrRejoining
			return
		}
		if c.answers == nil {
			submitted <- ErrClassEnded
			return
		}
		sequence, err := c.participant.Submit(now, request)
		if err == nil {
			c.answers[sequence] = answers
		}
		submitted <- err
	})
	if err == nil {
		err = <-submitted
	}
	if err != nil {
		return class.Answer{}, err
	}
	answer, err := receiveValue(ctx, c, answers)
	switch {
	case answer.Outcome == class.OutcomeRefused:
		err = &RefusedError{Refusal: answer.Refusal}
	case answer.Outcome == class.OutcomePending:
		err = ErrRejoining
	case err == nil && answer.Outcome != class.OutcomeAccepted:
		// The channel was closed without an answer.
		err = ErrClassEnded
	}
	return answer, err
}

func (c *Client) submitCommand(ctx context.Context, kind class.RequestKind, user UserID) error {
	_, err := c.submitRequest(ctx, class.Request{Kind: kind, User: user})
	return err
}

// RaiseHand adds the student to the hand queue.
//
// Like every request method, it returns nil once the change is durable and a *RefusedError if there
// was no change. After any other error, such as that of ctx, the change may still happen.
func (c *Client) RaiseHand(ctx context.Context) error {
	return c.submitCommand(ctx, class.RequestRaiseHand, "")
}

// LowerHand removes the student from the hand queue.
func (c *Client) LowerHand(ctx context.Context) error {
	return c.submitCommand(ctx, class.RequestLowerHand, "")
}

// AcceptInvitation consents to the invitation of PhaseInvited, and returns once the student is on stage.
// It returns ErrNotInvited if that invitation ends first, even if another one follows at once.
func (c *Client) AcceptInvitation(ctx context.Context) error {
	var phase Phase
	var changed <-chan struct{}
	err := c.callParticipant(ctx, func(now Instant) {
		c.participant.Accept(now)
		phase, changed = c.watchPhase()
	})
	if err != nil {
		return err
	}
	if phase == PhaseInvited {
		if _, err := receiveValue(ctx, c, changed); err != nil {
			return err
		}
		phase, _ = c.watchPhase()
	}
	switch phase {
	case PhaseOnStage:
		return nil
	case PhaseEnded:
		return ErrClassEnded
	default:
		return ErrNotInvited
	}
}

// LeaveStage declines the student's invitation or gives up the slot.
func (c *Client) LeaveStage(ctx context.Context) error {
	return c.submitCommand(ctx, class.RequestLeave, "")
}

// InviteStudent reserves a slot for user. Only the teacher or a moderator may call it.
func (c *Client) InviteStudent(ctx context.Context, user UserID) error {
	return c.submitCommand(ctx, class.RequestInvite, user)
}

// DemoteStudent frees the slot of user. Only the teacher or a moderator may call it.
func (c *Client) DemoteStudent(ctx context.Context, user UserID) error {
	return c.submitCommand(ctx, class.RequestDemote, user)
}

// RemoveStudent disconnects user for at least a minute.
func (c *Client) RemoveStudent(ctx context.Context, user UserID) error {
	return c.submitCommand(ctx, class.RequestRemove, user)
}

// BanStudent disconnects user until UnbanStudent. Gateways still issue tickets, but every core and relay that has the ban
// refuses them. One that cannot get the class's bans sends only the teacher's audio.
func (c *Client) BanStudent(ctx context.Context, user UserID) error {
	return c.submitCommand(ctx, class.RequestBan, user)
}

// UnbanStudent ends a ban or a removal of user.
func (c *Client) UnbanStudent(ctx context.Context, user UserID) error {
	return c.submitCommand(ctx, class.RequestUnban, user)
}

// LowerAllHands empties the hand queue. Only the teacher or a moderator may call it.
func (c *Client) LowerAllHands(ctx context.Context) error {
	return c.submitCommand(ctx, class.RequestLowerAllHands, "")
}

// ListHands returns the hand queue without its first offset hands, and the queue's length when the listing began. It has
// every later hand that stays raised until it returns. Only the teacher or a moderator may call it.
func (c *Client) ListHands(ctx context.Context, offset int) (hands []Hand, handCount int, err error) {
	type result struct {
		answer class.Answer
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	listing, results, readCount := class.NewHandListing(uint32(offset)), make(chan result), uint32(0)
	startRead := func(request class.Request) uint32 {
		readCount++
		go func(readNumber uint32) {
			answer, err := c.submitRequest(ctx, request)
			answer.Sequence = readNumber
			select {
			case results <- result{answer, err}:
			case <-ctx.Done():
			}
		}(readCount)
		return readCount
	}
	for !listing.IsComplete() {
		listing.SubmitReads(startRead)
		page, err := receiveValue(ctx, c, results)
		if err = cmp.Or(err, page.err); err != nil {
			return nil, 0, err
		}
		if listing.AddPage(&page.answer); page.answer.Sequence == 1 {
			handCount = int(page.answer.HandCount)
		}
	}
	return listing.GetHands(), handCount, nil
}

// ListFirstHands returns the first page of the hand queue, and the queue's length. It takes one request, however long the queue is.
func (c *Client) ListFirstHands(ctx context.Context) (hands []Hand, handCount int, err error) {
	answer, err := c.submitRequest(ctx, class.Request{Kind: class.RequestListHands})
	return answer.Hands, int(answer.HandCount), err
}

// UpdateBoard applies operation and returns the index of its event. Only the teacher may call it.
func (c *Client) UpdateBoard(ctx context.Context, operation BoardOperation) (EventIndex, error) {
	// The request outlives this call if ctx is canceled.
	operation.Points = slices.Clone(operation.Points)
	answer, err := c.submitRequest(ctx, class.Request{Kind: class.RequestBoard, Board: operation})
	return answer.Index, err
}
