// Package webhook sends the directory's events to the academy as Standard Webhooks, at least once. Every gateway runs a Sender. The
// directory leases the delivery to one of them, and stores how far it has got. An event waits until every earlier one is delivered.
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

// Claim is the directory's answer to a Sender.
type Claim struct {
	HasLease bool
	// Next is the first undelivered event, or has the ID 0.
	Next api.Event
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

// backoff paces the attempts of the next event.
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
	id     uint64
	result chan error
}

// Run sends webhooks until ctx is canceled. It renews the lease also during an attempt, so a slow receiver causes no duplicate.
func (s *Sender) Run(ctx context.Context) {
	var (
		outcome Outcome
		next    backoff
		current attempt
	)
	for ticks := time.Tick(claimInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case err := <-current.result:
			outcome, current = s.finishAttempt(current.id, &next, err), attempt{}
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
		s.failure.Store(new(next.describeFailure()))
		if claim.HasLease && current.result == nil && next.isDue(&claim.Next) {
			current = s.startAttempt(ctx, endpoint, claim.Next)
		}
	}
}

func (b *backoff) describeFailure() string {
	if b.err == nil {
		return ""
	}
	return fmt.Sprintf("event %d: %s", b.failedID, b.err)
}

func (s *Sender) startAttempt(ctx context.Context, endpoint Endpoint, event api.Event) attempt {
	started := attempt{id: event.ID, result: make(chan error, 1)}
	go func() { started.result <- s.sendEvent(ctx, endpoint, event) }()
	return started
}

func (s *Sender) finishAttempt(eventID uint64, pacing *backoff, err error) Outcome {
	if err == nil {
		*pacing = backoff{}
		return Outcome{DeliveredID: eventID}
	}
	delay := min(max(2*pacing.retryDelay, minRetryDelay), maxRetryDelay)
	*pacing = backoff{retryAt: time.Now().Add(delay), retryDelay: delay, failedID: eventID, err: err}
	s.Logger.Warn("a webhook has failed, and will be repeated", "event", eventID, "error", err)
	return Outcome{FailedID: eventID}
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
