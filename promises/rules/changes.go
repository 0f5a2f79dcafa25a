package rules

import (
	"cmp"
	"math"
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// bounds locates a request in the log: it was decided after the index after, and before the index before.
type bounds struct {
	request       *history.Request
	after, before client.EventIndex
}

func (b bounds) containsIndex(index client.EventIndex) bool {
	return index > b.after && index < b.before
}

// findBounds derives the bounds of request from the strokes that were acknowledged before it, or submitted after it.
func (c *class) findBounds(request *history.Request) bounds {
	found := bounds{request: request, before: math.MaxUint32}
	for index := range c.Requests {
		stroke := &c.Requests[index]
		switch {
		case stroke.Operation != history.UpdateBoard || stroke.Outcome != history.Accepted:
		case stroke.End < request.Start:
			found.after = max(found.after, stroke.Index)
		case stroke.Start > request.GetLatestEffect():
			found.before = min(found.before, stroke.Index)
		}
	}
	return found
}

// findCause returns the operation that causes event, or "" for a stroke or a decision of a node.
func findCause(event *history.Event) history.Operation {
	if event.Kind == client.EventRelease {
		return map[client.ReleaseReason]history.Operation{
			client.ReleaseDemoted: history.Demote, client.ReleaseLeft: history.Leave,
		}[event.Reason]
	}
	return map[client.EventKind]history.Operation{
		client.EventInvite: history.Invite, client.EventGrant: history.Accept,
		client.EventBan: history.Ban, client.EventUnban: history.Unban, client.EventQuizOpen: history.OpenQuiz,
	}[event.Kind]
}

// checkChanges matches requests to events one to one. If all accepted requests can be matched and all events can be matched,
// one matching covers both (Mendelsohn-Dulmage theorem).
func checkChanges(c *class, r *result) {
	type change struct {
		operation history.Operation
		user      client.UserID
	}
	indexes, possible, accepted := map[change][]client.EventIndex{}, map[change][]bounds{}, map[change][]bounds{}
	required, collected := map[change][]client.EventIndex{}, c.collectStamps()
	for event := range c.iterateLog() {
		key := change{findCause(event), event.User}
		switch {
		case key.operation == "":
		case !c.isReleaseByBan(event):
			indexes[key], required[key] = append(indexes[key], event.Index), append(required[key], event.Index)
		default:
			indexes[key] = append(indexes[key], event.Index)
		}
	}
	for _, request := range c.selectRequests(
		history.Invite, history.Accept, history.Demote, history.Leave, history.Ban, history.Unban, history.OpenQuiz) {
		key, found := change{request.Operation, request.User}, c.findBounds(request)
		if request.Outcome != history.Refused {
			possible[key] = append(possible[key], found)
		}
		if request.Outcome == history.Accepted && c.requiresEvent(found) {
			accepted[key] = append(accepted[key], found)
		}
	}
	// A ban's own release has the ban's stamp. A demotion's has it only if the ban arrived before that stamp was final.
	canCause := func(found bounds, index client.EventIndex) bool {
		if !c.isReleaseByBan(c.log[index]) || collected[index].final < collected[index+1].final {
			return found.containsIndex(index)
		}
		// Each earlier ban event has used one of the bans that were sent before the demotion's answer.
		banKey := change{history.Ban, found.request.User}
		usedCount, _ := slices.BinarySearch(indexes[banKey], index)
		sent := slices.DeleteFunc(slices.Clone(possible[banKey]), func(ban bounds) bool { return ban.request.Start > found.request.End })
		return found.containsIndex(index) && len(sent) > usedCount && slices.ContainsFunc(sent, func(ban bounds) bool {
			return ban.containsIndex(index+1) && ban.request.MayTakeEffect(found.request.Start, found.request.End)
		})
	}
	for key, requests := range accepted {
		unmatched, _ := matchRequests(requests, indexes[key], canCause)
		for _, found := range requests {
			r.expectTrue(!slices.Contains(unmatched, found),
				"%+v has no event between indexes %d and %d", found.request, found.after, found.before)
		}
	}
	for key, events := range required {
		_, unmatched := matchRequests(possible[key], events, bounds.containsIndex)
		for _, index := range events {
			r.expectTrue(!slices.Contains(unmatched, index), "event %+v has no accepted or unanswered %s", c.log[index], key.operation)
		}
	}
}

func (c *class) isReleaseByBan(event *history.Event) bool {
	next := c.log[event.Index+1]
	return findCause(event) == history.Demote && next != nil && next.Kind == client.EventBan && next.User == event.User
}

// requiresEvent reports whether the log must show an event of an accepted request. It need not if nobody observed some
// event within the bounds, or if the request changed nothing.
func (c *class) requiresEvent(found bounds) bool {
	for index := found.after + 1; index < found.before; index++ {
		if c.log[index] == nil {
			return false
		}
	}
	switch request := found.request; request.Operation {
	case history.Accept:
		return !c.mayResumeGrant(found)
	case history.Ban, history.Unban:
		return c.isBanned(request.User, found.after) == (request.Operation == history.Unban)
	default:
		return true
	}
}

// mayResumeGrant reports whether an AcceptInvitation can have continued a grant that an earlier session of its user requested.
// The session knew of some index from its last applied event up to the upper bound.
func (c *class) mayResumeGrant(found bounds) bool {
	accept := found.request
	accepts := c.selectEffective(accept.User, history.Accept)
	if position := slices.Index(accepts, accept); position == 0 || accepts[position-1].Session == accept.Session {
		return false
	}
	var index client.EventIndex
	for _, event := range c.Sessions[accept.Session].Events {
		if event.At <= accept.Start {
			index = event.Index
		}
	}
	for ; index < found.before; index++ {
		if slot := findSlot(c.stages[index], accept.User); slot > 0 && c.stages[index][slot].Grant != 0 {
			return true
		}
	}
	return false
}

// isBanned reports whether user is banned after the event with index.
func (c *class) isBanned(user client.UserID, index client.EventIndex) (isBanned bool) {
	for event := range c.iterateLog(client.EventBan, client.EventUnban) {
		if event.User == user && event.Index <= index {
			isBanned = event.Kind == client.EventBan
		}
	}
	return isBanned
}

// matchRequests computes a maximum matching between requests and ascending indexes, and returns what is left of each.
func matchRequests(
	requests []bounds,
	indexes []client.EventIndex,
	canCause func(bounds, client.EventIndex) bool,
) (unmatchedRequests []bounds, unmatchedIndexes []client.EventIndex) {
	unmatchedIndexes = slices.Clone(indexes)
	for _, found := range slices.SortedFunc(slices.Values(requests), func(a, b bounds) int { return cmp.Compare(a.before, b.before) }) {
		position := slices.IndexFunc(unmatchedIndexes, func(index client.EventIndex) bool { return canCause(found, index) })
		if position < 0 {
			unmatchedRequests = append(unmatchedRequests, found)
		} else {
			unmatchedIndexes = slices.Delete(unmatchedIndexes, position, position+1)
		}
	}
	return unmatchedRequests, unmatchedIndexes
}

func checkRefusals(c *class, r *result) {
	for _, request := range c.selectRequests(history.Invite, history.Demote, history.Leave) {
		isCause := map[client.Refusal]func(history.Stage) bool{
			client.RefusalStageFull:      func(stage history.Stage) bool { return findSlot(stage, "") < 0 },
			client.RefusalAlreadyOnStage: func(stage history.Stage) bool { return findSlot(stage, request.User) > 0 },
			client.RefusalNotOnStage:     func(stage history.Stage) bool { return findSlot(stage, request.User) < 0 },
		}[request.Refusal]
		if isCause == nil {
			continue
		}
		found, isPossible := c.findBounds(request), false
		for index := found.after; index < found.before && !isPossible; index++ {
			stage, isKnown := c.stages[index]
			isPossible = !isKnown || isCause(stage)
		}
		r.expectTrue(isPossible, "%+v has a refusal that holds at no index from %d to %d", request, found.after, found.before)
	}
}
