package floor

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// handTimeToLive checks span 30 to 40 s, which outlasts the reload of a page. Checks are counted, not timed, because the
	// reports that have waited for a quorum arrive in any order.
	handTimeToLive = 4
	// HandExpiryDuration is how long a recorder goes on reporting after its last visit, because reports cause the checks.
	HandExpiryDuration = (handTimeToLive + 1) * VisitCheckpointInterval
)

// applyHandRequest sets the author's hand if the request has the highest counter so far. An earlier request
// of the same session is accepted too: it counts as having taken effect before its successor. The
// counter outlives the hand, so a late copy cannot raise a hand that the teacher has lowered.
func (c *classState) applyHandRequest(author *member, command *Command) class.Answer {
	if command.Session < author.HandSession {
		return class.Answer{Outcome: class.OutcomeReplaced}
	}
	isNewest := command.Session > author.HandSession ||
		(command.Session == author.HandSession && command.Request.Sequence > author.HandSequence)
	if isNewest {
		if c.head.Ended {
			return newRefusal(class.RefusalClassEnded)
		}
		if c.refuseForBan(author, command) {
			return newRefusal(class.RefusalForbidden)
		}
		lowering := command.Request.After
		hasOvertakenLowering := lowering > author.HandSequence || lowering != 0 && command.Session > author.HandSession
		if hasOvertakenLowering && c.shard.conditions.HasRules(RulesOfFormat5) {
			c.lowerHand(author)
		}
		author.HandSession, author.HandSequence = command.Session, command.Request.Sequence
		if command.Request.Kind == class.RequestLowerHand {
			c.lowerHand(author)
		} else if author.HandNumber == 0 {
			c.raiseHand(author)
		}
		author.HandTimeToLive = 0
		if command.Request.LowersWhenAbsent {
			author.HandTimeToLive = handTimeToLive
		}
	}
	return class.Answer{Outcome: class.OutcomeAccepted, HandCount: c.getHandCount()}
}

// refuseForBan reports whether an unordered command is refused for a ban, now or when an earlier copy arrived.
func (c *classState) refuseForBan(author *member, command *Command) bool {
	if cmp.Or(cmp.Compare(command.Session, author.RefusedSession), cmp.Compare(command.Request.Sequence, author.RefusedSequence)) <= 0 {
		return true
	}
	isBanned := c.head.Exclusions[author.User].IsBan
	if isBanned && c.shard.conditions.HasRules(RulesOfFormat4) {
		author.RefusedSession, author.RefusedSequence = command.Session, command.Request.Sequence
	}
	return isBanned
}

func (c *classState) raiseHand(student *member) {
	c.lastHandNumber++
	student.HandNumber = c.lastHandNumber
	c.hands = append(c.hands, student)
}

func (c *classState) lowerHand(student *member) {
	if student.HandNumber != 0 {
		end := c.countHandsThrough(student.HandNumber)
		c.hands, student.HandNumber = slices.Delete(c.hands, end-1, end), 0
	}
}

func (c *classState) lowerAllHands() {
	for _, student := range c.hands {
		student.HandNumber = 0
	}
	c.hands = nil
}

// lowerAbsentHands checks the hands once in each VisitCheckpointInterval. A report has advanced the class's newest
// VisitReport.Through from previous to through.
func (c *classState) lowerAbsentHands(previous, through timeline.ClassTime) {
	if through.Sub(0)/VisitCheckpointInterval <= previous.Sub(0)/VisitCheckpointInterval {
		return
	}
	for _, student := range c.hands {
		switch {
		case student.HandTimeToLive == 0:
		case c.mayBePresent(student, through):
			student.HandTimeToLive = handTimeToLive
		case student.HandTimeToLive > 1:
			student.HandTimeToLive--
		default:
			student.HandNumber = 0
		}
	}
	c.hands = slices.DeleteFunc(c.hands, func(student *member) bool { return student.HandNumber == 0 })
}

// restoreHandNumbers numbers the hands of disk formats 1 and 2, which have no numbers.
func (c *classState) restoreHandNumbers(lastNumber uint32) error {
	for index, student := range c.hands {
		student.HandNumber = cmp.Or(student.HandNumber, c.lastHandNumber+1)
		if student.HandNumber <= c.lastHandNumber {
			return fmt.Errorf("hand %d has number %d, expected one above %d", index, student.HandNumber, c.lastHandNumber)
		}
		c.lastHandNumber = student.HandNumber
	}
	c.lastHandNumber = max(c.lastHandNumber, lastNumber)
	return nil
}

func (c *classState) getHandCount() uint32 { return uint32(len(c.hands)) }

// countHandsThrough returns the number of raised hands whose serial number is at most number.
func (c *classState) countHandsThrough(number uint32) int {
	index, isFound := slices.BinarySearchFunc(c.hands, number, func(m *member, number uint32) int {
		return cmp.Compare(m.HandNumber, number)
	})
	if isFound {
		index++
	}
	return index
}

// readHandPage returns as many of the requested hands as fit in one answer, and the range of the others.
func (c *classState) readHandPage(request *class.Request) (page []class.Hand, remaining class.HandRange) {
	end := c.countHandsThrough(cmp.Or(request.Hands.Through, math.MaxUint32))
	size := 0
	for _, student := range c.hands[min(c.countHandsThrough(request.Hands.After)+int(request.Offset), end):end] {
		hand := class.Hand{User: student.User, Name: student.Name}
		if size += hand.GetEncodedSize(); size > class.MaxHandPageSize {
			return page, class.HandRange{After: student.HandNumber - 1, Through: c.hands[end-1].HandNumber}
		}
		page = append(page, hand)
	}
	return page, class.HandRange{}
}
