package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

// hedgeDelay, times the number of unanswered requests, is the wait before the next gateway is asked too. It grows so
// that overloaded gateways get few extra requests. web/src/lib/join.ts has the same rule.
const hedgeDelay = 300 * time.Millisecond

// confirmationTimeout bounds the wait for the other gateways after a provisional reply.
const confirmationTimeout = time.Second

// selectionTimeout bounds SelectGateway, for which a dead machine gives no error.
const selectionTimeout = 10 * time.Second

var errDirectoryUnreachable = errors.New("the gateway does not reach floor control")

// isFinal reports whether every gateway would answer with err.
func isFinal(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.Status < http.StatusInternalServerError && refusal.Status != http.StatusTooManyRequests
}

// JoinAny sends request to gateways in order, each at most once, and returns the first reply and its gateway. It
// asks the next when one fails or is slow, because a dead machine gives no error. Surplus tickets are harmless:
// a session starts only when it connects. If all gateways fail, the error is that of each. A provisional reply is
// returned only if no other kind follows within confirmationTimeout.
func JoinAny(ctx context.Context, gateways []*Client, request Request) (*Reply, *Client, error) {
	return RejoinAny(ctx, gateways, request, nil)
}

// RejoinAny is JoinAny, but returns no provisional reply of rolledBackEpoch, unless that is nil.
func RejoinAny(ctx context.Context, gateways []*Client, request Request, rolledBackEpoch *uint32) (*Reply, *Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var provisional struct {
		sync.Mutex
		reply   *Reply
		gateway *Client
	}
	reply, gateway, err := askAny(ctx, gateways, func(ctx context.Context, gateway *Client) (*Reply, error) {
		reply, err := gateway.Join(ctx, request)
		if err != nil || !reply.IsProvisional {
			return reply, err
		}
		provisional.Lock()
		defer provisional.Unlock()
		isRolledBack := rolledBackEpoch != nil && reply.Class.LogEpoch == *rolledBackEpoch
		if !isRolledBack && (provisional.reply == nil || reply.Class.LogEpoch > provisional.reply.Class.LogEpoch) {
			provisional.reply, provisional.gateway = reply, gateway
			time.AfterFunc(confirmationTimeout, cancel)
		}
		return nil, errDirectoryUnreachable
	})
	provisional.Lock()
	defer provisional.Unlock()
	// Only floor control says that no class runs, whereas one gateway may lack a token's key.
	refusal, isRefusal := errors.AsType[*Error](err)
	if err != nil && provisional.reply != nil && (!isRefusal || refusal.Code != CodeNotFound) {
		return provisional.reply, provisional.gateway, nil
	}
	return reply, gateway, err
}

// SelectGateway returns the gateway for one write: the first of gateways that is healthy and reaches floor control,
// or else the first that answers, or else the first.
// The write itself must not be hedged, because a slow gateway could carry out its copy after the caller's next write.
func SelectGateway(ctx context.Context, gateways []*Client) *Client {
	if len(gateways) == 1 {
		return gateways[0]
	}
	ctx, cancel := context.WithTimeout(ctx, selectionTimeout)
	defer cancel()
	var responders sync.Map
	_, selected, _ := askAny(ctx, gateways, func(ctx context.Context, gateway *Client) (Health, error) {
		health, err := gateway.GetHealth(ctx)
		if refusal, isRefusal := errors.AsType[*Error](err); err == nil || isRefusal && refusal.Status == http.StatusServiceUnavailable {
			responders.Store(gateway, true)
		}
		if err == nil && !health.DirectoryReachable {
			err = errDirectoryUnreachable
		}
		return health, err
	})
	for _, gateway := range gateways {
		if _, hasAnswered := responders.Load(gateway); hasAnswered {
			selected = cmp.Or(selected, gateway)
		}
	}
	return cmp.Or(selected, gateways[0])
}

// PostToAny sends body to gateways as JoinAny does, and returns the first reply. A repetition of the request must have no effect.
func PostToAny[Reply any](ctx context.Context, gateways []*Client, path string, body any) (Reply, error) {
	reply, _, err := askAny(ctx, gateways, func(ctx context.Context, gateway *Client) (reply Reply, err error) {
		err = gateway.PostJSON(ctx, path, body, &reply)
		return reply, err
	})
	return reply, err
}

func askAny[T any](ctx context.Context, gateways []*Client, ask func(context.Context, *Client) (T, error)) (reply T, _ *Client, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		gateway *Client
		reply   T
		err     error
	}
	attempts := make(chan attempt, len(gateways))
	var errs []error
	for startedCount := 0; len(errs) < len(gateways); {
		var hedge <-chan time.Time
		if startedCount < len(gateways) {
			gateway := gateways[startedCount]
			go func() {
				reply, err := ask(ctx, gateway)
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
	return reply, nil, errors.Join(errs...)
}
