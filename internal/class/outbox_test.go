package class

import (
	"errors"
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/timeline"
)

const start timeline.Instant = 1000

func newOutbox(t *testing.T, kinds ...RequestKind) *Outbox {
	outbox := &Outbox{}
	for _, kind := range kinds {
		if _, err := outbox.Add(start, Request{Kind: kind}); err != nil {
			t.Fatal(err)
		}
	}
	return outbox
}

func requireDue(t *testing.T, outbox *Outbox, now timeline.Instant, expected ...Request) {
	t.Helper()
	if actual := outbox.TakeDue(now); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("due requests are %+v, expected %+v", actual, expected)
	}
}

func TestOutboxChainsOrderedRequestsAndRepeats(t *testing.T) {
	outbox := newOutbox(t, RequestLeave, RequestRaiseHand, RequestLeave)
	requireDue(t, outbox, start,
		Request{Sequence: 1, Oldest: 1, Kind: RequestLeave},
		Request{Sequence: 2, Kind: RequestRaiseHand},
		Request{Sequence: 3, After: 1, Oldest: 1, Kind: RequestLeave})
	for i, step := range []struct {
		answer Answer
		isNew  bool
	}{
		{Answer{Sequence: 1, Outcome: OutcomeAccepted}, true},
		{Answer{Sequence: 1, Outcome: OutcomeAccepted}, false},
		{Answer{Sequence: 2, Outcome: OutcomeAccepted}, true},
		{Answer{Sequence: 3, Outcome: OutcomePending}, true},
		{Answer{Sequence: 3, Outcome: OutcomePending}, false},
	} {
		if isNew := outbox.HandleAnswer(&step.answer); isNew != step.isNew {
			t.Errorf("answer %d: isNew is %t", i, isNew)
		}
	}
	requireDue(t, outbox, start.Add(RepeatInterval)-1)
	requireDue(t, outbox, outbox.GetDeadline(), Request{Sequence: 3, Attempt: 1, Oldest: 3, Kind: RequestLeave})
}

func TestLocalRefusalCountsOnlyIfItCoversEveryAttempt(t *testing.T) {
	outbox := newOutbox(t, RequestLeave, RequestLeave)
	outbox.TakeDue(start)
	outbox.RepeatAll(start)
	outbox.TakeDue(start)
	refusal := Answer{Sequence: 1, Outcome: OutcomeRefused, Refusal: RefusalNoQuorum}
	if outbox.HandleAnswer(&refusal) {
		t.Fatal("a refusal of the first of two attempts is reported")
	}
	if refusal.Attempt = 1; !outbox.HandleAnswer(&refusal) {
		t.Fatal("a refusal of both attempts is not reported")
	}
	requireDue(t, outbox, start, Request{Sequence: 2, Attempt: 2, Oldest: 2, Kind: RequestLeave})
}

func TestOutboxWindowIsBounded(t *testing.T) {
	outbox := newOutbox(t)
	for i := range MaxRequestWindow + 1 {
		if _, err := outbox.Add(start, Request{Kind: RequestLeave}); errors.Is(err, ErrOutboxFull) != (i == MaxRequestWindow) {
			t.Fatalf("request %d: error is %v", i+1, err)
		}
	}
	if err := outbox.TakeDue(start)[MaxRequestWindow-1].Validate(); err != nil {
		t.Errorf("the last request of a full window is invalid: %v", err)
	}
}
