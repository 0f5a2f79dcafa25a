package rules

import (
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func TestReleaseBeforeABanIsADemotionsOnlyWithAnEarlierStamp(t *testing.T) {
	for _, scenario := range []struct {
		banStamp             client.ClassTime
		outcome              history.Outcome
		nextKind             client.EventKind
		expectedFailureCount int
	}{
		{2, history.Accepted, client.EventBoard, 0}, {2, history.Refused, client.EventBoard, 0},
		{1, history.Accepted, client.EventBoard, 1},
		// The epoch gives both events its own stamp.
		{2, history.Accepted, client.EventEpoch, 1},
	} {
		c := &class{Class: &history.Class{Requests: []history.Request{
			{Operation: history.Demote, User: "student", Start: 1, End: 2, Outcome: scenario.outcome},
			{Operation: history.Ban, User: "student", Start: 3, End: 4, Outcome: history.Accepted},
			{Operation: history.UpdateBoard, Index: 4, Start: 5, End: 6, Outcome: history.Accepted},
		}}, lastIndex: 3, log: map[client.EventIndex]*history.Event{
			1: {Index: 1, Stamp: 1, Content: history.Content{Kind: client.EventRelease, User: "student", Reason: client.ReleaseDemoted}},
			2: {Index: 2, Stamp: scenario.banStamp, Content: history.Content{Kind: client.EventBan, User: "student"}},
			3: {Index: 3, Stamp: 2, Content: history.Content{Kind: scenario.nextKind}},
		}}
		r := result{groups: map[string]*group{}}
		checkChanges(c, &r)
		if _, failureCount := r.countSamples(); failureCount != scenario.expectedFailureCount {
			t.Errorf("%+v: failureCount = %d", scenario, failureCount)
		}
	}
}

func TestReleaseWithTheStampOfABanIsADemotionsOnlyIfTheRequestsOverlap(t *testing.T) {
	newRequest := func(operation history.Operation, start, end history.Time, outcome history.Outcome) history.Request {
		return history.Request{Operation: operation, User: "student", Start: start, End: end, Outcome: outcome}
	}
	demote := func(start, end history.Time) history.Request {
		return newRequest(history.Demote, start, end, history.Accepted)
	}
	ban := newRequest(history.Ban, 4, 6, history.Accepted)
	for name, scenario := range map[string]struct {
		requests             []history.Request
		reason               client.ReleaseReason
		expectedFailureCount int
	}{
		"only a ban": {[]history.Request{ban}, client.ReleaseDemoted, 0},
		"overlap":    {[]history.Request{demote(3, 5), ban}, client.ReleaseDemoted, 0},
		"unanswered ban": {
			[]history.Request{newRequest(history.Ban, 1, 2, history.Unknown), demote(3, 5)}, client.ReleaseDemoted, 0,
		},
		"answered before the ban": {[]history.Request{demote(1, 3), ban}, client.ReleaseDemoted, 1},
		"sent after the ban":      {[]history.Request{ban, demote(7, 8)}, client.ReleaseDemoted, 1},
		"two demotions":           {[]history.Request{demote(3, 5), demote(4, 5), ban}, client.ReleaseDemoted, 1},
		"overlap with a refused ban": {
			[]history.Request{newRequest(history.Ban, 1, 2, history.Refused), demote(1, 3), ban}, client.ReleaseDemoted, 1,
		},
		"leave":                   {[]history.Request{newRequest(history.Leave, 3, 5, history.Accepted), ban}, client.ReleaseLeft, 0},
		"leave without a request": {[]history.Request{ban}, client.ReleaseLeft, 1},
	} {
		stroke := history.Request{Operation: history.UpdateBoard, Index: 3, Start: 9, End: 10, Outcome: history.Accepted}
		recorded := &history.Class{Requests: append(scenario.requests, stroke)}
		c := &class{Class: recorded, lastIndex: 2, log: map[client.EventIndex]*history.Event{
			1: {Index: 1, Stamp: 1, Content: history.Content{Kind: client.EventRelease, User: "student", Reason: scenario.reason}},
			2: {Index: 2, Stamp: 1, Content: history.Content{Kind: client.EventBan, User: "student"}},
		}}
		r := result{groups: map[string]*group{}}
		checkChanges(c, &r)
		if _, failureCount := r.countSamples(); failureCount != scenario.expectedFailureCount {
			t.Errorf("%s: failureCount = %d, expected %d", name, failureCount, scenario.expectedFailureCount)
		}
	}
}

func TestUnansweredBanExcusesNoDemotionAfterItsOwnEvent(t *testing.T) {
	for demotionEnd, expectedFailureCount := range map[history.Time]int{6: 1, 8: 0} {
		c := &class{Class: &history.Class{Requests: []history.Request{
			{Operation: history.Ban, User: "student", Start: 1, End: 2, Outcome: history.Unknown},
			{Operation: history.Unban, User: "student", Start: 3, End: 4, Outcome: history.Accepted},
			{Operation: history.Demote, User: "student", Start: 5, End: demotionEnd, Outcome: history.Accepted},
			{Operation: history.Ban, User: "student", Start: 7, End: 9, Outcome: history.Accepted},
			{Operation: history.UpdateBoard, Index: 5, Start: 10, End: 11, Outcome: history.Accepted},
		}}, lastIndex: 4, log: map[client.EventIndex]*history.Event{
			1: {Index: 1, Stamp: 1, Content: history.Content{Kind: client.EventBan, User: "student"}},
			2: {Index: 2, Stamp: 2, Content: history.Content{Kind: client.EventUnban, User: "student"}},
			3: {Index: 3, Stamp: 3, Content: history.Content{Kind: client.EventRelease, User: "student", Reason: client.ReleaseDemoted}},
			4: {Index: 4, Stamp: 3, Content: history.Content{Kind: client.EventBan, User: "student"}},
		}}
		r := result{groups: map[string]*group{}}
		checkChanges(c, &r)
		if _, failureCount := r.countSamples(); failureCount != expectedFailureCount {
			t.Errorf("demotionEnd = %d: failureCount = %d, expected %d", demotionEnd, failureCount, expectedFailureCount)
		}
	}
}
