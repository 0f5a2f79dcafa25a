package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// Every other machine holds one request open at the first machine for the whole run. The reply carries the first failure of any
// machine, and a request that breaks off shows that one of its two ends has died.

// maxFailureSize bounds the text of a failure.
const maxFailureSize = 4 << 10

// watchKeepAlive finds a machine that has lost its power within a minute. The kernel answers for a process that is only slow, but
// a congested network has dropped all probes for 15 s.
var watchKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 55}

// machineError is the error with which a share ends because of another machine.
type machineError struct{ text string }

func (f *machineError) Error() string { return f.text }

// errRunEnded is the cause of exchange.outcome after a run without a failure.
var errRunEnded = errors.New("the run has ended")

// watchMachines returns a context that ends with a *machineError when another machine fails. If toleratesLoss is set, a machine that
// dies or is cut off without a word is no failure, because faults from outside do that.
func (e *exchange) watchMachines(ctx context.Context, toleratesLoss bool) (context.Context, context.CancelFunc) {
	e.toleratesLoss.Store(toleratesLoss)
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(e.outcome, func() {
		if cause := context.Cause(e.outcome); !errors.Is(cause, errRunEnded) {
			cancel(cause)
		}
	})
	if e.machineIndex != 0 {
		go e.watchFirstMachine()
	}
	return ctx, func() { cancel(nil) }
}

func (e *exchange) watchFirstMachine() {
	for hasConnected := false; e.outcome.Err() == nil; sleepUntil(e.outcome, time.Now().Add(exchangeRetryInterval)) {
		response, err := e.postRequest(e.outcome, fmt.Sprintf("/watch/%d", e.machineIndex), nil)
		var text []byte
		if err == nil {
			if !hasConnected {
				hasConnected = true
				close(e.watchStarted)
			}
			text, err = io.ReadAll(response.Body)
			err = errors.Join(err, response.Body.Close())
		}
		switch {
		case err == nil && len(text) == 0:
			e.setOutcome(errRunEnded)
		case err == nil:
			e.setOutcome(&machineError{strings.TrimSpace(string(text))})
		case hasConnected && !e.toleratesLoss.Load():
			e.setOutcome(&machineError{fmt.Sprintf("machine 0 has died or is cut off: %v", err)})
		}
	}
}

func (e *exchange) handleWatch(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush() // A broken connection also ends the request's context.
	select {
	case <-e.outcome.Done():
		if failure, isFailure := errors.AsType[*machineError](context.Cause(e.outcome)); isFailure {
			fmt.Fprint(w, failure.text)
		}
	case <-r.Context().Done():
		if _, hasLeft := e.departures.Load(r.PathValue("machine")); !hasLeft && !e.toleratesLoss.Load() {
			e.setOutcome(&machineError{fmt.Sprintf("machine %s has died or is cut off", r.PathValue("machine"))})
		}
	}
}

func (e *exchange) handleDeparture(_ http.ResponseWriter, r *http.Request) {
	e.departures.Store(r.PathValue("machine"), true)
	if text, _ := io.ReadAll(io.LimitReader(r.Body, maxFailureSize)); len(text) > 0 { // A part of the text is still a failure.
		e.setOutcome(&machineError{string(text)})
	}
}

// reportDeparture tells the other machines that this one's share has ended with err, which may be nil. Only the first call counts.
func (e *exchange) reportDeparture(err error) {
	outcome, text := errRunEnded, ""
	if err != nil && e.url != "" {
		text = fmt.Sprintf("machine %d has failed: %v", e.machineIndex, err)
		outcome = &machineError{text}
	}
	if e.machineIndex != 0 && e.outcome.Err() == nil {
		ctx, cancel := context.WithTimeout(e.outcome, cleanupTimeout)
		defer cancel()
		// Without this request, the first machine takes the end of the watch for a failure.
		_, _ = e.sendRequest(ctx, fmt.Sprintf("/departures/%d", e.machineIndex), []byte(text))
	}
	e.setOutcome(outcome)
}
