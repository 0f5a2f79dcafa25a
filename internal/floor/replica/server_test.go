package replica

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

var singleCoreRoute = link.ClassRoute{ID: 1, Cores: link.Cores{100}}

// serverCluster is three Servers on Pebble, joined by function calls, and one core on the test's goroutine.
type serverCluster struct {
	t         testing.TB
	config    Config
	directory string
	files     vfs.FS
	start     time.Time

	// alterNode, if set, changes each node before it runs.
	alterNode func(*Node)

	mutex       sync.Mutex
	servers     map[link.NodeID]*Server
	stopServers func()

	inbox   chan inboundMessage
	client  *floorclient.Client
	state   class.State
	answers []class.Answer
	// route is the one under which the core watches and submits.
	route link.ClassRoute
}

type serverMesh struct {
	cluster *serverCluster
	from    link.Address
}

func (m serverMesh) Send(to link.Address, message []byte) {
	m.cluster.mutex.Lock()
	defer m.cluster.mutex.Unlock()
	if server := m.cluster.servers[to.Node]; server != nil {
		server.Deliver(m.from, message)
	} else if to.Node == singleCoreRoute.Cores[0] {
		select {
		case m.cluster.inbox <- inboundMessage{from: m.from, data: message}:
		default:
		}
	}
}

func newServerCluster(t testing.TB, snapshotLogSize int) *serverCluster {
	c := &serverCluster{
		t: t, config: Config{Shards: [][]link.NodeID{{1, 2, 3}}, SnapshotLogSize: snapshotLogSize}, directory: t.TempDir(),
		files: vfs.Default, route: singleCoreRoute,
		start: time.Now(), servers: make(map[link.NodeID]*Server), inbox: make(chan inboundMessage, inboxSize),
	}
	t.Cleanup(func() { c.stopServers() })
	return c
}

func (c *serverCluster) getDataDirectory(id link.NodeID) string {
	return filepath.Join(c.directory, fmt.Sprint(id))
}

// startServers also replaces the core, which then watches the class from a snapshot.
func (c *serverCluster) startServers(ids ...link.NodeID) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	c.stopServers = func() {
		cancel()
		running.Wait()
	}
	for _, id := range ids {
		config := c.config
		config.Self = id
		server, err := openServer(config, c.files, c.getDataDirectory(id), serverMesh{c, link.Address{Node: id}})
		if err != nil {
			c.t.Fatal(err)
		}
		if c.alterNode != nil {
			c.alterNode(server.node)
		}
		c.mutex.Lock()
		c.servers[id] = server
		c.mutex.Unlock()
		running.Go(func() {
			if err := server.Run(ctx); err != nil {
				c.t.Error(err)
			}
		})
	}
	for len(c.inbox) > 0 {
		<-c.inbox
	}
	c.state, c.answers = class.State{}, nil
	c.client = floorclient.New(floorclient.Config{Shards: c.config.Shards}, serverMesh{c, link.Address{Node: singleCoreRoute.Cores[0]}}, c)
	c.client.Watch(c.getNow(), c.route, 0)
}

func (c *serverCluster) getNow() timeline.Instant {
	return timeline.Instant(1).Add(time.Since(c.start))
}

// runUntil drives the core, and checks isDone after each message and at least every millisecond.
func (c *serverCluster) runUntil(description string, isDone func() bool) {
	c.t.Helper()
	for start := time.Now(); !isDone(); {
		if time.Since(start) > 30*time.Second {
			c.t.Fatalf("%s: timeout with %d answers at event %d", description, len(c.answers), c.state.Index)
		}
		c.client.Advance(c.getNow())
		select {
		case message := <-c.inbox:
			c.client.HandleMessage(c.getNow(), message.from, message.data)
		case <-time.After(time.Millisecond):
		}
	}
}

func (c *serverCluster) submitStroke(sequence uint32) {
	teacher := link.Identity{Class: c.route, Role: link.RoleTeacher, User: "teacher", Session: 1}
	request := newDraw(uint64(sequence))
	request.Sequence, c.answers = sequence, nil
	c.client.Submit(c.getNow(), link.ConnID(sequence), &teacher, request)
}

// drawStroke waits for the answer to the request with that sequence.
func (c *serverCluster) drawStroke(sequence uint32) class.Answer {
	c.submitStroke(sequence)
	c.runUntil("answer to a stroke", func() bool { return len(c.answers) == 1 })
	return c.answers[0]
}

func (c *serverCluster) HandleAnswer(_ timeline.Instant, _ link.ConnID, answer *class.Answer) {
	c.answers = append(c.answers, *answer)
}

func (c *serverCluster) HandleEvent(now timeline.Instant, id class.ID, event *class.Event) {
	c.state.Apply(event)
	recent := []wire.Stamp{{Index: event.Index, Time: timeline.ClassTime(now)}}
	c.client.ReportStamps(id, &wire.Stamps{Watermark: wire.Watermark{Epoch: c.state.Epoch.Index}, Index: event.Index, Recent: recent}, true)
}

func (c *serverCluster) HandleSnapshot(_ timeline.Instant, _ class.ID, data []byte) {
	var err error
	c.state, err = class.DecodeState(data)
	if err != nil {
		c.t.Fatal(err)
	}
}

func (*serverCluster) HandleProgress(timeline.Instant, *floor.Update)     {}
func (*serverCluster) HandleHandCount(timeline.Instant, class.ID, uint32) {}

func TestAcknowledgedStrokesSurviveRestartsOnPebble(t *testing.T) {
	c := newServerCluster(t, 2<<10)
	var sequence uint32
	var lastAnswer class.Answer
	for range 4 {
		c.startServers(1, 2, 3)
		if sequence > 0 {
			if repeated := c.drawStroke(sequence); repeated.Index != lastAnswer.Index || repeated.Stamp != lastAnswer.Stamp {
				t.Fatalf("answer after the restart is %+v, expected %+v", repeated, lastAnswer)
			}
		}
		for range 25 {
			sequence++
			lastAnswer = c.drawStroke(sequence)
		}
		if count := len(slices.Collect(c.state.Board.GetStrokes(0))); count != int(sequence) || uint32(lastAnswer.Index) != sequence {
			t.Fatalf("%d strokes and index %d after %d requests", count, lastAnswer.Index, sequence)
		}
		c.stopServers()
	}
	if status := c.servers[1].GetStatus()[0]; status.SnapshotIndex <= 1 {
		t.Errorf("no snapshot was taken: %+v", status)
	}

	for expected, config := range map[string]Config{
		"belongs to node 1, not to node 2":         {Self: 2, Shards: c.config.Shards},
		"differ from the replicas [1 2 3] on disk": {Self: 1, Shards: [][]link.NodeID{{1, 2, 4}}},
		"not a replica of any shard":               {Self: 1},
	} {
		if _, err := Open(config, c.getDataDirectory(1), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// BenchmarkStroke measures the time from a request to its answer: two Raft rounds with fsync.
func BenchmarkStroke(b *testing.B) {
	c := newServerCluster(b, 0)
	c.startServers(1, 2, 3)
	c.drawStroke(1)
	for sequence := uint32(2); b.Loop(); sequence++ {
		c.drawStroke(sequence)
	}
}

// BenchmarkHandBurst measures the time until 12,000 simultaneous hands are answered. One hand to a batch
// is the worst case, in which every hand comes from another relay worker.
func BenchmarkHandBurst(b *testing.B) {
	const handCount = 12_000
	for _, batchSize := range []int{1, 250} {
		b.Run(fmt.Sprint("batch of ", batchSize), func(b *testing.B) {
			c := newServerCluster(b, 0)
			c.startServers(1, 2, 3)
			c.drawStroke(1)
			mesh := serverMesh{c, link.Address{Node: singleCoreRoute.Cores[0]}}
			for session := uint64(1); b.Loop(); session++ {
				leader := link.Address{Node: c.servers[1].GetStatus()[0].Leader}
				var batch floor.Batch
				for i := range handCount {
					student := link.Identity{
						Class: singleCoreRoute, Role: link.RoleStudent, User: class.UserID(fmt.Sprint("student", i)), Name: "Student",
						Session: session,
					}
					batch.Commands = append(batch.Commands,
						floor.NewCommand(&student, &class.Request{Sequence: 1, Kind: class.RequestRaiseHand}))
					if len(batch.Commands) == batchSize {
						mesh.Send(leader, floor.EncodeMessage(floor.MessageProposal, 0, &batch))
						batch.Commands = nil
					}
				}
				for answerCount := 0; answerCount < handCount; {
					answerCount += len(c.receiveReply().Results)
				}
			}
		})
	}
}

func (c *serverCluster) receiveReply() (reply floor.Reply) {
	select {
	case received := <-c.inbox:
		reply = c.decodeReply(received.data)
	case <-time.After(10 * time.Second):
		c.t.Fatal("no reply within 10 s")
	}
	return reply
}

func (c *serverCluster) decodeReply(data []byte) (reply floor.Reply) {
	message, err := floor.ParseMessage(data)
	if err != nil || floor.DecodeBody(message.Body, &reply) != nil {
		c.t.Fatalf("reply %x is malformed", data)
	}
	return reply
}

func TestFullInboxOfClientsDisplacesNoMessageOfAReplica(t *testing.T) {
	s := &Server{peers: []link.NodeID{1, 2}, peerInbox: make(chan inboundMessage, 2), clientInbox: make(chan inboundMessage, 1)}
	s.Deliver(link.Address{Node: 300}, floor.NewMessageHeader(floor.MessageProposal, 0))
	s.Deliver(link.Address{Node: 2}, floor.NewMessageHeader(floor.MessageForwarded, 0))
	s.Deliver(link.Address{Node: 2}, floor.NewMessageHeader(floor.MessageRaft, 0))
	if len(s.peerInbox) != 1 || s.overflowCount.Load() != 1 {
		t.Errorf("%d messages of replicas wait, and %d were dropped; expected Raft's, and the forwarded one",
			len(s.peerInbox), s.overflowCount.Load())
	}
}
