package core

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// revealQuorumDuration lets the answers that waited for a quorum reach the log before the reveal, so that its counts have them.
	revealQuorumDuration = 2 * class.RepeatInterval
	quizRetryInterval    = 200 * time.Millisecond
	// maxStepCount bounds the steps of the class clock that a core remembers.
	maxStepCount = 32
)

// quizTimer asks floor control, which has no clock, to extend, close and reveal a quiz. Every core does so.
type quizTimer struct {
	retryAt timeline.Instant
	// classTime and checkedAt are those of the last advanceQuiz.
	classTime timeline.ClassTime
	checkedAt timeline.Instant
	// steps holds the newest times that the class clock has skipped, or in which this core did not run.
	steps []attendance.ClockStep
	// reportUntil ends the reports of the newest step.
	reportUntil timeline.Instant
	// No quiz is closed before earliestCloseAt, and none revealed before earliestRevealAt.
	earliestCloseAt, earliestRevealAt timeline.Instant
}

func (t *quizTimer) observeClock(now timeline.Instant, classNow timeline.ClassTime) {
	if classNow.Sub(t.classTime) > timeline.StepThreshold {
		// A step of this core's own clock looks like a pause. Other nodes get time to report it, and answers in transit to arrive.
		t.earliestCloseAt, t.earliestRevealAt = now.Add(class.RevealDelay), now.Add(class.RevealDelay)
	}
	expected := t.classTime.Add(now.Sub(t.checkedAt))
	if t.classTime != 0 && now.Sub(t.checkedAt) > quizzes.MinStep {
		t.addStep(now, t.classTime, expected)
	}
	if t.classTime != 0 && classNow.Sub(expected) > quizzes.MinStep {
		t.addStep(now, expected, classNow)
	}
	t.classTime, t.checkedAt = classNow, now
}

func (t *quizTimer) addStep(now timeline.Instant, from, to timeline.ClassTime) {
	t.reportUntil = now.Add(class.RevealDelay)
	t.steps = append(t.steps[max(len(t.steps)+1-maxStepCount, 0):], attendance.ClockStep{From: from, To: to})
}

func (h *hostedClass) advanceQuiz(now timeline.Instant, classNow timeline.ClassTime) {
	timer, quiz := &h.quizTimer, &h.channel.GetState(now).Prompts.Quiz
	timer.observeClock(now, classNow)
	if h.core.floor.HasLostQuorum(now, h.route) {
		timer.earliestRevealAt = max(timer.earliestRevealAt, now.Add(revealQuorumDuration))
		if now < timer.earliestCloseAt {
			// The other cores cannot report their jumps without a quorum either.
			timer.earliestCloseAt = timer.earliestRevealAt
		}
	}
	if !quiz.IsInProgress() {
		return
	}
	kind, isDue := class.RequestCloseQuiz, quiz.IsLate(classNow) && now >= timer.earliestCloseAt
	if quiz.Phase == class.QuizClosed {
		kind, isDue = class.RequestRevealQuiz, quiz.IsLate(classNow.Add(-class.RevealDelay)) && now >= timer.earliestRevealAt
	}
	hasNewSteps := len(timer.steps) > 0 && now < max(timer.earliestRevealAt, timer.reportUntil)
	if now < timer.retryAt || !isDue && !hasNewSteps {
		return
	}
	command := h.newCommand(&class.Request{Kind: kind, Sequence: uint32(kind), QuizID: quiz.ID})
	command.Timing = quizzes.CommandTiming{ArrivedAt: classNow, Steps: timer.steps, IsReportOnly: !isDue}
	command.Timing.ResumedAt = classNow.Add(timer.earliestRevealAt.Sub(now))
	if h.core.floor.SendTimeout(now, &command) {
		timer.retryAt = now.Add(quizRetryInterval)
	}
}

// recordLateOpening takes each event that this core has joined with the holder's stamp. The time for which the stamp of a quiz's
// opening was in transit is lost to every student, as if the clock had skipped it.
func (h *hostedClass) recordLateOpening(now timeline.Instant, event *class.Event) {
	if event.Kind != class.EventQuizOpen && event.Kind != class.EventQuizRestart || !h.upstream.Clock.IsSet() {
		return
	}
	if classNow := h.upstream.Clock.GetClassTime(now); classNow.Sub(event.Stamp) > timeline.StepThreshold {
		h.quizTimer.addStep(now, event.Stamp, classNow)
	}
}
