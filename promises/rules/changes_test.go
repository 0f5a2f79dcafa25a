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
		expectedFailureCount int
	}{{2, history.Accepted, 0}, {2, history.Refused, 0}, {1, history.Accepted, 1}} {
		c := &class{Class: &history.Class{Requests: []history.Request{
			{Operation: history.Demote, User: "student", Start: 1, End: 2, Outcome: scenario.outcome},
			{Operation: history.Ban, User: "student", Start: 3, End: 4, Outcome: history.Accepted},
			{Operation: history.UpdateBoard, Index: 3, Start: 5, End: 6, Outcome: history.Accepted},
		}}, lastIndex: 2, log: map[client.EventIndex]*history.Event{
			1: {Index: 1, Stamp: 1, Content: history.Content{Kind: client.EventRelease, User: "student", Reason: client.ReleaseDemoted}},
			2: {Index: 2, Stamp: scenario.banStamp, Content: history.Content{Kind: client.EventBan, User: "student"}},
		}}
		r := result{groups: map[string]*group{}}
		checkChanges(c, &r)
		if _, failureCount := r.countSamples(); failureCount != scenario.expectedFailureCount {
			t.Errorf("%+v: failureCount = %d", scenario, failureCount)
		}
	}
}
