package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/volatile"
)

// maxGroupJobCount covers a group's state machine and its two queues of jobs.
const maxGroupJobCount = 3

const (
	// inboxSize bounds the messages that wait in each of a Server's inboxes.
	inboxSize = 1 << 14
	// maxClientMessageCount messages of clients, which take about a millisecond, are handled between two turns of Raft.
	maxClientMessageCount = 512
)

// Server drives a Node with the process's clock and a Pebble store. One goroutine runs Raft for all groups, and each group's state
// machine has its own.
type Server struct {
	// nodeMutex guards node. Its holder never waits for a state machine, a job or the disk.
	nodeMutex sync.Mutex
	node      *Node
	disk      *pebbleDisk
	witness   *volatile.File
	// peerInbox holds the messages of the other replicas, which no client's message delays or displaces.
	peerInbox, clientInbox chan inboundMessage
	peers                  []link.NodeID
	forceRequests          chan struct{}
	// calls is unbuffered, so the node's goroutine runs each function that is sent.
	calls        chan func()
	barrierCount atomic.Uint64
	// machineQueues feed the goroutines of the state machines.
	machineQueues map[floor.Group]chan func()
	// finishedJobs has room for all jobs that can run at a time. Jobs read the disk, so it closes after them.
	runningJobs  sync.WaitGroup
	finishedJobs chan func(timeline.Instant)
	// diskMutex keeps the disk open during a backup.
	diskMutex sync.RWMutex
	isClosed  bool

	overflowCount atomic.Uint64
}

type inboundMessage struct {
	from link.Address
	data []byte
}

// ServerStats counts the messages that a Server has discarded.
type ServerStats struct {
	Stats
	// OverflowMessages found their inbox full.
	OverflowMessages uint64
}

// Open loads or creates the store in dataDirectory. The caller must call Run, which closes it. mesh must be safe for concurrent use.
func Open(config Config, dataDirectory string, mesh link.Mesh) (*Server, error) {
	return openServer(config, vfs.Default, dataDirectory, mesh)
}

func openServer(config Config, files vfs.FS, dataDirectory string, mesh link.Mesh) (*Server, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	disk, err := openPebbleDisk(dataDirectory, files, config.Logger)
	if err != nil {
		return nil, err
	}
	s := &Server{
		disk: disk, peerInbox: make(chan inboundMessage, inboxSize), clientInbox: make(chan inboundMessage, inboxSize),
		forceRequests: make(chan struct{}, 1), calls: make(chan func()),
		machineQueues: make(map[floor.Group]chan func()),
	}
	for id, replicas := range config.listGroups() {
		s.peers = append(s.peers, replicas...)
		s.machineQueues[id] = make(chan func(), 1)
	}
	s.peers = slices.Compact(slices.Sorted(slices.Values(s.peers)))
	s.finishedJobs = make(chan func(timeline.Instant), maxGroupJobCount*len(s.machineQueues))
	runJob := func(work func(), finish func(timeline.Instant)) {
		work()
		s.finishedJobs <- finish
	}
	config.RunJob = func(work func(), finish func(timeline.Instant)) { s.runningJobs.Go(func() { runJob(work, finish) }) }
	config.RunStateMachine = func(id floor.Group, work func(), finish func(timeline.Instant)) {
		s.machineQueues[id] <- func() { runJob(work, finish) }
	}
	s.witness, err = openWitness(dataDirectory)
	if err == nil {
		config.Witness = s.witness
	} else {
		config.Logger.Warn("cannot open the witness, so a restart may have to wait for every other replica", slog.Any("error", err))
	}
	s.node, err = NewNode(config, disk, mesh, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("floor data directory %s: %w", dataDirectory, err), s.closeWitness(), disk.closeDatabase())
	}
	disk.reclaimer.resumeDeletions(disk.database, s.node.listDeletedRanges())
	return s, nil
}

func openWitness(dataDirectory string) (*volatile.File, error) {
	path, err := filepath.Abs(dataDirectory)
	if err != nil {
		return nil, err
	}
	return volatile.Open("witness " + path)
}

func (s *Server) closeWitness() error {
	if s.witness == nil {
		return nil
	}
	return s.witness.Close()
}

// Deliver queues a mesh message and takes ownership of it. It never blocks, and is safe for concurrent use.
func (s *Server) Deliver(from link.Address, message []byte) {
	inbox := s.clientInbox
	if slices.Contains(s.peers, from.Node) && !isForwarded(message) {
		inbox = s.peerInbox
	}
	select {
	case inbox <- inboundMessage{from: from, data: message}:
	default:
		s.overflowCount.Add(1)
	}
}

// isForwarded reports whether a replica has passed on data for a client.
func isForwarded(data []byte) bool {
	message, _ := floor.ParseMessage(data)
	return message.Kind == floor.MessageForwarded
}

// Run serves until ctx ends, which is no error, or until the store is damaged or a write fails for another cause than a
// full disk.
func (s *Server) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	s.runningJobs.Go(func() { s.disk.files.ballast.run(ctx, s.disk.getStorePath()) })
	for _, queue := range s.machineQueues {
		s.runningJobs.Go(func() {
			for work := range queue {
				work()
			}
		})
	}
	err := s.runLoop(ctx)
	cancel()
	for _, queue := range s.machineQueues {
		close(queue)
	}
	s.runningJobs.Wait()
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.isClosed = true
	return errors.Join(err, s.closeWitness(), s.disk.closeDatabase())
}

// ForceRecovery is Node.ForceRecovery. It never blocks, and is safe for concurrent use.
func (s *Server) ForceRecovery() {
	select {
	case s.forceRequests <- struct{}{}:
	default:
	}
}

func (s *Server) runLoop(ctx context.Context) error {
	start := time.Now()
	getNow := func() timeline.Instant { return timeline.Instant(1).Add(time.Since(start)) }
	handleMessages := func(inbox chan inboundMessage, maxCount int) {
		for range min(len(inbox), maxCount) {
			message := <-inbox
			s.node.HandleMessage(getNow(), message.from, message.data)
		}
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		var handleEvent func(now timeline.Instant)
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-s.forceRequests:
			handleEvent = s.node.ForceRecovery
		case call := <-s.calls:
			handleEvent = func(timeline.Instant) { call() }
		case handleEvent = <-s.finishedJobs:
		case message := <-s.peerInbox:
			handleEvent = func(now timeline.Instant) { s.node.HandleMessage(now, message.from, message.data) }
		case message := <-s.clientInbox:
			handleEvent = func(now timeline.Instant) { s.node.HandleMessage(now, message.from, message.data) }
		case err := <-s.disk.corruptions:
			return fmt.Errorf("read floor data; the next start recovers it from the other replicas: %w", err)
		case err := <-s.disk.completions:
			if err = s.disk.completeWrite(err); err != nil {
				return err
			}
		}
		s.nodeMutex.Lock()
		if handleEvent != nil {
			handleEvent(getNow())
		}
		for range len(s.finishedJobs) {
			(<-s.finishedJobs)(getNow())
		}
		// Waiting messages come before timers, so that a stall of this process starts no election.
		handleMessages(s.peerInbox, inboxSize)
		handleMessages(s.clientInbox, maxClientMessageCount)
		// So does the end of a write, or a busy loop would take the disk for stalled.
		now := getNow()
		if len(s.disk.completions) > 0 {
			if err := s.disk.completeWrite(<-s.disk.completions); err != nil {
				s.nodeMutex.Unlock()
				return err
			}
		}
		deadline := s.node.Advance(now)
		timer.Reset(deadline.Sub(getNow()))
		s.disk.files.damagedStores.observeStatus(s.node.GetStatus)
		s.nodeMutex.Unlock()
	}
}

// GetStatus describes the replicas. It is safe for concurrent use.
func (s *Server) GetStatus() []GroupStatus {
	s.nodeMutex.Lock()
	defer s.nodeMutex.Unlock()
	return s.node.GetStatus()
}

// GetStats returns the counters. It is safe for concurrent use.
func (s *Server) GetStats() ServerStats {
	s.nodeMutex.Lock()
	defer s.nodeMutex.Unlock()
	return ServerStats{Stats: s.node.GetStats(), OverflowMessages: s.overflowCount.Load()}
}
