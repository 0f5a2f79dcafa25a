package participant

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// handHeadLength is the number of students who connect to the cores before they are invited.
	handHeadLength = 2 * (class.SlotCount - 1)
	// handCountDelay is how long a heartbeat's count of hands can trail an answer.
	handCountDelay = 2 * time.Second
)

// handPosition estimates the index of the student's hand in the queue, so that floor control need not
// tell 12,000 students when it changes. It assumes that the teacher invites from the head.
type handPosition struct {
	// sequence is the unanswered RequestRaiseHand, or 0.
	sequence uint32
	// raisedAt is 0 while the hand is down. position counts from 1, and falls below that once passed over.
	raisedAt timeline.Instant
	position int
}

func (h *handPosition) handleRequest(kind class.RequestKind, sequence uint32) {
	if kind == class.RequestLowerHand {
		*h = handPosition{}
	} else if kind == class.RequestRaiseHand && h.raisedAt == 0 {
		h.sequence = sequence
	}
}

func (h *handPosition) handleAnswer(now timeline.Instant, answer *class.Answer) {
	if answer.Sequence == h.sequence && answer.Outcome == class.OutcomeAccepted {
		*h = handPosition{raisedAt: now, position: int(answer.HandCount)}
	}
}

func (h *handPosition) handleInvitation(isOwn bool) {
	h.position--
	if isOwn {
		*h = handPosition{}
	}
}

func (h *handPosition) handleCount(now timeline.Instant, count uint32) {
	if h.raisedAt == 0 || now.Sub(h.raisedAt) < handCountDelay {
		return
	}
	h.position = min(h.position, int(count))
	if count == 0 {
		*h = handPosition{}
	}
}

// isNearHead is true for at most 2*handHeadLength students, whomever the teacher invites.
func (h *handPosition) isNearHead() bool {
	return h.raisedAt != 0 && h.position <= handHeadLength && h.position > -handHeadLength
}
