package history

import (
	"time"

	"zuhra.academy/classroom/client"
)

// Operation names the client method of a Request.
type Operation string

// Values of Operation.
const (
	UpdateBoard      Operation = "UpdateBoard"
	RaiseHand        Operation = "RaiseHand"
	LowerHand        Operation = "LowerHand"
	LowerAllHands    Operation = "LowerAllHands"
	ListHands        Operation = "ListHands"
	Invite           Operation = "InviteStudent"
	Accept           Operation = "AcceptInvitation"
	Demote           Operation = "DemoteStudent"
	Leave            Operation = "LeaveStage"
	Ban              Operation = "BanStudent"
	Unban            Operation = "UnbanStudent"
	OpenQuiz         Operation = "OpenQuiz"
	CloseQuiz        Operation = "CloseQuiz"
	AnswerQuiz       Operation = "AnswerQuiz"
	AskQuestion      Operation = "AskQuestion"
	Reply            Operation = "ReplyToQuestion"
	ListOwnQuestions Operation = "ListOwnQuestions"
	// Mute spans from SetMuted(true) to SetMuted(false) or to the end of the student's turn.
	Mute Operation = "SetMuted"
)

// Outcome is the result of a Request.
type Outcome string

// Values of Outcome.
const (
	Accepted Outcome = "accepted"
	Refused  Outcome = "refused"
	Unknown  Outcome = "unknown"
)

// AppendOnlyPageCount is the number of pages, from page 0, on which the workload never erases, undoes or clears.
const AppendOnlyPageCount = 3

// ReplayedPage is the page that each class shows last.
const ReplayedPage = 0

// InsertionPage is the page behind which the workload inserts pages.
const InsertionPage = 1

// QuizDuration is the duration of every quiz of the workload.
const QuizDuration = 5 * time.Second

// Without a fault, the reveal follows the end of the duration, or the close, by MinRevealDelay to MaxRevealDelay.
const (
	MinRevealDelay = 3 * time.Second
	MaxRevealDelay = 4 * time.Second
)

// Request is one call of a client method and its result.
type Request struct {
	Operation  Operation
	Session    int32
	Start, End Time
	Outcome    Outcome
	Refusal    client.Refusal
	Error      string
	// User is the student whom the request concerns.
	User client.UserID
	// Index is the event of an UpdateBoard, the ID of a quiz, or the invitation of a Mute.
	Index    client.EventIndex
	Page     uint16
	StrokeID uint64
	Digest   uint32
	// StrokeDigest covers all draws so far of a stroke that has several, and is 0 otherwise.
	StrokeDigest uint32
	// Kind and IsInsertion are those of an UpdateBoard.
	Kind        client.BoardOperationKind
	IsInsertion bool
	Choice      client.Choice
	// LastPublished is the capture time of the last frame that the session had offered to its client before an Accept.
	LastPublished Time
	// Position is the student's playout position just before AnswerQuiz.
	Position client.ClassTime
	// IsLate is set if an accepted AnswerQuiz was stored as late.
	IsLate bool
	Hands  []client.UserID
	// Text is the question of an AskQuestion or a Reply, and Questions the result of a ListOwnQuestions.
	Text, Reply string
	Questions   []Question
}

// GetLatestEffect returns the latest time at which the request can have taken effect.
func (r *Request) GetLatestEffect() Time {
	if r.Outcome == Unknown {
		return Never
	}
	return r.End
}

// MayTakeEffect reports whether the request can have taken effect between from and to.
func (r *Request) MayTakeEffect(from, to Time) bool {
	return r.Outcome != Refused && r.Start <= to && r.GetLatestEffect() >= from
}
