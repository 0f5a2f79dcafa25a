package quizzes

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// scheduleRecount follows a change of the counts of the quiz id.
func (b *Book) scheduleRecount(id class.EventIndex) {
	if b.canRecount(id) && b.state.HasRules(replicated.RulesOfFormat4) && !slices.Contains(b.recountedIDs, id) {
		b.recountedIDs = append(b.recountedIDs, id)
	}
}

// canRecount reports whether the quiz id is revealed, and an event may still change its results.
func (b *Book) canRecount(id class.EventIndex) bool {
	if quiz := &b.state.Head.Prompts.Quiz; quiz.ID == id {
		return quiz.Phase == class.QuizRevealed && !b.state.Head.Ended
	}
	return b.state.HasRules(replicated.RulesOfFormat9) && !b.state.Head.Ended
}

// NeedsRecount reports whether TakeRecounts must follow the commands of the entry being applied.
func (b *Book) NeedsRecount() bool { return len(b.recountedIDs) > 0 }

// TakeRecounts returns one event for all of an entry's answers to each revealed quiz.
func (b *Book) TakeRecounts() (events []class.Event) {
	for _, id := range b.recountedIDs {
		switch results := b.records[b.findQuiz(id)].GetResults(); {
		case !b.canRecount(id):
		case id != b.state.Head.Prompts.Quiz.ID:
			events = append(events, class.Event{Kind: class.EventEarlierRecount, QuizID: id, Results: results})
		case results.HasTotals():
			events = append(events, class.Event{Kind: class.EventQuizReveal, Results: results})
		default:
			events = append(events, class.Event{Kind: class.EventQuizRecount, Counts: &results.Counts})
		}
	}
	b.recountedIDs = nil
	return events
}
