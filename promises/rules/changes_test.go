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
