package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// revealQuorumDuration lets the answers that waited for a quorum reach the log before the reveal, so that its counts have them.
const revealQuorumDuration = 2 * class.RepeatInterval

// quizTimer asks floor control, which has no clock, to close and to reveal a quiz. Every core does so.
type quizTimer struct {
	submittedID   class.EventIndex
	submittedKind class.RequestKind
	// classTime is that of the last advanceQuiz. No quiz is revealed before earliestRevealAt.
	classTime        timeline.ClassTime
	earliestRevealAt timeline.Instant
}

func (h *hostedClass) advanceQuiz(now timeline.Instant, classNow timeline.ClassTime) {
	timer, quiz := &h.quizTimer, &h.channel.GetState(now).Prompts.Quiz
	if classNow.Sub(timer.classTime) > timeline.StepThreshold {
		// Class time that a step has skipped gives the answers in transit no time to arrive.
		timer.earliestRevealAt = now.Add(class.RevealDelay)
	}
	timer.classTime = classNow
	if !quiz.IsInProgress() {
		return
	}
	if h.core.floor.HasLostQuorum(now, h.route) {
		timer.earliestRevealAt = max(timer.earliestRevealAt, now.Add(revealQuorumDuration))
	}
	kind, isDue := class.RequestCloseQuiz, quiz.IsLate(classNow)
	if quiz.Phase == class.QuizClosed {
		kind, isDue = class.RequestRevealQuiz, quiz.IsLate(classNow.Add(-class.RevealDelay)) && now >= timer.earliestRevealAt
	}
	// The floor client repeats a node's request until it is answered.
	if isDue && (timer.submittedID != quiz.ID || timer.submittedKind != kind) {
		timer.submittedID, timer.submittedKind = quiz.ID, kind
		request := class.Request{Kind: kind, Sequence: uint32(kind), QuizID: quiz.ID}
		h.core.floor.Submit(now, 0, &link.Identity{Class: h.route, Role: link.RoleNode, Node: h.core.config.Self}, request)
	}
}
