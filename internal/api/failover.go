package api

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// hedgeDelay, times the number of unanswered requests, is the wait before the next gateway is asked too. It grows so
// that overloaded gateways get few extra requests. web/src/lib/join.ts has the same rule.
const hedgeDelay = 300 * time.Millisecond

// isFinal reports whether every gateway would answer with err.
func isFinal(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Status < http.StatusInternalServerError && refusal.Status != http.StatusTooManyRequests
}

// JoinAny sends request to gateways in order, each at most once, and returns the first reply and its gateway. It
// asks the next when one fails or is slow, because a dead machine gives no error. Surplus tickets are harmless:
// a session starts only when it connects. If all gateways fail, the error is that of each.
func JoinAny(ctx context.Context, gateways []*Client, request Request) (*Reply, *Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		gateway *Client
		reply   *Reply
		err     error
	}
	attempts := make(chan attempt, len(gateways))
	var errs []error
	for startedCount := 0; len(errs) < len(gateways); {
		var hedge <-chan time.Time
		if startedCount < len(gateways) {
			gateway := gateways[startedCount]
			go func() {
				reply, err := gateway.Join(ctx, request)
				attempts <- attempt{gateway, reply, err}
			}()
			startedCount++
			hedge = time.After(hedgeDelay * time.Duration(startedCount-len(errs)))
		}
		select {
		case <-hedge:
		case result := <-attempts:
			if result.err == nil || isFinal(result.err) {
				return result.reply, result.gateway, result.err
			}
			errs = append(errs, result.err)
		}
	}
	return nil, nil, errors.Join(errs...)
}
