package node

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replica"
	"zuhra.academy/classroom/internal/gateway"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

const floorNodeID, firstGatewayID link.NodeID = 1, 1000

// floorFixture is one real floor node, and the gateways that a test adds. It has no core and no relay.
type floorFixture struct {
	ctx     context.Context
	cluster *config.Cluster
	secrets *config.Secrets
	groups  floorclient.Config
	// servers has the floor nodes that run. The mutex guards it.
	servers map[link.NodeID]*replica.Server
	// configureGateway, if set, changes the configuration of each new gateway.
	configureGateway func(*gateway.Config)

	mutex    sync.Mutex
	gateways map[link.NodeID]*gatewayFixture
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startFloorFixture(t *testing.T, machineCount int) *floorFixture {
	f := newFloorFixture(t, machineCount, floorNodeID)
	t.Cleanup(f.startServer(t, floorNodeID, t.TempDir()))
	return f
}

// newFloorFixture starts no node. The directory is on the node floorNodeID, and all shards are on shardNode.
func newFloorFixture(t *testing.T, machineCount int, shardNode link.NodeID) *floorFixture {
	machines := make([]config.Machine, machineCount)
	for index := range machines {
		machines[index] = config.Machine{Name: string(rune('a' + index)), Region: "north", Address: netip.MustParseAddr("127.0.0.1")}
	}
	nodes := config.LayOutNodes(machines, 7000, 1)
	f := &floorFixture{ctx: t.Context(), servers: map[link.NodeID]*replica.Server{}, gateways: map[link.NodeID]*gatewayFixture{}}
	f.cluster = mustSucceed(config.Initialize(t.TempDir(), nodes, config.LayOutFloor(nodes, 4)))
	f.cluster.Nodes = append(f.cluster.Nodes, config.Node{ID: firstGatewayID - 1, Name: "recorder", Role: config.RoleRecorder})
	f.secrets = mustSucceed(f.cluster.LoadSecrets(f.cluster.GetNodes(config.RoleGateway)[0]))
	f.groups.Directory = []link.NodeID{floorNodeID}
	for range f.cluster.Floor.Shards {
		f.groups.Shards = append(f.groups.Shards, []link.NodeID{shardNode})
	}
	return f
}

func (f *floorFixture) getReplicaConfig(node link.NodeID) replica.Config {
	return replica.Config{
		Self: node, Shards: f.groups.Shards, Directory: f.groups.Directory,
		ObserveConditions: func() floor.Conditions { return floor.Conditions{UnixSeconds: uint32(time.Now().Unix())} },
	}
}

// startServer runs the floor node with the store in dataDirectory until stop is called.
func (f *floorFixture) startServer(t *testing.T, node link.NodeID, dataDirectory string) (stop func()) {
	server := mustSucceed(replica.Open(f.getReplicaConfig(node), dataDirectory, serverMesh{f, node}))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.servers[node] = server
	ctx, cancel := context.WithCancel(f.ctx)
	result := make(chan error)
	go func() { result <- server.Run(ctx) }()
	return func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	}
}

func (f *floorFixture) getServer(node link.NodeID) *replica.Server {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.servers[node]
}

func (f *floorFixture) deliverMessage(from link.Address, node link.NodeID, data []byte) {
	if server := f.getServer(node); server != nil {
		server.Deliver(from, data)
	}
}

// serverMesh delivers the messages of the floor node self.
type serverMesh struct {
	*floorFixture
	self link.NodeID
}

func (m serverMesh) Send(to link.Address, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if g := m.gateways[to.Node]; g != nil {
		g.driver.deliverMessage(g.driver.client, link.Address{Node: m.self}, data)
	}
}

// gatewayFixture is a gateway with its real directory client.
type gatewayFixture struct {
	*gateway.Gateway
	floor   *floorFixture
	driver  *directoryDriver
	address link.Address
	// stopped is closed once Run has returned.
	stopped chan struct{}

	mutex sync.Mutex
	// interceptWrite, if set, gets each proposal that is no read, and reports whether it has taken it.
	interceptWrite func(data []byte) bool
}

// emptyRecorder answers every query with an empty result.
type emptyRecorder struct{ recorders *replay.Recorders }

func (r *emptyRecorder) Send(to link.Address, data []byte) {
	var query recording.Query
	_ = cbor.Unmarshal(data, &query)
	r.recorders.HandleReply(to.Node, mustSucceed(cbor.Marshal(&recording.Reply{ID: query.ID})))
}

func (f *floorFixture) startGateway(ctx context.Context) *gatewayFixture {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	g := &gatewayFixture{floor: f, address: link.Address{Node: firstGatewayID + link.NodeID(len(f.gateways))}}
	g.driver = &directoryDriver{
		calls: make(chan func(timeline.Instant), directoryQueueLength), visits: floorclient.New(f.groups, g, discardingSink{}),
		logEpochs: make(logEpochTable, len(f.groups.Shards)+1),
	}
	tokens, recorder := &auth.TokenVerifier{Tickets: f.secrets.Tickets}, &emptyRecorder{}
	tokens.SetKeys(f.secrets.TokenKeys...)
	recorder.recorders = replay.NewRecorders(recorder, func() []link.NodeID { return []link.NodeID{firstGatewayID - 1} })
	gatewayConfig := gateway.Config{
		Cluster: f.cluster, Self: f.cluster.GetNodes(config.RoleGateway)[0], Tokens: tokens, Tickets: f.secrets.Tickets,
		Directory: g.driver, Recorders: recorder.recorders, GetLogEpoch: g.driver.logEpochs.getEpoch, GetCourseBans: g.driver.getCourseBans,
		QueryNode: func(context.Context, link.NodeID, status.Query) (*status.Report, error) {
			return nil, errors.New("no node runs")
		},
	}
	if f.configureGateway != nil {
		f.configureGateway(&gatewayConfig)
	}
	g.Gateway = gateway.New(gatewayConfig)
	g.driver.sessionClock = g.Joins.SessionClock
	g.driver.client = reroute.NewMonitor(floorclient.NewDirectory(f.groups, g, rand.Uint64()), g, g.Fleet.GetLayout)
	g.driver.client.FollowLogEpochs()
	f.gateways[g.address.Node] = g
	go func() { _ = g.driver.run(ctx) }()
	g.stopped = make(chan struct{})
	go func() {
		defer close(g.stopped)
		g.Run(ctx)
	}()
	return g
}

func isWriteProposal(data []byte) bool {
	message, _ := floor.ParseMessage(data)
	if !message.Kind.IsProposal() {
		return false
	}
	if message.Group == floor.DirectoryGroup {
		var command directory.Command
		_ = floor.DecodeBody(message.Body, &command)
		operation := command.Operation
		return operation != directory.OperationList && operation != directory.OperationLookup &&
			operation != directory.OperationListEnded && operation != directory.OperationListUnsettled &&
			operation != directory.OperationAddMilestones && operation != directory.OperationExchangeTombstones
	}
	var batch floor.Batch
	_ = floor.DecodeBody(message.Body, &batch)
	return batch.Read == nil && batch.Inventory == nil &&
		(len(batch.Commands) == 0 || batch.Commands[0].Request.Kind != class.RequestReadLifecycle)
}

// Send delivers the gateway's messages to the floor node.
func (g *gatewayFixture) Send(to link.Address, data []byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.interceptWrite == nil || to.Node != floorNodeID || !isWriteProposal(data) || !g.interceptWrite(data) {
		g.floor.deliverMessage(g.address, to.Node, data)
	}
}

func (g *gatewayFixture) setInterceptor(intercept func(data []byte) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.interceptWrite = intercept
}

func (f *floorFixture) signToken(claims auth.Claims) string {
	claims.User, claims.Expiry = "u1", time.Now().Add(time.Hour)
	return mustSucceed(auth.SignToken(mustSucceed(f.cluster.LoadTokenSigningKey()), claims))
}

// sendRequest makes a request with token, or as an admin if that is empty. target is a method and a URL.
func (g *gatewayFixture) sendRequest(ctx context.Context, token, target string, body io.Reader) *httptest.ResponseRecorder {
	if token == "" {
		token = g.floor.signToken(auth.Claims{Role: auth.RoleAdmin})
	}
	method, url, _ := strings.Cut(target, " ")
	request, response := httptest.NewRequestWithContext(ctx, method, url, body), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	g.ServeHTTP(response, request)
	return response
}

func (g *gatewayFixture) requireRequest(t *testing.T, target, body string) []byte {
	t.Helper()
	response := g.sendRequest(t.Context(), "", target, strings.NewReader(body))
	if response.Code != http.StatusOK {
		t.Fatalf("%s has status %d, expected 200: %s", target, response.Code, response.Body)
	}
	return response.Body.Bytes()
}

func (g *gatewayFixture) createClass(t *testing.T, name string, schedule api.Schedule) (created api.Class) {
	t.Helper()
	body := mustSucceed(json.Marshal(api.CreateClassRequest{Name: name, Schedule: schedule}))
	if err := json.Unmarshal(g.requireRequest(t, "POST "+api.ClassesPath, string(body)), &created); err != nil {
		t.Fatal(err)
	}
	return created
}
