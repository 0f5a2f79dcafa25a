package legacy

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// scheduleRecount follows a change of the counts of the quiz id.
func (b *Quizzes) scheduleRecount(id class.EventIndex) {
	if b.canRecount(id) && b.state.HasRules(replicated.RulesOfFormat4) && !slices.Contains(b.recountedIDs, id) {
		b.recountedIDs = append(b.recountedIDs, id)
	}
}

// canRecount reports whether the quiz id is revealed, and an event may still change its results.
func (b *Quizzes) canRecount(id class.EventIndex) bool {
	if quiz := &b.state.Head.Prompts.Quiz; quiz.ID == id {
		return quiz.Phase == class.QuizRevealed && !b.state.Head.Ended
	}
	return b.state.HasRules(replicated.RulesOfFormat9) && !b.state.Head.Ended
}

// NeedsRecount reports whether TakeRecounts must follow the commands of the entry being applied.
func (b *Quizzes) NeedsRecount() bool { return len(b.recountedIDs) > 0 }

// TakeRecounts returns one event for all of an entry's answers to each revealed quiz.
func (b *Quizzes) TakeRecounts() (events []class.Event) {
	for _, id := range b.recountedIDs {
		if b.canRecount(id) {
			events = append(events, b.book.NewRecount(b.book.FindQuiz(id)))
		}
	}
	b.recountedIDs = nil
	return events
}
