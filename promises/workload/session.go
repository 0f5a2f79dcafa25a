package workload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/history"
)

// requestTimeout exceeds the longest fault, so that few outcomes stay unknown.
const requestTimeout = time.Minute

// session is one client and its record.
type session struct {
	*client.Client
	class *class
	// invitations and quizzes pass what the callbacks saw to the student's goroutine.
	invitations chan struct{}
	quizzes     chan client.EventIndex
	// lifetime ends with the dismissal or with closeSession.
	lifetime    context.Context
	endLifetime context.CancelFunc
	goroutines  sync.WaitGroup
	// acceptance serializes AcceptInvitation, because concurrent calls share one grant.
	acceptance sync.Mutex
	// lastPublished is the capture time of the last tick whose frames were all offered.
	lastPublished atomic.Int64

	mutex  sync.Mutex
	record *history.Session
	state  *client.State
	phase  client.Phase
	mutes  [client.SlotCount]bool
}

func (c *class) joinSession(ctx context.Context, user client.UserID, host cluster.Host, gatewayIndex int) (*session, error) {
	s := &session{
		class: c, state: &client.State{}, invitations: make(chan struct{}, 1), quizzes: make(chan client.EventIndex, 1),
		record: &history.Session{
			User: user, Role: getRole(user), IsLossy: c.IsLocal && host == cluster.LossyClients,
			Requested: c.readClock(), Ended: history.Never,
		},
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	gatewayIndex %= len(c.GatewayURLs)
	joined, err := client.Join(ctx, c.GatewayURLs[gatewayIndex], c.getToken(user), client.Options{
		HTTPClient:          c.newHTTPClient(host),
		FallbackGatewayURLs: slices.Concat(c.GatewayURLs[gatewayIndex+1:], c.GatewayURLs[:gatewayIndex]),
		OnAudio:             func(frame *client.Frame, rate float64) { s.recordFrame(frame, rate, false) },
		OnVideo:             func(frame *client.Frame, isShown bool) { s.recordFrame(frame, 1, isShown) },
		OnSnapshot:          s.recordSnapshot, OnEvent: s.recordEvent, OnPage: s.applyPage, OnMutes: s.setMutes, OnPhase: s.setPhase,
	})
	if err != nil {
		s.endLifetime()
		// A token ends with the ticket key that signed it.
		if refusal, isRefused := errors.AsType[*client.GatewayError](err); isRefused && refusal.Code == "invalid_token" {
			_, tokenErr := c.issueToken(ctx, user)
			err = errors.Join(err, tokenErr)
		}
		return nil, err
	}
	s.Client = joined
	s.record.Joined, s.record.Number = c.readClock(), joined.GetIdentity().Session
	c.mutex.Lock()
	s.record.ID = int32(len(c.sessions))
	c.sessions, c.record.Sessions = append(c.sessions, s), append(c.record.Sessions, s.record)
	c.mutex.Unlock()
	s.goroutines.Go(s.publishMedia)
	s.goroutines.Go(s.recordStatuses)
	return s, nil
}

func (s *session) recordStatuses() {
	var last history.Status
	for sleepFor(s.lifetime, 100*time.Millisecond) {
		status, err := s.GetStatus()
		next := history.Status{At: last.At, Node: uint16(status.Node), Phase: status.Phase, HasQuorum: status.HasQuorum}
		if err == nil && next != last {
			next.At = s.class.readClock()
			last, s.record.Statuses = next, append(s.record.Statuses, next)
		}
	}
}

// closeSession records why the session ended, and returns after its last callback. Calling it again has no effect.
func (s *session) closeSession() {
	status, _ := s.GetStatus() // A client that has stopped has no dismissal, and Err has the cause.
	err := s.Err()
	if errors.Is(err, client.ErrClosed) {
		return
	}
	s.mutex.Lock()
	s.record.Ended, s.record.Dismissal = min(s.record.Ended, s.class.readClock()), status.Dismissal
	if err != nil {
		s.record.Failure = err.Error()
	}
	s.mutex.Unlock()
	s.endLifetime()
	s.goroutines.Wait()
	s.Close()
	<-s.Done()
}

// recordCall runs call, and records request with the times and the outcome. call may add results to request.
// The end of the workload does not cancel it, because that would leave its outcome unknown.
func (s *session) recordCall(request *history.Request, call func(context.Context) error) *history.Request {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if s.lifetime.Err() != nil {
		request.Outcome = history.Unknown // Nothing is sent, so nothing is recorded.
		return request
	}
	request.Session, request.Start = s.record.ID, s.class.readClock()
	err := call(ctx)
	request.End, request.Outcome = s.class.readClock(), history.Accepted
	if refusal, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		request.Outcome, request.Refusal = history.Refused, refusal.Refusal
	} else if err != nil {
		request.Outcome, request.Error = history.Unknown, err.Error()
	}
	s.class.addRequest(*request)
	return request
}

// submitRequest makes and records a request that has no argument but the student whom it concerns.
func (s *session) submitRequest(operation history.Operation, user client.UserID) *history.Request {
	bindUser := func(method func(context.Context, client.UserID) error) func(context.Context) error {
		return func(ctx context.Context) error { return method(ctx, user) }
	}
	calls := map[history.Operation]func(context.Context) error{
		history.RaiseHand: s.RaiseHand, history.LowerHand: s.LowerHand, history.LowerAllHands: s.LowerAllHands,
		history.Leave:  s.LeaveStage,
		history.Invite: bindUser(s.InviteStudent), history.Demote: bindUser(s.DemoteStudent),
		history.Ban: bindUser(s.BanStudent), history.Unban: bindUser(s.UnbanStudent),
	}
	return s.recordCall(&history.Request{Operation: operation, User: user}, calls[operation])
}
