package class

import (
	"errors"
	"testing"
)

func TestLoweringThatARaiseCarriesOutIsNotReportedAsRefused(t *testing.T) {
	var outbox Outbox
	lowering, loweringErr := outbox.Add(1, Request{Kind: RequestLowerHand})
	_, raiseErr := outbox.Add(1, Request{Kind: RequestRaiseHand})
	if err := errors.Join(loweringErr, raiseErr); err != nil {
		t.Fatal(err)
	}
	if raise := outbox.TakeDue(1)[1]; raise.After != lowering {
		t.Fatalf("the raise has After = %d, expected %d", raise.After, lowering)
	}
	if outbox.HandleAnswer(&Answer{Sequence: lowering, Outcome: OutcomeRefused, Refusal: RefusalRateLimited}) {
		t.Error("the refusal is reported")
	}
	if !outbox.HandleAnswer(&Answer{Sequence: lowering, Outcome: OutcomeAccepted}) {
		t.Error("the acceptance of a repetition is not reported")
	}
}
