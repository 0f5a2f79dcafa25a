package class

import (
	"errors"
	"reflect"
	"testing"
	"time"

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
	refusal.Attempt = 1
	if !outbox.HandleAnswer(&refusal) {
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
	// Answers to all but the oldest request keep the window full, and restore the budget.
	var last Request
	for last.Sequence < MaxRequestWindow {
		for _, last = range outbox.TakeDue(start) {
			if last.Sequence > 1 {
				outbox.HandleAnswer(&Answer{Sequence: last.Sequence, Outcome: OutcomeAccepted})
			}
		}
	}
	if err := last.Validate(); err != nil || last.Oldest != 1 {
		t.Errorf("the last request of a full window is invalid: %v", err)
	}
}

func TestPendingStrokesCostABoundedRateAndDrainWithTheirAnswers(t *testing.T) {
	const strokeCount = 1000
	outbox, now := &Outbox{}, start
	draw := Request{Kind: RequestBoard, Board: BoardOperation{Kind: BoardDraw, Points: make([]Point, 50)}}
	sentSize := 0
	for range strokeCount {
		if _, err := outbox.Add(now, draw); err != nil {
			t.Fatal(err)
		}
		for _, request := range outbox.TakeDue(now) {
			sentSize += len(AppendRequest(nil, &request))
		}
		now = now.Add(40 * time.Millisecond)
	}
	if limit := maxBudgetSize + 41*2000; sentSize > limit {
		t.Errorf("%d bytes were sent in 40 s without an answer, expected at most %d", sentSize, limit)
	}
	sequence, _ := outbox.Add(now, Request{Kind: RequestInvite, User: "student"})
	if due := outbox.TakeDue(now); len(due) == 0 || due[len(due)-1].Sequence != sequence {
		t.Fatal("an invitation waits behind the strokes")
	}
	answeredCount := 0
	for roundTripCount := 0; answeredCount < strokeCount; roundTripCount++ {
		if roundTripCount == 20 {
			t.Fatalf("%d of %d strokes are answered after 20 round trips", answeredCount, strokeCount)
		}
		now = now.Add(200 * time.Millisecond)
		for _, request := range outbox.TakeDue(now) {
			if request.Kind == RequestBoard && outbox.HandleAnswer(&Answer{Sequence: request.Sequence, Outcome: OutcomeAccepted}) {
				answeredCount++
			}
		}
	}
}

func TestSupersededHandChangeResumesAfterARefusal(t *testing.T) {
	outbox := newOutbox(t, RequestRaiseHand)
	outbox.TakeDue(start)
	outbox.TakeDue(start.Add(RepeatInterval))
	now := start.Add(2 * RepeatInterval)
	if _, err := outbox.Add(now, Request{Kind: RequestLowerHand}); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []uint32{2, 1} {
		if due := outbox.TakeDue(now); len(due) != 1 || due[0].Sequence != expected {
			t.Fatalf("the due requests are %+v, expected only sequence %d", due, expected)
		}
		outbox.HandleAnswer(&Answer{Sequence: expected, Outcome: OutcomeRefused, Refusal: RefusalForbidden})
	}
}
