package quizzes

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/logtime"
)

// StartRevealTimer starts the timer of the newest quiz, which event opens with duration or, if duration is 0, closes. A timer that would
// expire earlier keeps running.
func (b *Book) StartRevealTimer(event class.EventIndex, duration time.Duration) {
	timer, started := &b.getNewest().RevealTimer, logtime.StartTimer(event, duration+class.RevealDelay)
	if !timer.IsRunning() || started.RemainingTicks < timer.RemainingTicks {
		*timer = started
	}
}

// CloseQuiz returns the event that must be appended next, which is zero unless the quiz id is open.
func (b *Book) CloseQuiz(id class.EventIndex) class.Event {
	if quiz := &b.state.Head.Prompts.Quiz; quiz.ID != id || quiz.Phase != class.QuizOpen {
		return class.Event{}
	}
	b.StartRevealTimer(b.state.Head.Index+1, 0)
	return class.Event{Kind: class.EventQuizClose}
}

// ApplyTick takes each tick that counts in log time. It returns the reveal if that is due, and otherwise a zero event. While hasBacklog is
// set, timely answers may still wait outside the log, so the timer does not take its last tick.
func (b *Book) ApplyTick(hasBacklog bool) class.Event {
	if !b.state.Head.Prompts.Quiz.IsInProgress() {
		return class.Event{}
	}
	if timer := &b.getNewest().RevealTimer; hasBacklog && timer.RemainingTicks == 1 || !timer.ApplyTick(b.state.Final.Index) {
		return class.Event{}
	}
	return class.Event{Kind: class.EventQuizReveal, Results: b.getNewest().GetResults()}
}

// isResultSecret reports whether the quiz id is in progress. The end of the class publishes its result, as a reveal does.
func (b *Book) isResultSecret(id class.EventIndex) bool {
	current := &b.state.Head.Prompts.Quiz
	return current.ID == id && current.IsInProgress() && !b.state.Head.Ended
}
