package floor

import (
	"container/list"

	"zuhra.academy/classroom/internal/class"
)

// applyHandRequest sets the author's hand if the request has the highest counter so far. A request
// with a lower counter is accepted too: it counts as having taken effect before its successor. The
// counter outlives the hand, so a late copy cannot raise a hand that the teacher has lowered.
func (c *classState) applyHandRequest(author *member, command *Command) class.Answer {
	isNewest := command.Session > author.HandSession ||
		(command.Session == author.HandSession && command.Request.Sequence > author.HandSequence)
	if isNewest {
		if c.head.Ended {
			return newRefusal(class.RefusalClassEnded)
		}
		if c.head.Exclusions[author.User].IsBan {
			return newRefusal(class.RefusalForbidden)
		}
		author.HandSession, author.HandSequence = command.Session, command.Request.Sequence
		if command.Request.Kind == class.RequestLowerHand {
			c.lowerHand(author)
		} else if author.hand == nil {
			author.hand = c.hands.PushBack(author)
		}
	}
	return class.Answer{Outcome: class.OutcomeAccepted, HandCount: c.getHandCount()}
}

func (c *classState) lowerHand(student *member) {
	if student.hand != nil {
		c.hands.Remove(student.hand)
		student.hand = nil
	}
}

func (c *classState) lowerAllHands() {
	for c.hands.Len() > 0 {
		c.lowerHand(getMember(c.hands.Front()))
	}
}

func (c *classState) getHandCount() uint32 { return uint32(c.hands.Len()) }

// readHandPage returns as many hands from offset as fit in one answer.
func (c *classState) readHandPage(offset uint32) []class.Hand {
	element := c.hands.Front()
	for ; element != nil && offset > 0; offset-- {
		element = element.Next()
	}
	var page []class.Hand
	for size := 0; element != nil; element = element.Next() {
		student := getMember(element)
		hand := class.Hand{User: student.User, Name: student.Name}
		if size += hand.GetEncodedSize(); size > class.MaxHandPageSize {
			break
		}
		page = append(page, hand)
	}
	return page
}

func getMember(element *list.Element) *member {
	student, _ := element.Value.(*member)
	return student
}
