package load

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"
)

// watchExchanges returns three machines whose watches have reached the first, and their contexts.
func watchExchanges(t *testing.T, toleratesLoss bool) (exchanges []*exchange, contexts []context.Context) {
	t.Helper()
	exchanges = startExchanges(t, "key", "key", "key")
	for _, e := range exchanges {
		ctx, cancel := e.watchMachines(t.Context(), toleratesLoss)
		t.Cleanup(cancel)
		contexts = append(contexts, ctx)
	}
	for _, e := range exchanges[1:] {
		<-e.watchStarted
	}
	return exchanges, contexts
}

func TestOneMachinesFailureEndsAllShares(t *testing.T) {
	for expected, fail := range map[string]func([]*exchange){
		"machine 1 has failed: disk full": func(all []*exchange) { all[1].reportDeparture(errors.New("disk full")) },
		"machine 0 has failed: disk full": func(all []*exchange) { all[0].reportDeparture(errors.New("disk full")) },
		"machine 1 has died":              func(all []*exchange) { all[1].close() },
		"machine 0 has died":              func(all []*exchange) { all[0].toleratesLoss.Store(true); _ = all[0].server.Close() },
	} {
		exchanges, contexts := watchExchanges(t, false)
		fail(exchanges)
		select {
		case <-contexts[2].Done():
		case <-time.After(time.Minute):
		}
		if cause := context.Cause(contexts[2]); cause == nil || !strings.Contains(cause.Error(), expected) {
			t.Errorf("machine 2 ended with %v, expected %q", cause, expected)
		}
	}
}

func TestSharesGoOnAfterADepartureOrAToleratedLoss(t *testing.T) {
	for _, toleratesLoss := range []bool{false, true} {
		exchanges, contexts := watchExchanges(t, toleratesLoss)
		if !toleratesLoss {
			exchanges[1].reportDeparture(nil)
		}
		exchanges[1].close()
		if _, err := exchanges[2].probeClock(contexts[2], 0, 3); err != nil {
			t.Fatal(err)
		}
		exchanges[0].reportDeparture(nil)
		<-exchanges[2].outcome.Done()
		if cause := context.Cause(exchanges[2].outcome); !errors.Is(cause, errRunEnded) {
			t.Errorf("tolerated loss %v: the run ended with %v", toleratesLoss, cause)
		}
	}
}

func TestNodeWithoutAReadingKeepsItsPreviousOne(t *testing.T) {
	previous := &readings{Nodes: nodeStatuses{1: {ViewerCount: 10}, 2: {LedShards: []int{0}}}}
	merged := mergeReadings(previous, []*readings{{Nodes: nodeStatuses{}}, {Nodes: nodeStatuses{1: {ViewerCount: 20}}}})
	if merged.Nodes[1].ViewerCount != 20 || len(merged.Nodes[2].LedShards) != 1 {
		t.Errorf("the merged readings are %+v", merged.Nodes)
	}
}
