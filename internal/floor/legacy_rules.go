package floor

import (
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

// This file passes the entries of disk formats 1 to 9 to package legacy, and converts the state that they leave.

func (c *classState) hasLegacyRules() bool { return !c.state.HasRules(replicated.RulesOfFormat10) }

// convertLegacyState precedes the effects of each command and tick. At the class's first of disk format 10, a quiz in progress and each
// listed removal get their whole durations in log time, and unverified answers become late ones.
func (c *classState) convertLegacyState() {
	if c.hasLegacyRules() || c.isConverted {
		return
	}
	c.isConverted, c.legacyRemovals = true, legacy.Removals{}
	c.legacyQuizzes.TakeUnverifiedAnswers(c.quizzes.StoreLateChoice)
	if quiz := &c.head.Prompts.Quiz; quiz.Phase == class.QuizClosed {
		c.quizzes.StartRevealTimer(c.head.Index, 0)
	} else if quiz.Phase == class.QuizOpen && quiz.Quiz.Duration != 0 {
		c.quizzes.StartRevealTimer(quiz.ID, quiz.Quiz.Duration)
	}
	for _, user := range slices.Sorted(maps.Keys(c.head.Exclusions)) {
		if !c.head.Exclusions[user].IsBan {
			c.removals.StartRemoval(user, 0)
		}
	}
}

func newLegacyQuizCommand(command *Command, author roster.Index) *legacy.QuizCommand {
	return &legacy.QuizCommand{Request: &command.Request.Request, Timing: command.Timing, Cores: command.Cores, Author: author}
}

func (c *classState) applyLegacyAnswer(command *legacy.QuizCommand, isForbidden func() bool) {
	neededRecount := c.legacyQuizzes.NeedsRecount()
	if c.legacyQuizzes.ApplyAnswer(command, isForbidden); c.legacyQuizzes.NeedsRecount() && !neededRecount {
		c.shard.recounted = append(c.shard.recounted, c)
	}
}

// appendRecounts appends one event for all of an entry's answers to a revealed quiz.
func (s *Shard) appendRecounts(output Output) {
	for _, c := range s.recounted {
		for _, event := range c.legacyQuizzes.TakeRecounts() {
			c.appendEvent(event, nil, output)
		}
	}
	s.recounted = nil
}

// applyLegacyQuizTimer applies a core's request to close or reveal a quiz.
func (c *classState) applyLegacyQuizTimer(command *Command, output Output) {
	if c.hasLegacyRules() {
		c.legacyQuizzes.ApplyTimer(newLegacyQuizCommand(command, 0), func(event class.Event) class.EventIndex {
			return c.appendEvent(event, nil, output)
		})
	}
}

// prepareLegacyEpoch precedes the event of the epoch that claim opens. It returns the events that must follow that one.
func (c *classState) prepareLegacyEpoch(claim *EpochClaim, output Output) (restarts []class.Event) {
	if !c.hasLegacyRules() {
		return nil
	}
	if c.state.HasRules(replicated.RulesOfFormat9) {
		restarts = append(c.legacyQuizzes.ListRestarts(claim.Time, claim.QuizID), legacy.ListRepeatedRemovals(c.state, c.yieldUnstamped)...)
	}
	if extension := c.legacyQuizzes.AnnounceClose(claim.Time, claim.QuizID, claim.QuizClosesAt); extension.Kind != 0 {
		c.appendEvent(extension, nil, output)
	}
	return restarts
}

// repeatLegacyRemoval applies a core's command with a RepeatedStamp.
func (c *classState) repeatLegacyRemoval(command *Command, output Output) {
	if user := command.Request.User; c.hasLegacyRules() && legacy.CanRepeatRemoval(c.state, c.yieldUnstamped, user, command.RepeatedStamp) {
		c.appendEvent(class.Event{Kind: class.EventRemove, User: user}, nil, output)
	}
}

func (c *classState) expireLegacyRemovals(statuses []availability.CoreStatus) []class.UserID {
	audience := legacy.Audience{Members: c.members, Register: c.register}
	return c.legacyRemovals.ExpireRemovals(c.state, statuses, c.tracker.ListWatchedCores(), audience)
}

func (c *classState) yieldUnstamped(yield func(*class.Event) bool) {
	for index := range c.unstamped {
		if !yield(&c.unstamped[index].Event.Event) {
			return
		}
	}
}
