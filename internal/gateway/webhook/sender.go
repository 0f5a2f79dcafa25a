// Package webhook sends the directory's events to the academy as Standard Webhooks, at least once. Every gateway runs a Sender. The
// directory leases the delivery to one of them, and stores how far it has got. Events go in order, except those that it has deferred.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"zuhra.academy/classroom/internal/api"
)

const (
	// claimInterval is a quarter of the directory's lease.
	claimInterval  = time.Second
	requestTimeout = 15 * time.Second
	// The delay before the next attempt doubles from minRetryDelay. With requestTimeout, maxRetryDelay stays under a minute.
	minRetryDelay, maxRetryDelay = time.Second, 40 * time.Second
)

// defaultTransport reuses no connection. A timeout leaves an HTTP/2 connection in the pool, so one that a firewall has dropped would
// fail every later attempt.
var defaultTransport = &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}

// Outcome names the event of an attempt in one of its fields, or is zero.
type Outcome struct{ DeliveredID, FailedID uint64 }

// Claim holds the events that are due. One that does not exist has the ID 0.
type Claim struct {
	HasLease bool
	// Next is the next event in order. Deferred is one of the DeferredCount undelivered events for which it no longer waits.
	Next, Deferred api.Event
	DeferredCount  int
}

// Log is the directory's event log.
type Log interface {
	// ClaimDelivery stores outcome, and takes or renews the lease. After a failure, the lease passes to another gateway if one claims it.
	ClaimDelivery(ctx context.Context, outcome Outcome) (Claim, error)
}

// Endpoint is the receiver of the webhooks. Each of Keys signs every request. An empty URL disables webhooks.
type Endpoint struct {
	URL  string
	Keys [][]byte
}

// Sender is one gateway's part of the delivery.
type Sender struct {
	Log Log
	// GetEndpoint returns the configuration of the last reload.
	GetEndpoint func() Endpoint
	Logger      *slog.Logger
	// Transport is set only by tests.
	Transport http.RoundTripper

	failure atomic.Pointer[string]
}

// GetFailure describes an undelivered event whose attempt has failed, or is empty. It is safe for concurrent use.
func (s *Sender) GetFailure() string {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}

// backoff paces the attempts of the next event, or those of all deferred events.
type backoff struct {
	retryAt    time.Time
	retryDelay time.Duration
	// failedID and err belong to the last attempt, if that has failed.
	failedID uint64
	err      error
}

func (b *backoff) isDue(event *api.Event) bool { return event.ID != 0 && !time.Now().Before(b.retryAt) }

// attempt is a request in progress.
type attempt struct {
	id      uint64
	backoff *backoff
	result  chan error
}

// Run sends webhooks until ctx is canceled. It renews the lease also during an attempt, so a slow receiver causes no duplicate.
func (s *Sender) Run(ctx context.Context) {
	var (
		outcome        Outcome
		next, deferred backoff
		current        attempt
	)
	for ticks := time.Tick(claimInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case err := <-current.result:
			outcome, current = s.finishAttempt(current, err), attempt{}
		}
		endpoint := s.GetEndpoint()
		if endpoint.URL == "" {
			s.failure.Store(nil)
			continue
		}
		claim, err := s.Log.ClaimDelivery(ctx, outcome)
		if err != nil {
			continue
		}
		if outcome = (Outcome{}); claim.Next.ID != next.failedID {
			next = backoff{}
		}
		s.failure.Store(new(describeFailure(&claim, &next, &deferred)))
		switch {
		case !claim.HasLease || current.result != nil:
		case deferred.isDue(&claim.Deferred):
			current = s.startAttempt(ctx, endpoint, claim.Deferred, &deferred)
		case next.isDue(&claim.Next):
			current = s.startAttempt(ctx, endpoint, claim.Next, &next)
		}
	}
}

func describeFailure(claim *Claim, next, deferred *backoff) string {
	switch {
	case next.err != nil:
		return fmt.Sprintf("event %d: %s", next.failedID, next.err)
	case claim.DeferredCount > 0 && deferred.err != nil:
		return fmt.Sprintf("event %d, one of %d that are over a day old: %s", deferred.failedID, claim.DeferredCount, deferred.err)
	default:
		return ""
	}
}

func (s *Sender) startAttempt(ctx context.Context, endpoint Endpoint, event api.Event, pacing *backoff) attempt {
	started := attempt{id: event.ID, backoff: pacing, result: make(chan error, 1)}
	go func() { started.result <- s.sendEvent(ctx, endpoint, event) }()
	return started
}

func (s *Sender) finishAttempt(finished attempt, err error) Outcome {
	if err == nil {
		*finished.backoff = backoff{}
		return Outcome{DeliveredID: finished.id}
	}
	delay := min(max(2*finished.backoff.retryDelay, minRetryDelay), maxRetryDelay)
	*finished.backoff = backoff{retryAt: time.Now().Add(delay), retryDelay: delay, failedID: finished.id, err: err}
	s.Logger.Warn("a webhook has failed, and will be repeated", "event", finished.id, "error", err)
	return Outcome{FailedID: finished.id}
}

func (s *Sender) sendEvent(ctx context.Context, endpoint Endpoint, event api.Event) error {
	request, err := newRequest(ctx, endpoint, event, time.Now())
	if err != nil {
		return err
	}
	client := http.Client{
		Transport: cmp.Or[http.RoundTripper](s.Transport, defaultTransport), Timeout: requestTimeout,
		// A redirect would turn the request into a GET, whose success is no delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := client.Do(request)
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL {
		// The URL can hold a secret, and this error is logged.
		return failure.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver has answered with status %d, expected 2xx", response.StatusCode)
	}
	return nil
}

func newRequest(ctx context.Context, endpoint Endpoint, event api.Event, now time.Time) (*http.Request, error) {
	body, err := json.Marshal(event)
	if err != nil {
		return nil, err
	}
	id, signatures := fmt.Sprint(event.ID), make([]string, len(endpoint.Keys))
	for index, key := range endpoint.Keys {
		signer, err := standardwebhooks.NewWebhookRaw(key)
		if err == nil {
			signatures[index], err = signer.Sign(id, now, body)
		}
		if err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint.URL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, fmt.Sprint(now.Unix()))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return request, nil
}
