package rules

import (
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func checkHands(c *class, r *result) {
	listings := slices.DeleteFunc(c.selectRequests(history.ListHands), func(listing *history.Request) bool {
		return listing.Outcome != history.Accepted
	})
	users := map[client.UserID]bool{}
	for _, request := range c.selectRequests(history.RaiseHand) {
		users[request.User] = true
	}
	for _, listing := range listings {
		for _, user := range listing.Hands {
			users[user] = true
		}
		distinct := slices.Compact(slices.Sorted(slices.Values(listing.Hands)))
		r.expectTrue(len(distinct) == len(listing.Hands), "%+v has a hand twice", listing)
	}
	for user := range users {
		raising := c.selectEffective(user, history.RaiseHand)
		lowering := c.selectEffective(user, history.LowerHand, history.LowerAllHands, history.Invite, history.Ban)
		// Every hand is lowered before the run.
		lowering = append(lowering, &history.Request{Operation: history.LowerHand, Outcome: history.Accepted, Start: -1, End: -1})
		for _, listing := range listings {
			isListed := slices.Contains(listing.Hands, user)
			contradiction := findDecidingWrite(listing, raising, lowering)
			if isListed {
				contradiction = findDecidingWrite(listing, lowering, raising)
			}
			r.expectTrue(contradiction == nil, "ListHands of session %d from %v to %v has %s: %v, after %+v",
				listing.Session, listing.Start, listing.End, user, isListed, contradiction)
		}
	}
}

// findDecidingWrite returns one of writes that was acknowledged before listing, and after whose start none of opposites
// can have taken effect until the listing ended. It returns nil if there is none.
func findDecidingWrite(listing *history.Request, writes, opposites []*history.Request) (latest *history.Request) {
	for _, write := range writes {
		if write.Outcome == history.Accepted && write.End < listing.Start && (latest == nil || write.Start > latest.Start) {
			latest = write
		}
	}
	if latest == nil || slices.ContainsFunc(opposites, func(opposite *history.Request) bool {
		// A student's own hand requests take effect in the order of submission, even those without an answer.
		isSuperseded := isHandRequest(opposite) && isHandRequest(latest) && opposite.End < latest.Start
		return !isSuperseded && opposite.MayTakeEffect(latest.Start, listing.End)
	}) {
		return nil
	}
	return latest
}

func isHandRequest(request *history.Request) bool {
	return request.Operation == history.RaiseHand || request.Operation == history.LowerHand
}
