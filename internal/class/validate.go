package class

import "errors"

// Errors of Request.Validate.
var (
	ErrRequestKind = errors.New("request kind is unknown")
	ErrOrdering    = errors.New("request fields After and Oldest must precede Sequence by less than 1024")
	ErrUser        = errors.New("request field User must have 1 to 255 bytes")
	ErrFence       = errors.New("request field Fence must be an event index, from 1")
	ErrQuizID      = errors.New("request field QuizID must be the ID of a quiz, from 1")
	ErrRelease     = errors.New("release request needs a Slot from 1 to 6 and a known Reason")
	ErrMute        = errors.New("mute request needs a Slot from 1 to 6 and an Invitation")
	ErrBoardKind   = errors.New("board operation kind is unknown")
	ErrSetSlide    = errors.New("a request cannot have the board operation kind BoardSetSlide; upload the image instead")
	ErrPage        = errors.New("board operation field Page must be below 1024")
	ErrColor       = errors.New("board operation field Color must be at most 0xFFFFFF")
	ErrPointCount  = errors.New("board draw operation must have 1 to 180 Points")
	ErrPointer     = errors.New("board point operation must have at most 1 of Points")
	ErrAfterPage   = errors.New("board operation field AfterPage must be below Page")
)

// Validate checks the fields that r.Kind uses. The encoding omits all others.
func (r *Request) Validate() error {
	if r.After != 0 && r.After >= r.Sequence {
		return ErrOrdering
	}
	if r.Oldest > r.Sequence || (r.Oldest != 0 && r.Sequence-r.Oldest >= MaxRequestWindow) {
		return ErrOrdering
	}
	switch r.Kind {
	case RequestInvite, RequestDemote, RequestRemove, RequestBan, RequestUnban:
		if r.User == "" || len(r.User) > MaxUserIDSize {
			return ErrUser
		}
	case RequestAccept, RequestRelease:
		return r.validateFenced()
	case RequestMute:
		if !r.Slot.isStudent() || r.Mute.Invitation == 0 {
			return ErrMute
		}
	case RequestBoard:
		if r.Board.Kind == BoardSetSlide {
			return ErrSetSlide
		}
		return r.Board.validate()
	case RequestRaiseHand, RequestLowerHand, RequestLeave, RequestListHands, RequestLowerAllHands, RequestEnd,
		RequestRecordAttendance, RequestReadAttendance, RequestDeleteAttendance, RequestSchedule, RequestStart, RequestReadLifecycle:
	case RequestCloseSession, RequestCheckSession:
	case RequestReadHand, RequestFindStudents, RequestListBans:
		return r.validatePeopleRead()
	default:
		return r.validatePrompt()
	}
	return nil
}

func (r *Request) validateFenced() error {
	if r.Fence == 0 {
		return ErrFence
	}
	if r.Kind == RequestRelease && (!r.Slot.isStudent() || !r.Reason.isKnown()) {
		return ErrRelease
	}
	return nil
}

func (o *BoardOperation) validate() error {
	switch {
	case o.Kind < BoardDraw || o.Kind > BoardPoint:
		return ErrBoardKind
	case o.Page >= MaxPageCount:
		return ErrPage
	case o.Kind == BoardDraw && o.Color > maxColor:
		return ErrColor
	case o.Kind == BoardDraw && (len(o.Points) == 0 || len(o.Points) > MaxOperationPointCount):
		return ErrPointCount
	case o.Kind == BoardPoint && len(o.Points) > 1:
		return ErrPointer
	case o.Kind == BoardShowPage && o.IsInsertion && o.AfterPage >= o.Page:
		return ErrAfterPage
	}
	return nil
}

func (r ReleaseReason) isKnown() bool { return r >= ReleaseDemoted && r <= ReleaseTeacherAway }

// IsOrdered reports whether a session's requests of this kind take effect in sequence order. The
// other kinds are idempotent in any order: a hand by its counter, a release by its fence, a mute by its version,
// a quiz's answer because only the first counts, and a read because it changes nothing.
func (k RequestKind) IsOrdered() bool {
	switch k {
	case RequestRaiseHand, RequestLowerHand, RequestRelease, RequestEnd, RequestMute, RequestAnswerQuiz, RequestReadQuiz,
		RequestListQuestions, RequestListQuestionGroups, RequestListOwnQuestions:
		return false
	default:
		return !k.IsPeopleRead()
	}
}

// IsBatched reports whether a whole audience can send this kind at once, so that nodes gather it for a
// few milliseconds.
func (k RequestKind) IsBatched() bool {
	switch k {
	case RequestRaiseHand, RequestLowerHand, RequestAnswerQuiz, RequestReadQuiz, RequestAskQuestion, RequestRecordAttendance,
		RequestReadHand, RequestListOwnQuestions:
		return true
	default:
		return false
	}
}

// IsPromotion reports whether a request of this kind is refused while floor control has no quorum.
func (k RequestKind) IsPromotion() bool { return k == RequestInvite || k == RequestAccept }

// IsLocal reports whether the refusal depends on the condition of the relay or core that decided it,
// so that another transmission of the request could have another outcome.
func (r Refusal) IsLocal() bool { return r == RefusalNoQuorum || r == RefusalRateLimited }
