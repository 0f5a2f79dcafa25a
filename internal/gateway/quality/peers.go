package quality

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

// This file carries requests to the stores of all gateways. Every request is idempotent.

const (
	// MeshPort is the port on which gateways exchange the messages of this package.
	MeshPort = 7

	// A caller repeats its request every repeatInterval, and the other gateway acknowledges each copy while it works. So a dead gateway
	// delays a query only by silenceTimeout, and a slow one has until the caller's own timeout.
	repeatInterval = 250 * time.Millisecond
	silenceTimeout = time.Second
	// clockTolerance keeps the first class of a new cluster free of gaps. No client reports within this time of its join.
	clockTolerance = 5 * time.Second
	// silenceMemory is the time for which a silent gateway gets no report.
	silenceMemory = 10 * time.Second
	// executionTimeout ends the work for a caller that has gone.
	executionTimeout = 2 * time.Minute
	// maxExecutionCount bounds the goroutines that work for other gateways.
	maxExecutionCount = 2 * writeQueueLength
	// replyTransferTime is the time after a reply in which a copy of its request is only acknowledged. A large reply takes that long.
	replyTransferTime = 2 * time.Second

	lateText = "has not finished with its quality records in time"
)

// decoding accepts the groups of the largest query, which exceed the library's default limits.
var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

type operation uint8

const (
	operationAdd operation = iota + 1
	operationSumGroups
	operationReadSeries
	operationReadStudent
	operationFindClasses
	operationSumUsage
	operationApplyTombstones
)

// request is one operation on a store. Each operation uses only some of the fields.
type request struct {
	Operation  operation
	Submission *submission `cbor:",omitempty"`
	Selection  selection   `cbor:",omitzero"`
	Dimension  Dimension   `cbor:",omitempty"`
	Names      []string    `cbor:",omitempty"`
	Student    studentKey  `cbor:",omitzero"`
}

// reply is a store's answer to a request.
type reply struct {
	// gatewayName is set by the caller.
	gatewayName string
	// Error completes a sentence that starts with the gateway's name. The other fields are then empty.
	Error string `cbor:",omitempty"`
	// CompleteFrom is the Unix time before which the store may lack the requested kind of data.
	CompleteFrom int64              `cbor:",omitempty"`
	Outages      []outage           `cbor:",omitempty"`
	Groups       map[string]*sums   `cbor:",omitempty"`
	Series       []series           `cbor:",omitempty"`
	Submissions  []submission       `cbor:",omitempty"`
	Usage        map[class.ID]Usage `cbor:",omitempty"`
}

// message is a request, its reply or, with neither, its acknowledgement.
type message struct {
	ID      uint64
	Request *request `cbor:",omitempty"`
	Reply   *reply   `cbor:",omitempty"`
}

// pendingCall is a request to another gateway that has no reply yet.
type pendingCall struct {
	acknowledgements chan struct{}
	replies          chan *reply
}

func (s *Service) sendMessage(to link.NodeID, m *message) {
	s.config.Mesh.Send(link.Address{Node: to, Port: MeshPort}, encodeValue(m))
}

// HandleMessage takes a message of another gateway, and reports whether it was valid. It does not block.
func (s *Service) HandleMessage(from link.NodeID, data []byte) bool {
	var received message
	if decoding.Unmarshal(data, &received) != nil {
		return false
	}
	s.mutex.Lock()
	call, isKnown := s.calls[received.ID], s.executions[received.ID]
	isNew := received.Request != nil && !isKnown && len(s.executions) < maxExecutionCount
	if isNew {
		s.executions[received.ID] = true
	}
	s.mutex.Unlock()
	switch {
	case isNew:
		go s.executeForPeer(from, received.ID, received.Request)
	case isKnown && received.Request != nil:
		s.sendMessage(from, &message{ID: received.ID})
	case call != nil && received.Reply != nil:
		offerValue(call.replies, received.Reply)
	case call != nil:
		offerValue(call.acknowledgements, struct{}{})
	}
	return true
}

// offerValue sends value unless the channel is full, and reports whether it has.
func offerValue[T any](channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}

func (s *Service) executeForPeer(caller link.NodeID, id uint64, r *request) {
	ctx, cancel := context.WithTimeout(context.Background(), executionTimeout)
	defer cancel()
	s.sendMessage(caller, &message{ID: id, Reply: s.execute(ctx, r)})
	time.AfterFunc(replyTransferTime, func() { s.runLocked(func() { delete(s.executions, id) }) })
}

// callGateway runs r at gateway, which can be this one.
func (s *Service) callGateway(ctx context.Context, gateway *config.Node, r *request) (result *reply) {
	defer func() { result.gatewayName = gateway.Name }()
	if gateway.ID == s.config.Self.ID {
		return s.execute(ctx, r)
	}
	id, call := rand.Uint64(), &pendingCall{make(chan struct{}, 1), make(chan *reply, 1)}
	s.runLocked(func() { s.calls[id] = call })
	defer s.runLocked(func() { delete(s.calls, id) })
	repeats, silence := time.NewTicker(repeatInterval), time.NewTimer(silenceTimeout)
	defer repeats.Stop()
	defer silence.Stop()
	s.sendMessage(gateway.ID, &message{ID: id, Request: r})
	for {
		select {
		case result := <-call.replies:
			return result
		case <-call.acknowledgements:
			silence.Reset(silenceTimeout)
		case <-repeats.C:
			s.sendMessage(gateway.ID, &message{ID: id, Request: r})
		case <-silence.C:
			s.runLocked(func() { s.silentAt[gateway.ID] = time.Now() })
			return &reply{Error: api.SilentGatewayText}
		case <-ctx.Done():
			return &reply{Error: lateText}
		}
	}
}

func (s *Service) hasBeenSilent(gateway link.NodeID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.silentAt[gateway]) < silenceMemory
}

func (s *Service) listGateways() []*config.Node {
	if s.config.Directory == "" {
		return nil
	}
	return s.config.GetCluster().GetNodes(config.RoleGateway)
}

// callGateways returns the reply of each of gateways.
func (s *Service) callGateways(ctx context.Context, gateways []*config.Node, r *request) []*reply {
	replies := make([]*reply, len(gateways))
	var calls sync.WaitGroup
	for index, gateway := range gateways {
		calls.Go(func() { replies[index] = s.callGateway(ctx, gateway, r) })
	}
	calls.Wait()
	return replies
}

func formatUnixSeconds(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }

// describeGaps describes those of replies that may lack some of their subject, such as "records", since the time from.
func describeGaps(replies []*reply, from time.Time, subject string) []string {
	gaps := []string{}
	var newerNames []string
	var completeFrom int64
	for _, r := range replies {
		if r.Error != "" {
			gaps = append(gaps, fmt.Sprintf("The %s of %s cannot be read, because it %s.", subject, r.gatewayName, r.Error))
		} else if r.CompleteFrom > from.Add(clockTolerance).Unix() {
			newerNames, completeFrom = append(newerNames, r.gatewayName), max(completeFrom, r.CompleteFrom)
		}
		if count := len(r.Outages); count > 0 {
			gaps = append(gaps, fmt.Sprintf("%s was down between %s and %s, so students who left then may lack their last minutes.",
				r.gatewayName, formatUnixSeconds(r.Outages[0].From), formatUnixSeconds(r.Outages[count-1].Until)))
		}
	}
	if len(newerNames) > 0 {
		gaps = append(gaps, fmt.Sprintf("The %s from before %s may be missing at %s.", subject,
			formatUnixSeconds(completeFrom), strings.Join(newerNames, ", ")))
	}
	return gaps
}

// execute runs r on this gateway's store.
func (s *Service) execute(ctx context.Context, r *request) *reply {
	result := new(reply)
	if err := s.useStore(ctx, func(st *store) error { return s.runOperation(ctx, st, r, result) }); err != nil {
		if ctx.Err() != nil {
			return &reply{Error: lateText}
		}
		return &reply{Error: fmt.Sprintf("cannot use its store of quality records: %s", err)}
	}
	return result
}

func (s *Service) runOperation(ctx context.Context, st *store, r *request, result *reply) (err error) {
	info := st.getInfo()
	result.CompleteFrom = max(info.CreatedUnixSeconds, info.RecordsExpiredBefore.getTime().Unix())
	if r.Operation == operationReadSeries || r.Operation == operationReadStudent {
		result.Outages, err = st.listOutages(&r.Selection)
	}
	if err != nil {
		return err
	}
	switch r.Operation {
	case operationAdd:
		return s.queueSubmission(ctx, r.Submission)
	case operationApplyTombstones:
		if err := s.config.Tombstones.LoadTombstones(ctx); err != nil {
			return fmt.Errorf("read the erasures and deletions: %w", err)
		}
		return errors.Join(st.applyTombstones(), st.purgeFiles(ctx))
	case operationReadStudent, operationFindClasses:
		result.Submissions, err = st.readStudent(&r.Selection, r.Student)
		for index := range result.Submissions {
			if r.Operation == operationFindClasses {
				result.Submissions[index].Records = nil
			}
		}
		return err
	}
	// The other operations can read for seconds, and must leave the gateway's other CPUs to the joins.
	if err := s.scans.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.scans.Release(1)
	switch r.Operation {
	case operationSumGroups:
		result.Groups, err = st.sumGroups(ctx, &r.Selection, r.Dimension)
	case operationReadSeries:
		result.Series, err = st.readSeries(ctx, &r.Selection, r.Dimension, r.Names)
	case operationSumUsage:
		result.CompleteFrom = max(info.CreatedUnixSeconds, info.UsageExpiredBefore.getTime().Unix())
		if err = s.flushUsage(st); err == nil {
			result.Usage, err = st.sumUsage(&r.Selection)
		}
	default:
		err = fmt.Errorf("operation %d is unknown", r.Operation)
	}
	return err
}
