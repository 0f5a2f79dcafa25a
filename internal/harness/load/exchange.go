package load

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	exchangeRetryInterval = 200 * time.Millisecond
	// maxContributionSize is above the compressed records of a class of 30,000 in a lesson of hours.
	maxContributionSize = 256 << 20
)

// exchange lets the machines of a run combine their measurements. Each contributes a value to a topic at the
// first machine, and all get the same result. It carries no command: a machine acts only on its own copy of
// the scenario. With one machine it opens no socket.
type exchange struct {
	machineIndex int
	// key is derived from the cluster's secrets and the run's description, which all machines must share.
	key string
	// url is empty on a single machine.
	url    string
	client *http.Client
	// server and topics exist on the first machine.
	server *http.Server
	mutex  sync.Mutex
	topics map[string]*topic
	// outcome ends with the first failure of any machine, or with errRunEnded.
	outcome       context.Context
	setOutcome    context.CancelCauseFunc
	toleratesLoss atomic.Bool
	// watchStarted is closed once this machine's watch has reached the first machine.
	watchStarted chan struct{}
	// departures has the indexes of the machines that have reported the end of their share.
	departures sync.Map
}

type topic struct {
	// contributions is keyed by machine index. arrived signals a new one.
	contributions map[int][]byte
	arrived       chan struct{}
	// result is set before published is closed.
	result    []byte
	published chan struct{}
}

// startExchange listens at address on the first machine, unless address is the zero value.
func startExchange(machineIndex int, address netip.AddrPort, key string) (*exchange, error) {
	e := &exchange{
		machineIndex: machineIndex, key: key, topics: make(map[string]*topic), watchStarted: make(chan struct{}),
		client: &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{KeepAliveConfig: watchKeepAlive}).DialContext}},
	}
	e.outcome, e.setOutcome = context.WithCancelCause(context.Background())
	if address.IsValid() {
		e.url = "http://" + address.String()
	}
	if machineIndex != 0 || !address.IsValid() {
		return e, nil
	}
	listener, err := (&net.ListenConfig{KeepAliveConfig: watchKeepAlive}).Listen(e.outcome, "tcp", address.String())
	if err != nil {
		return nil, fmt.Errorf("listen for the other machines: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /topics/{name}/{machine}", e.handleContribution)
	routes.HandleFunc("POST /watch/{machine}", e.handleWatch)
	routes.HandleFunc("POST /departures/{machine}", e.handleDeparture)
	routes.HandleFunc("POST /clock", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, readClock().Nanoseconds()) })
	e.server = &http.Server{ReadHeaderTimeout: cleanupTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(key)) != 1 {
			http.Error(w, "the machines differ in their scenario, flags, list of machines or prepared directory", http.StatusForbidden)
			return
		}
		routes.ServeHTTP(w, r)
	})}
	go func() { _ = e.server.Serve(listener) }() // It returns an error after close too; the other machines report a failure.
	return e, nil
}

// close lets the published results reach the machines that wait for them.
func (e *exchange) close() {
	e.setOutcome(errRunEnded)
	e.client.CloseIdleConnections()
	if e.server != nil {
		ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
		defer cancel()
		_ = errors.Join(e.server.Shutdown(ctx), e.server.Close()) // A machine that is cut short reports it.
	}
}

func (e *exchange) getTopic(name string) *topic {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.topics[name] == nil {
		e.topics[name] = &topic{contributions: make(map[int][]byte), arrived: make(chan struct{}, 1), published: make(chan struct{})}
	}
	return e.topics[name]
}

func (e *exchange) handleContribution(w http.ResponseWriter, r *http.Request) {
	machineIndex, indexErr := strconv.Atoi(r.PathValue("machine"))
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxContributionSize))
	if err = errors.Join(indexErr, err); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	t := e.getTopic(r.PathValue("name"))
	e.mutex.Lock()
	t.contributions[machineIndex] = body
	e.mutex.Unlock()
	select {
	case t.arrived <- struct{}{}:
	default:
	}
	select {
	case <-t.published:
		_, _ = w.Write(t.result) // The machine repeats a request whose reply is lost.
	case <-r.Context().Done():
	}
}

func (e *exchange) postRequest(ctx context.Context, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", e.key)
	return e.client.Do(request)
}

// sendRequest repeats a request until the first machine answers or ctx ends.
func (e *exchange) sendRequest(ctx context.Context, path string, body []byte) ([]byte, error) {
	for {
		response, err := e.postRequest(ctx, path, body)
		if err == nil {
			var reply []byte
			reply, err = io.ReadAll(response.Body)
			if err = errors.Join(err, response.Body.Close()); response.StatusCode != http.StatusOK {
				return nil, fmt.Errorf("POST %s: %s: %s", e.url+path, response.Status, bytes.TrimSpace(reply))
			} else if err == nil {
				return reply, nil
			}
		}
		if !sleepUntil(ctx, time.Now().Add(exchangeRetryInterval)) {
			return nil, err
		}
	}
}

// round describes one topic.
type round struct {
	name string
	// machineCount includes the first machine, which takes part in every round.
	machineCount int
	// deadline, if set, is the time from which the round goes on without the missing machines.
	deadline time.Time
}

// combineValues contributes value, and returns what combine, which runs on the first machine only, makes of
// all contributions. They are ordered by machine.
func combineValues[Value, Result any](
	ctx context.Context,
	e *exchange,
	r round,
	value Value,
	combine func([]Value) (Result, error),
) (result Result, err error) {
	if e.machineIndex != 0 {
		encoding, err := compressJSON(value)
		if err == nil {
			encoding, err = e.sendRequest(ctx, fmt.Sprintf("/topics/%s/%d", r.name, e.machineIndex), encoding)
		}
		if err == nil {
			err = decompressJSON(encoding, &result)
		}
		return result, err
	}
	t := e.getTopic(r.name)
	contributions, err := e.waitForContributions(ctx, t, r)
	if err != nil {
		return result, err
	}
	values := append(make([]Value, 0, r.machineCount), value)
	for _, machineIndex := range slices.Sorted(maps.Keys(contributions)) {
		var other Value
		if err := decompressJSON(contributions[machineIndex], &other); err != nil {
			return result, fmt.Errorf("decode %s of machine %d: %w", r.name, machineIndex, err)
		}
		values = append(values, other)
	}
	if result, err = combine(values); err != nil || r.machineCount == 1 {
		return result, err
	}
	t.result, err = compressJSON(result)
	if err == nil {
		close(t.published)
	}
	return result, err
}

func (e *exchange) waitForContributions(ctx context.Context, t *topic, r round) (map[int][]byte, error) {
	var timeout <-chan time.Time
	if !r.deadline.IsZero() {
		timeout = time.After(time.Until(r.deadline))
	}
	for isLate := false; ; {
		e.mutex.Lock()
		contributions := maps.Clone(t.contributions)
		e.mutex.Unlock()
		if isLate || 1+len(contributions) >= r.machineCount {
			return contributions, nil
		}
		select {
		case <-t.arrived:
		case <-timeout:
			isLate = true
		case <-ctx.Done():
			return nil, fmt.Errorf("%s: expected %d other machines, got %v: %w",
				r.name, r.machineCount-1, slices.Sorted(maps.Keys(contributions)), ctx.Err())
		}
	}
}

// waitForMachines returns once machineCount machines have called it with name.
func (e *exchange) waitForMachines(ctx context.Context, name string, machineCount int) error {
	_, err := combineValues(ctx, e, round{name: name, machineCount: machineCount}, true, func([]bool) (bool, error) { return true, nil })
	return err
}

func compressJSON(value any) ([]byte, error) {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	err := errors.Join(json.NewEncoder(writer).Encode(value), writer.Close())
	return buffer.Bytes(), err
}

func decompressJSON(encoding []byte, value any) error {
	reader, err := gzip.NewReader(bytes.NewReader(encoding))
	if err != nil {
		return err
	}
	return json.NewDecoder(reader).Decode(value)
}
