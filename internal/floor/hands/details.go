package hands

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
)

// RecordLinkQuality takes the quality that the node of member has reported with a hand request, unless it is unknown.
func (q *Queue) RecordLinkQuality(member roster.Index, quality class.LinkQuality) {
	if quality != class.LinkUnknown && quality <= class.LinkPoor {
		q.details.Modify(member).LinkQuality = quality
	}
}

// CountTurn follows each grant of a slot to member.
func (q *Queue) CountTurn(member roster.Index) {
	if detail := q.details.Modify(member); detail.TurnCount < math.MaxUint8 {
		detail.TurnCount++
	}
}

// ListDetails returns the details of the hands of a page.
func (q *Queue) ListDetails(page []class.Hand) (details []class.HandDetail) {
	for _, hand := range page {
		member, _ := q.members.FindMember(hand.User)
		details = append(details, q.details.Get(member))
	}
	return details
}
