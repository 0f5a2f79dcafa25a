package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// inboxSize bounds the messages that wait for the node's goroutine.
const inboxSize = 1 << 14

// Server drives a Node with the process's clock and a Pebble store.
type Server struct {
	node          *Node
	disk          *pebbleDisk
	inbox         chan inboundMessage
	forceRequests chan struct{}
	// calls is unbuffered, so the node's goroutine runs each function that is sent.
	calls        chan func()
	barrierCount atomic.Uint64
	// finishedJobs has room for the one job of each queue that runs at a time. Jobs read the disk, so it closes after them.
	runningJobs  *sync.WaitGroup
	finishedJobs chan func(timeline.Instant)
	// diskMutex keeps the disk open during a backup.
	diskMutex sync.RWMutex
	isClosed  bool

	overflowCount atomic.Uint64
	// mutex guards the copies that other goroutines read.
	mutex  sync.Mutex
	status []GroupStatus
	stats  Stats
}

type inboundMessage struct {
	from link.Address
	data []byte
}

// ServerStats counts the messages that a Server has discarded.
type ServerStats struct {
	Stats
	// OverflowMessages found the inbox full.
	OverflowMessages uint64
}

// Open loads or creates the store in dataDirectory. The caller must call Run, which closes it.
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
	finishedJobs, runningJobs := make(chan func(timeline.Instant), 2), &sync.WaitGroup{}
	config.RunJob = func(work func(), finish func(timeline.Instant)) {
		runningJobs.Go(func() {
			work()
			finishedJobs <- finish
		})
	}
	node, err := NewNode(config, disk, mesh, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("floor data directory %s: %w", dataDirectory, err), disk.closeDatabase())
	}
	disk.reclaimer.resumeDeletions(disk.database, node.listDeletedRanges())
	return &Server{
		node: node, disk: disk, inbox: make(chan inboundMessage, inboxSize), forceRequests: make(chan struct{}, 1),
		finishedJobs: finishedJobs, runningJobs: runningJobs, status: node.GetStatus(), calls: make(chan func()),
	}, nil
}

// Deliver queues a mesh message and takes ownership of it. It never blocks, and is safe for concurrent use.
func (s *Server) Deliver(from link.Address, message []byte) {
	select {
	case s.inbox <- inboundMessage{from: from, data: message}:
	default:
		s.overflowCount.Add(1)
	}
}

// Run serves until ctx ends, which is no error, or until the store is damaged or a write fails for another cause than a
// full disk.
func (s *Server) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	s.runningJobs.Go(func() { s.disk.files.ballast.run(ctx, s.disk.getStorePath()) })
	err := s.runLoop(ctx)
	cancel()
	s.runningJobs.Wait()
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.isClosed = true
	return errors.Join(err, s.disk.closeDatabase())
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
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-s.forceRequests:
			s.node.ForceRecovery(getNow())
		case call := <-s.calls:
			call()
		case finish := <-s.finishedJobs:
			finish(getNow())
		case message := <-s.inbox:
			s.node.HandleMessage(getNow(), message.from, message.data)
		case err := <-s.disk.corruptions:
			return fmt.Errorf("read floor data; the next start recovers it from the other replicas: %w", err)
		case err := <-s.disk.completions:
			if err != nil {
				return fmt.Errorf("write floor data: %w", err)
			}
			s.disk.isDurable = true
		}
		// Waiting messages come before timers, so that a stall of this process starts no election.
		for range len(s.inbox) {
			message := <-s.inbox
			s.node.HandleMessage(getNow(), message.from, message.data)
		}
		deadline := s.node.Advance(getNow())
		timer.Reset(deadline.Sub(getNow()))
		s.mutex.Lock()
		s.status, s.stats = s.node.GetStatus(), s.node.GetStats()
		s.mutex.Unlock()
		s.disk.files.damagedStores.observeStatus(s.status)
	}
}

// GetStatus describes the replicas. It is safe for concurrent use, and callers must not modify the result.
func (s *Server) GetStatus() []GroupStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// GetStats returns the counters. It is safe for concurrent use.
func (s *Server) GetStats() ServerStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ServerStats{Stats: s.stats, OverflowMessages: s.overflowCount.Load()}
}
