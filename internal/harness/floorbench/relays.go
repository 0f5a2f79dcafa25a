package floorbench

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/config"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/mesh"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// workersPerRelay is that of the runs on many machines. The workers of one relay share its control connections.
	workersPerRelay = 2
	// workerGoroutineCount goroutines run all workers, because a timer for each would take several CPUs.
	workerGoroutineCount = 64
	// relayStartInterval spreads the relays' handshakes, which are not what the benchmark measures.
	relayStartInterval = 10 * time.Millisecond
)

// delayedMessage is a control message that its worker sends to peer, or receives from it, at dueAt.
type delayedMessage struct {
	peer  link.Address
	data  []byte
	dueAt timeline.Instant
}

// delayQueue adds the delay between regions to one direction of a worker's messages. It replaces a proxy, which would triple the
// system calls of this process. It is safe for concurrent use.
type delayQueue struct {
	// delays holds the one-way delay to each floor node.
	delays   map[link.NodeID]time.Duration
	mutex    sync.Mutex
	messages []delayedMessage
}

// Send implements link.Mesh.
func (q *delayQueue) Send(peer link.Address, data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.messages = append(q.messages, delayedMessage{peer: peer, data: data, dueAt: udp.Now().Add(q.delays[peer.Node])})
}

// deliverDue removes the messages that are due at now, and passes each to deliver.
func (q *delayQueue) deliverDue(now timeline.Instant, deliver func(link.Address, []byte)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.messages = slices.DeleteFunc(q.messages, func(message delayedMessage) bool {
		if message.dueAt <= now {
			deliver(message.peer, message.data)
		}
		return message.dueAt <= now
	})
}

// startWorkers runs the workers of every relay that has no process, until ctx ends.
func (c *cluster) startWorkers(ctx context.Context, roundTrip time.Duration, running *sync.WaitGroup) error {
	for _, relay := range c.Config.GetNodes(config.RoleRelay) {
		if c.GetPID(relay.ID) != 0 {
			continue
		}
		network, err := c.connectRelay(relay, roundTrip)
		if err != nil {
			return fmt.Errorf("start the workers of %s: %w", relay.Name, err)
		}
		c.meshes = append(c.meshes, network)
		running.Go(func() {
			<-ctx.Done()
			network.Close()
		})
		time.Sleep(relayStartInterval)
	}
	for first := range min(workerGoroutineCount, len(c.workers)) {
		running.Go(func() {
			time.Sleep(wakeInterval * time.Duration(first) / workerGoroutineCount)
			for ticks := time.Tick(wakeInterval); ctx.Err() == nil; <-ticks {
				for index := first; index < len(c.workers); index += workerGoroutineCount {
					c.workers[index].runStep()
				}
			}
		})
	}
	return nil
}

// connectRelay opens the control connections of relay with its address and certificate, and adds its workers.
func (c *cluster) connectRelay(relay *config.Node, roundTrip time.Duration) (*mesh.Mesh, error) {
	secrets, err := c.Config.LoadSecrets(relay)
	if err != nil {
		return nil, err
	}
	peers, delays := make(map[link.NodeID]netip.AddrPort), make(map[link.NodeID]time.Duration)
	for _, node := range c.Config.GetNodes(config.RoleFloor) {
		peers[node.ID] = node.ControlAddress
		if node.Region != relay.Region {
			delays[node.ID] = roundTrip / 2
		}
	}
	network, err := mesh.Listen(mesh.Config{
		ListenAddress: relay.ControlAddress, Peers: peers, Authority: secrets.Authority, Certificate: secrets.Certificate,
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	settings := floorclient.Config{Shards: c.Config.Floor.Shards, Sign: secrets.Tickets.SignMessage, IsRelay: true}
	for port := range uint8(workersPerRelay) {
		w := &worker{mesh: network.GetPort(port), inbox: delayQueue{delays: delays}, outbox: delayQueue{delays: delays}}
		w.client, c.workers = floorclient.New(settings, &w.outbox, w), append(c.workers, w)
		network.HandlePort(port, func(from link.Address, _ uint8, message []byte) bool {
			w.inbox.Send(from, message)
			return true
		})
	}
	network.Start(func(link.Address, uint8, []byte) bool { return true })
	for id := range peers {
		network.Connect(id)
	}
	return network, nil
}
