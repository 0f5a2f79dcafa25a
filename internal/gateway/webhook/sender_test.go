package webhook

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
)

// fakePeers is a Log with the events 1 and 2, and a receiver that accepts the second.
type fakePeers struct {
	createdAt   time.Time
	deliveredID uint64
	claimCount  int
	attemptIDs  []string
	answerFirst func(*http.Request) (status int)
}

func (f *fakePeers) ClaimNextEvent(_ context.Context, deliveredID uint64) (api.Event, bool, error) {
	f.deliveredID, f.claimCount = max(f.deliveredID, deliveredID), f.claimCount+1
	if f.deliveredID == 2 {
		return api.Event{}, false, nil
	}
	return api.Event{ID: f.deliveredID + 1, Timestamp: f.createdAt}, true, nil
}

func (f *fakePeers) RoundTrip(request *http.Request) (*http.Response, error) {
	id, status := request.Header.Get("Webhook-Id"), http.StatusOK
	f.attemptIDs = append(f.attemptIDs, id)
	if id == "1" && request.Method == http.MethodPost {
		status = f.answerFirst(request)
	}
	return &http.Response{StatusCode: status, Body: http.NoBody, Header: http.Header{"Location": {"/other"}}}, nil
}

func runSender(t *testing.T, duration time.Duration, answerFirst func(*http.Request) int) (peers *fakePeers, failure string) {
	synctest.Test(t, func(t *testing.T) {
		peers = &fakePeers{createdAt: time.Now(), answerFirst: answerFirst}
		sender := &Sender{
			Log: peers, Transport: peers, Logger: slog.New(slog.DiscardHandler),
			GetEndpoint: func() Endpoint { return Endpoint{URL: "http://127.0.0.1/", Keys: [][]byte{make([]byte, 32)}} },
		}
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		sender.Run(ctx)
		failure = sender.GetFailure()
	})
	return peers, failure
}

func TestRefusedEventDelaysItsSuccessorForADay(t *testing.T) {
	for _, status := range []int{http.StatusFound, http.StatusBadRequest, http.StatusServiceUnavailable} {
		refuseEvent := func(*http.Request) int { return status }
		peers, failure := runSender(t, time.Hour, refuseEvent)
		if count := len(peers.attemptIDs); count < 60 || count > 70 || peers.deliveredID != 0 || !strings.Contains(failure, "status") {
			t.Errorf("status %d: %d attempts in an hour, with the cursor %d and the failure %q", status, count, peers.deliveredID, failure)
		}
		if peers, failure = runSender(t, maxEventAge+2*maxRetryDelay, refuseEvent); peers.deliveredID != 2 || failure != "" {
			t.Errorf("status %d: the cursor is %d and the failure %q after a day, expected 2 and none", status, peers.deliveredID, failure)
		}
	}
}

func TestSenderRenewsItsLeaseDuringASlowAttempt(t *testing.T) {
	peers, _ := runSender(t, 11*time.Second, func(*http.Request) int {
		time.Sleep(9 * time.Second)
		return http.StatusOK
	})
	if !slices.Equal(peers.attemptIDs, []string{"1", "2"}) || peers.claimCount < 10 {
		t.Errorf("attempts %q and %d claims, expected one for each event and for each second", peers.attemptIDs, peers.claimCount)
	}
}
