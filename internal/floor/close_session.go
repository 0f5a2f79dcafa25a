package floor

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
)

// closeSession carries out class.RequestCloseSession. A repetition gets the same LastSequence.
func (c *classState) closeSession(author roster.Index, command *Command) class.Answer {
	id := command.Request.Session
	if id >= command.Session {
		return newRefusal(class.RefusalInvalid)
	}
	closed := c.openSession(author, id, command.Role)
	if closed == nil {
		return newRefusal(class.RefusalInvalid)
	}
	closed.discardBelow(math.MaxUint32)
	isSuperseded, lastSequence := c.isBoardSuperseded(command), closed.Last
	if newest := c.hands.GetHand(author).Newest; command.Role == link.RoleStudent {
		isSuperseded, lastSequence = newest.Session > id && newest.Session != command.Session, 0
		if newest.Session == id {
			lastSequence = newest.Sequence
		}
	}
	return class.Answer{Outcome: class.OutcomeAccepted, ClosedSession: &class.ClosedSession{
		LastSequence: lastSequence, LastIndex: c.head.Index, IsSuperseded: isSuperseded,
	}}
}

// recordBoardSession attributes a change of the board to its author or, for an upload before disk format 9, to the newest teacher.
func (c *classState) recordBoardSession(event *class.Event, author *waiter) {
	if event.Kind != class.EventBoard || !c.state.HasRules(replicated.RulesOfFormat4) ||
		author == nil && c.state.HasRules(replicated.RulesOfFormat9) {
		return
	}
	id := c.head.Epoch.Teacher
	if author != nil {
		id = author.Key.Session
	}
	c.boardSession = max(c.boardSession, id)
}
