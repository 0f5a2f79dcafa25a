package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/gateway/webhook"
	"zuhra.academy/classroom/internal/link"
)

// webhookFixture is a real directory with the events 1 and 2, its senders and their receiver.
type webhookFixture struct {
	store.Directory
	senders []*webhook.Sender

	mutex                    sync.Mutex
	state                    *directory.Directory
	lastIndex                uint64
	attemptIDs, deliveredIDs []string
	// clockOffset is added to the time of the log.
	clockOffset time.Duration
}

// answerWebhook returns the receiver's status, or 0 if the request gets no answer.
type answerWebhook func(gateway link.NodeID, eventID string) (status int)

func (f *webhookFixture) RunCommand(_ context.Context, command directory.Command) (directory.Result, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastIndex++
	conditions := floor.Conditions{RuleVersion: floor.CurrentRules, UnixSeconds: uint32(time.Now().Add(f.clockOffset).Unix())}
	return *requireValue(f.state.Apply(f.lastIndex, floor.AppendConditions(floor.EncodeBody(&command), conditions))), nil
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (r roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return r(request) }

func startWebhookFixture(ctx context.Context, gatewayCount int, answer answerWebhook) *webhookFixture {
	f := &webhookFixture{state: directory.New()}
	route := requireValue(f.RunCommand(ctx, directory.Command{Operation: directory.OperationCreate, Name: "physics"})).Records[0].Route
	requireValue(f.RunCommand(ctx, directory.Command{
		Operation: directory.OperationAddMilestones, Route: route, Milestones: directory.MilestoneStarted | directory.MilestoneEnded,
	}))
	for id := link.NodeID(1); int(id) <= gatewayCount; id++ {
		receive := func(request *http.Request) (*http.Response, error) {
			eventID := request.Header.Get("Webhook-Id")
			status := answer(id, eventID)
			f.mutex.Lock()
			f.attemptIDs = append(f.attemptIDs, eventID)
			if status == http.StatusOK {
				f.deliveredIDs = append(f.deliveredIDs, eventID)
			}
			f.mutex.Unlock()
			if request.Method != http.MethodPost {
				status = http.StatusOK
			} else if status == 0 {
				<-request.Context().Done()
				return nil, request.Context().Err()
			}
			return &http.Response{StatusCode: status, Body: http.NoBody, Header: http.Header{"Location": {"/other"}}}, nil
		}
		sender := &webhook.Sender{
			Log:       New(Config{Cluster: &config.Cluster{}, Directory: f, Self: &config.Node{ID: id}}).Milestones,
			Transport: roundTripFunc(receive),
			Logger:    slog.New(slog.DiscardHandler),
			GetEndpoint: func() webhook.Endpoint {
				return webhook.Endpoint{URL: "http://127.0.0.1/", Keys: [][]byte{make([]byte, 32)}}
			},
		}
		f.senders = append(f.senders, sender)
		go sender.Run(ctx)
		// The first gateway gets the lease, and the last is always the last to claim it.
		time.Sleep(10 * time.Millisecond)
	}
	return f
}

// requireState waits for duration, and checks the deliveries and whether a sender reports a failure.
func (f *webhookFixture) requireState(t *testing.T, duration time.Duration, expectedIDs []string, expectsFailure bool) (attemptCount int) {
	t.Helper()
	time.Sleep(duration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var failures string
	for _, sender := range f.senders {
		failures += sender.GetFailure()
	}
	if !slices.Equal(f.deliveredIDs, expectedIDs) || strings.Contains(failures, "event 1") != expectsFailure {
		t.Errorf("after %v the deliveries are %q with the failures %q, expected %q and a failure: %v",
			duration, f.deliveredIDs, failures, expectedIDs, expectsFailure)
	}
	return len(f.attemptIDs)
}

func TestRefusedEventIsNeverDroppedOrOvertaken(t *testing.T) {
	for _, refusal := range []int{http.StatusFound, http.StatusBadRequest, http.StatusServiceUnavailable, 0} {
		synctest.Test(t, func(t *testing.T) {
			repairedAt := time.Now().Add(2 * time.Hour)
			f := startWebhookFixture(t.Context(), 1, func(_ link.NodeID, eventID string) int {
				if eventID == "1" && time.Now().Before(repairedAt) {
					return refusal
				}
				return http.StatusOK
			})
			if count := f.requireState(t, time.Hour, nil, true); count < 60 || count > 100 {
				t.Errorf("status %d: %d attempts in an hour, expected 60 to 100", refusal, count)
			}
			f.mutex.Lock()
			f.clockOffset = 30 * 24 * time.Hour
			f.mutex.Unlock()
			f.requireState(t, 7*time.Minute, nil, true)
			f.requireState(t, time.Until(repairedAt)+time.Minute, []string{"1", "2"}, false)
		})
	}
}

func TestWebhooksKeepTheirOrderAfterADayOfRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		repairedAt := time.Now().Add(10 * time.Minute)
		f := startWebhookFixture(t.Context(), 1, func(_ link.NodeID, eventID string) int {
			if eventID == "1" && time.Now().Before(repairedAt) {
				return http.StatusServiceUnavailable
			}
			return http.StatusOK
		})
		f.requireState(t, time.Minute, nil, true)
		f.mutex.Lock()
		f.clockOffset = 24 * time.Hour
		f.mutex.Unlock()
		f.requireState(t, time.Until(repairedAt)+2*time.Minute, []string{"1", "2"}, false)
	})
}

func TestGatewaysThatCannotReachTheReceiverDelayAWebhookByUnderAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatewayCount = 4
		f := startWebhookFixture(t.Context(), gatewayCount, func(gateway link.NodeID, _ string) int {
			if gateway != gatewayCount {
				return 0
			}
			return http.StatusOK
		})
		f.requireState(t, time.Minute, []string{"1", "2"}, false)
	})
}

func TestSenderRenewsItsLeaseDuringASlowAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWebhookFixture(t.Context(), 2, func(link.NodeID, string) int {
			time.Sleep(9 * time.Second)
			return http.StatusOK
		})
		f.requireState(t, time.Minute, []string{"1", "2"}, false)
	})
}
