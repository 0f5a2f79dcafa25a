package transport

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	serverNode link.NodeID = 7
	// testTimeout only ends a test that hangs.
	testTimeout = 20 * time.Second
)

var (
	testRoute     = link.ClassRoute{ID: 42, Shard: 1, Cores: link.Cores{3, 4}}
	serverAddress = link.Address{Node: serverNode}
	loopbackAny   = netip.MustParseAddrPort("127.0.0.1:0")
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func generateCertificate(t testing.TB) tls.Certificate {
	t.Helper()
	certificate, err := selfsign.GenerateSelfSigned()
	requireNoError(t, err)
	return certificate
}

func getFingerprint(certificate tls.Certificate) [sha256.Size]byte {
	return sha256.Sum256(certificate.Certificate[0])
}

// runInBackground calls run until the test ends.
func runInBackground(t testing.TB, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	t.Cleanup(func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

type eventKind string

const (
	eventOpen     eventKind = "open"
	eventDatagram eventKind = "datagram"
	eventClose    eventKind = "close"
)

type event struct {
	kind     eventKind
	endpoint *Endpoint
	conn     link.ConnID
	peer     *link.Identity
	datagram []byte
}

// recorder is a machine that reports its calls on a channel.
type recorder struct {
	endpoint *Endpoint
	events   eventQueue
}

type eventQueue chan event

func newEventQueue() eventQueue { return make(eventQueue, 1<<14) }

func (*recorder) Advance(timeline.Instant) timeline.Instant { return timeline.Never }

func (r *recorder) HandleOpen(_ timeline.Instant, conn link.ConnID, peer *link.Identity) {
	r.events <- event{kind: eventOpen, endpoint: r.endpoint, conn: conn, peer: peer}
}

func (r *recorder) HandleDatagram(_ timeline.Instant, conn link.ConnID, datagram []byte) {
	r.events <- event{kind: eventDatagram, endpoint: r.endpoint, conn: conn, datagram: bytes.Clone(datagram)}
}

func (r *recorder) HandleClose(_ timeline.Instant, conn link.ConnID) {
	r.events <- event{kind: eventClose, endpoint: r.endpoint, conn: conn}
}

// expectEvent returns the next event, which must be of the expected kind.
func (q eventQueue) expectEvent(t testing.TB, expected eventKind) event {
	t.Helper()
	select {
	case actual := <-q:
		if actual.kind != expected {
			t.Fatalf("event is %q with datagram %q, expected %q", actual.kind, actual.datagram, expected)
		}
		return actual
	case <-time.After(testTimeout):
		t.Fatalf("timeout while waiting for event %q", expected)
		return event{}
	}
}

func (q eventQueue) expectDatagram(t testing.TB, expected []byte) {
	t.Helper()
	if actual := q.expectEvent(t, eventDatagram).datagram; !bytes.Equal(actual, expected) {
		t.Fatalf("datagram is %d bytes %.16q, expected %d bytes %.16q", len(actual), actual, len(expected), expected)
	}
}

func callOnLoop(t testing.TB, e *Endpoint, task func()) {
	t.Helper()
	requireNoError(t, e.Call(context.Background(), func(timeline.Instant) { task() }))
}

// sendDatagrams sends on the connection that opened reported.
func sendDatagrams(t testing.TB, opened event, datagrams ...[]byte) {
	t.Helper()
	callOnLoop(t, opened.endpoint, func() { opened.endpoint.Send(opened.conn, datagrams) })
}

// testServer is a running Server with recorders and a table of valid tickets.
type testServer struct {
	*Server
	events  eventQueue
	tickets sync.Map
	// nodeCertificates stands in for the cluster's CA.
	nodeCertificates sync.Map
	ticketCount      int
}

// newTestServer returns a server that does not run yet.
func newTestServer(t testing.TB, config ServerConfig) *testServer {
	t.Helper()
	s := &testServer{events: newEventQueue()}
	config.Node, config.Certificate, config.VerifyNode = serverNode, generateCertificate(t), s.verifyNode
	config.WorkerCount = max(config.WorkerCount, 1)
	if !config.Address.IsValid() {
		config.Address = loopbackAny
	}
	config.OpenTicket = func(ticket string) (Admission, error) {
		if admission, isValid := s.tickets.Load(ticket); isValid {
			return admission.(Admission), nil
		}
		return Admission{}, errors.New("unknown or expired ticket")
	}
	s.nodeCertificates.Store(serverNode, getFingerprint(config.Certificate))
	var err error
	s.Server, err = Listen(config)
	requireNoError(t, err)
	for _, l := range s.loops {
		l.acceptor.Attach(&recorder{l.acceptor, s.events})
	}
	return s
}

func startServer(t testing.TB, config ServerConfig) *testServer {
	t.Helper()
	s := newTestServer(t, config)
	runInBackground(t, s.Run)
	return s
}

func (s *testServer) verifyNode(chain [][]byte, node link.NodeID) error {
	if expected, _ := s.nodeCertificates.Load(node); expected != sha256.Sum256(chain[0]) {
		return fmt.Errorf("the certificate is not that of node %d", node)
	}
	return nil
}

// issueTicket returns credentials for a new student. The ticket has the length of a real one.
func (s *testServer) issueTicket(fingerprint [sha256.Size]byte) (DialTarget, Admission) {
	s.ticketCount++
	ticket := fmt.Sprintf("%0200d", s.ticketCount)
	admission := Admission{
		Identity:    link.Identity{Class: testRoute, Role: link.RoleStudent, User: class.UserID(fmt.Sprint("student", s.ticketCount))},
		Fingerprint: [FingerprintPrefixSize]byte(fingerprint[:]),
		Password:    fmt.Sprintf("password%016d", s.ticketCount),
	}
	s.tickets.Store(ticket, admission)
	return DialTarget{Address: s.address, Ticket: ticket, Password: admission.Password, Fingerprint: getFingerprint(s.config.Certificate)},
		admission
}

// testClient is a running Loop whose endpoints share one certificate and one event queue.
type testClient struct {
	*Loop
	events      eventQueue
	certificate tls.Certificate
}

func newPoller(t testing.TB, options udp.Options) udp.Poller {
	t.Helper()
	poller, err := udp.NewPoller(options)
	requireNoError(t, err)
	return poller
}

func newTestClient(t testing.TB, poller udp.Poller) *testClient {
	t.Helper()
	return &testClient{Loop: NewLoop(poller), events: newEventQueue(), certificate: generateCertificate(t)}
}

func startClient(t testing.TB) *testClient {
	t.Helper()
	c := newTestClient(t, newPoller(t, udp.Options{}))
	runInBackground(t, c.Run)
	return c
}

// dialTarget dials from a new endpoint.
func (c *testClient) dialTarget(target DialTarget, config DialConfig) *Endpoint {
	config.Certificate = c.certificate
	config.Resolve = func(link.Address, link.ClassRoute) (DialTarget, error) { return target, nil }
	e := c.NewEndpoint(config)
	e.Attach(&recorder{e, c.events})
	e.Post(func(timeline.Instant) { e.Dial(serverAddress, testRoute) })
	return e
}

// connectTo returns the open events of both sides of a new connection.
func (c *testClient) connectTo(t testing.TB, s *testServer) (dialed, accepted event) {
	t.Helper()
	target, _ := s.issueTicket(getFingerprint(c.certificate))
	c.dialTarget(target, DialConfig{})
	return c.events.expectEvent(t, eventOpen), s.events.expectEvent(t, eventOpen)
}

// filterPoller passes every datagram, in both directions, through keep.
type filterPoller struct {
	udp.Poller
	keep func(isOutbound bool, datagram []byte) bool
}

func (p *filterPoller) Send(messages []udp.Message) {
	for _, m := range messages {
		for index := range m.CountSegments() {
			if single := (udp.Message{Socket: m.Socket, Remote: m.Remote, Local: m.Local, Payload: m.GetSegment(index)}); p.keep(true,
				single.Payload) {
				p.Poller.Send([]udp.Message{single})
			}
		}
	}
}

func (p *filterPoller) Poll(deadline timeline.Instant, receive func(*udp.Packet)) error {
	return p.Poller.Poll(deadline, func(packet *udp.Packet) {
		if p.keep(false, packet.Payload) {
			receive(packet)
		}
	})
}

func startFilteredClient(t testing.TB, keep func(isOutbound bool, datagram []byte) bool) *testClient {
	t.Helper()
	c := newTestClient(t, &filterPoller{newPoller(t, udp.Options{}), keep})
	runInBackground(t, c.Run)
	return c
}
