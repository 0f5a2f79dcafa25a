package legacy

import (
	"cmp"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// ListRestarts returns the events that must follow an epoch which opens at epochTime, so that the quiz's close does not depend on that
// time. The claimant already serves the quiz servedID, whose opening has no final stamp.
func (b *Quizzes) ListRestarts(epochTime timeline.ClassTime, servedID class.EventIndex) []class.Event {
	head, final := &b.state.Head.Prompts.Quiz, &b.state.Final.Prompts.Quiz
	switch {
	case b.needsRestart(servedID):
		return []class.Event{{Kind: class.EventQuizRestart}}
	case head.Phase == class.QuizClosed && final.ID == head.ID && final.Phase == class.QuizOpen &&
		(final.ClosesAt == 0 || epochTime < final.ClosesAt):
		// Students go on answering until they get the close. A close never postpones an earlier one, so the extension undoes that.
		return []class.Event{
			{Kind: class.EventQuizExtend, ClosesAt: cmp.Or(final.ClosesAt, class.MaxStamp)}, {Kind: class.EventQuizClose},
		}
	default:
		return nil
	}
}

// needsRestart reports whether the next epoch stamps the event from which the duration of the open quiz counts.
func (b *Quizzes) needsRestart(servedID class.EventIndex) bool {
	quiz, finalIndex := &b.state.Head.Prompts.Quiz, b.state.Final.Index
	return b.state.HasRules(replicated.RulesOfFormat9) && quiz.Phase == class.QuizOpen && quiz.Quiz.Duration != 0 &&
		(quiz.ID > finalIndex && quiz.ID != servedID || b.getNewest().Timing.RestartIndex > finalIndex)
}

// RecordRestart takes the kind and the index of each event that follows an epoch.
func (b *Quizzes) RecordRestart(kind class.EventKind, index class.EventIndex) {
	if kind == class.EventQuizRestart {
		b.getNewest().Timing.RestartIndex = index
	}
	if kind == class.EventQuizRestart || kind == class.EventQuizClose {
		b.getNewest().Timing.ExtensionIndex = index
	}
}
