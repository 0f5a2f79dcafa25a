package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// repeatRemoval has no effect if another event about user has followed the removal with stamp.
func (c *classState) repeatRemoval(user class.UserID, stamp timeline.ClassTime, output Output) {
	for index := range c.unstamped {
		if event := &c.unstamped[index].Event; event.Kind.IsExclusion() && event.User == user {
			return
		}
	}
	if c.final.Exclusions[user] == (class.Exclusion{Since: stamp}) {
		c.appendEvent(class.Event{Kind: class.EventRemove, User: user}, nil, output)
	}
}

// listRestarts returns the events that must follow the epoch of claim, and that start the durations of the waiting events again.
// The epoch gives those the time at which it was proposed, and nothing bounds the delay until it commits and reaches a viewer.
// The holder stamps a later event only once it has the epoch, so that stamp is current.
func (c *classState) listRestarts(claim *EpochClaim) []class.Event {
	if !c.state.HasRules(replicated.RulesOfFormat9) {
		return nil
	}
	events, isRepeated := c.quizzes.ListRestarts(claim.Time, claim.QuizID), map[class.UserID]bool{}
	for index := range c.unstamped {
		event := &c.unstamped[index].Event
		if event.Kind != class.EventRemove || isRepeated[event.User] {
			continue
		}
		if exclusion, isListed := c.head.Exclusions[event.User]; isListed && !exclusion.IsBan {
			events, isRepeated[event.User] = append(events, class.Event{Kind: class.EventRemove, User: event.User}), true
		}
	}
	return events
}
