// Package hands is the queue of raised hands of one class. Each raised hand gets a serial number, which is its position in the queue.
// The cost of an operation does not depend on the length of the queue.
package hands

import (
	"cmp"
	"fmt"
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

// Hand is what a snapshot stores of one member's hand.
type Hand struct {
	// Number is the serial number of the raised hand, or 0.
	Number uint32
	Requests
	class.HandDetail
}

// Requests is the effect of a member's hand requests that outlives the hand.
type Requests struct {
	// Newest is the highest counter among the requests. A late copy thus cannot raise a hand that the teacher has lowered.
	Newest roster.Counter
	// TimeToLive is the number of checks without a visit after which the raised hand is lowered, or 0 for no limit.
	TimeToLive uint8
}

// View reads the hands. A copy is a read-only view if it is made as roster.Roster.Freeze describes.
type View struct {
	numbers  roster.Column[uint32]
	requests roster.Column[Requests]
	details  roster.Column[class.HandDetail]
}

// GetHand returns the hand of member.
func (v *View) GetHand(member roster.Index) Hand {
	return Hand{Number: v.numbers.Get(member), Requests: v.requests.Get(member), HandDetail: v.details.Get(member)}
}

// Queue holds the hands of one class.
type Queue struct {
	View
	state      *replicated.Class
	members    *roster.Roster
	order      order
	lastNumber uint32
	// suspects holds the members whose presence the next check must examine. See LowerAbsentHands.
	suspects map[roster.Index]struct{}
}

// New returns an empty queue.
func New(state *replicated.Class, members *roster.Roster) *Queue {
	view := View{
		numbers: roster.NewColumn[uint32](members, nil), requests: roster.NewColumn[Requests](members, nil),
		details: roster.NewColumn[class.HandDetail](members, nil),
	}
	return &Queue{View: view, state: state, members: members}
}

// GetCount returns the number of raised hands.
func (q *Queue) GetCount() uint32 { return uint32(q.order.count) }

// GetLastNumber returns the highest serial number that any hand has had.
func (q *Queue) GetLastNumber() uint32 { return q.lastNumber }

// ApplyRequest applies a class.RequestRaiseHand or class.RequestLowerHand of session, whose counter is after Requests.Newest.
func (q *Queue) ApplyRequest(member roster.Index, session uint64, request *class.Request, presence Presence) {
	requests := q.requests.Modify(member)
	hasOvertakenLowering := request.After > requests.Newest.Sequence || request.After != 0 && session > requests.Newest.Session
	if request.Kind == class.RequestLowerHand || hasOvertakenLowering && q.state.HasRules(replicated.RulesOfFormat5) {
		q.LowerHand(member)
	}
	if request.Kind != class.RequestLowerHand && q.numbers.Get(member) == 0 {
		q.lastNumber++
		*q.numbers.Modify(member) = q.lastNumber
		q.order.appendHand(raisedHand{number: q.lastNumber, member: member})
	}
	*requests = Requests{Newest: roster.Counter{Session: session, Sequence: request.Sequence}}
	delete(q.suspects, member)
	if request.LowersWhenAbsent {
		requests.TimeToLive = TimeToLive
		if !presence.HasOpenVisit(member) {
			q.SuspectAbsence(member)
		}
	}
}

// LowerHand lowers the hand of member, if it is raised.
func (q *Queue) LowerHand(member roster.Index) {
	if number := q.numbers.Get(member); number != 0 {
		q.order.removeHand(number)
		*q.numbers.Modify(member) = 0
		delete(q.suspects, member)
	}
}

// LowerAllHands empties the queue.
func (q *Queue) LowerAllHands() {
	q.numbers.Clear()
	q.order, q.suspects = order{}, nil
}

// ReadPage answers class.RequestListHands with as many of the requested hands as fit in one answer, and the range of the others.
func (q *Queue) ReadPage(request *class.Request) (page []class.Hand, remaining class.HandRange) {
	through, size := cmp.Or(request.Hands.Through, math.MaxUint32), 0
	for raised := range q.order.listAbove(request.Hands.After, int(request.Offset)) {
		if raised.number > through {
			break
		}
		person := q.members.GetPerson(raised.member)
		hand := class.Hand{User: person.User, Name: person.Name}
		if size += hand.GetEncodedSize(); size > class.MaxHandPageSize {
			return page, class.HandRange{After: raised.number - 1, Through: q.order.findLastThrough(through)}
		}
		page = append(page, hand)
	}
	return page, class.HandRange{}
}

// RestoreHand sets the hand of member from a snapshot, which lists the raised hands in queue order. The hands of disk formats 1 and 2
// have no Number, and get one here.
func (q *Queue) RestoreHand(member roster.Index, hand Hand, isRaised bool) error {
	if hand.Requests != (Requests{}) {
		*q.requests.Modify(member) = hand.Requests
	}
	if hand.HandDetail != (class.HandDetail{}) {
		*q.details.Modify(member) = hand.HandDetail
	}
	if !isRaised {
		if hand.Number != 0 {
			return fmt.Errorf("a hand outside the queue has number %d", hand.Number)
		}
		return nil
	}
	number := cmp.Or(hand.Number, q.lastNumber+1)
	if number <= q.lastNumber {
		return fmt.Errorf("a hand has number %d, expected one above %d", number, q.lastNumber)
	}
	q.lastNumber, *q.numbers.Modify(member) = number, number
	q.order.appendHand(raisedHand{number: number, member: member})
	return nil
}

// FinishRestore follows the last RestoreHand. lastNumber is the snapshot's GetLastNumber, and presence is restored already.
func (q *Queue) FinishRestore(lastNumber uint32, presence Presence) {
	q.lastNumber = max(q.lastNumber, lastNumber)
	for hand := range q.order.listAbove(0, 0) {
		if q.requests.Get(hand.member).TimeToLive != TimeToLive || !presence.HasOpenVisit(hand.member) {
			q.SuspectAbsence(hand.member)
		}
	}
}
