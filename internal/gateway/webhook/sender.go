// Package webhook sends the directory's events to the academy as Standard Webhooks, in order and at least once. Every gateway runs a
// Sender. The directory leases the delivery to one of them, and stores how far it has got.
package webhook

import (
	"bytes"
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
	// The delay before the next attempt doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
	// maxEventAge is the age from which a failed attempt is an event's last. One that the receiver always refuses would otherwise
	// block all later ones for good.
	maxEventAge = 24 * time.Hour
)

// Log is the directory's event log.
type Log interface {
	// ClaimNextEvent stores that the events through deliveredID need no further attempt, and takes or renews the lease. It returns the
	// first undelivered event, unless there is none or another gateway has the lease.
	ClaimNextEvent(ctx context.Context, deliveredID uint64) (event api.Event, exists bool, err error)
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
	// Transport defaults to http.DefaultTransport.
	Transport http.RoundTripper

	failure atomic.Pointer[string]
}

// GetFailure describes the last attempt of the event that s is repeating, or is empty. It is safe for concurrent use.
func (s *Sender) GetFailure() string {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}

// delivery is the progress of the first undelivered event.
type delivery struct {
	event api.Event
	// result is nil unless an attempt is in progress.
	result     chan error
	retryAt    time.Time
	retryDelay time.Duration
}

// Run sends webhooks until ctx is canceled. It renews the lease also during an attempt, so a slow receiver causes no duplicate.
func (s *Sender) Run(ctx context.Context) {
	var (
		deliveredID uint64
		current     delivery
	)
	for ticks := time.Tick(claimInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case err := <-current.result:
			if s.finishAttempt(&current, err) {
				deliveredID = current.event.ID
			}
		}
		endpoint := s.GetEndpoint()
		if endpoint.URL == "" {
			s.failure.Store(nil)
			continue
		}
		event, exists, err := s.Log.ClaimNextEvent(ctx, deliveredID)
		if err != nil || current.result != nil {
			continue
		}
		if event.ID != current.event.ID {
			current = delivery{event: event}
			s.failure.Store(nil)
		}
		if exists && !time.Now().Before(current.retryAt) {
			result := make(chan error, 1)
			current.result = result
			go func() { result <- s.sendEvent(ctx, endpoint, event) }()
		}
	}
}

// finishAttempt reports whether the event needs no further attempt.
func (s *Sender) finishAttempt(current *delivery, err error) (isFinal bool) {
	current.result = nil
	if err == nil {
		return true
	}
	if time.Since(current.event.Timestamp) > maxEventAge {
		s.Logger.Error("a webhook has failed for the last time", "event", current.event.ID, "error", err)
		return true
	}
	current.retryDelay = min(max(2*current.retryDelay, minRetryDelay), maxRetryDelay)
	current.retryAt = time.Now().Add(current.retryDelay)
	s.Logger.Warn("a webhook has failed, and will be repeated", "event", current.event.ID, "error", err)
	s.failure.Store(new(fmt.Sprintf("event %d: %s", current.event.ID, err)))
	return false
}

func (s *Sender) sendEvent(ctx context.Context, endpoint Endpoint, event api.Event) error {
	request, err := newRequest(ctx, endpoint, event, time.Now())
	if err != nil {
		return err
	}
	client := http.Client{
		Transport: s.Transport, Timeout: requestTimeout,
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
