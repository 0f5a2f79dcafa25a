// Package kernel is a single-threaded discrete-event simulator that hosts link.Machines. It
// implements link.Network and link.Mesh in virtual time, and a seed determines everything it does.
//
//	k := kernel.New(seed)
//	host := k.AddNode(1, 0, kernel.Clock{}).AddHost(0)
//	host.Start(newServer(host.GetNetwork(), host.GetMesh()))
//	host = k.AddClient(0, kernel.Clock{}, netem.NewLink(profile, seed), identity).AddHost(0)
//	host.Start(newClient(host.GetNetwork()))
//	k.RunUntil(10 * time.Second)
//
// A time.Duration that names a point in time is reference time: the duration since the start of the
// run. Machines see it through their process's Clock.
package kernel

import (
	"fmt"
	"hash/crc32"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

// maxSimultaneousEventCount bounds the events of one instant. Machines that answer each other without end, on a path without delay,
// exceed it. It is far above the number of hosts in any scenario.
const maxSimultaneousEventCount = 1 << 21

// Stats counts the kernel's work and its drops outside netem's paths.
type Stats struct {
	EventCount, AdvanceCount, DatagramCount, MessageCount uint64
	// PartitionDrops met a partition, and BacklogDrops the full socket buffer of a paused or busy process.
	PartitionDrops, BacklogDrops uint64
	// RefusedCheckCount counts the checks that a busy host has answered with a retry delay.
	RefusedCheckCount uint64
}

// Kernel owns virtual time and the simulated network. It is not safe for concurrent use.
type Kernel struct {
	seed       uint64
	now        time.Duration
	queue      eventQueue
	freeEvents []*event
	// pendingHosts have been called at now and are owed an Advance.
	pendingHosts []*Host
	// simultaneousEventCount is the number of events that have been processed at now.
	simultaneousEventCount int

	processCount int
	nodes        map[link.NodeID]*Process
	regionParams map[[2]int]netem.Params
	routes       map[[2]*Process]*route

	traceHash uint64
	stats     Stats
}

// New returns an empty simulation at time 0.
func New(seed uint64) *Kernel { return NewAt(seed, 0) }

// NewAt returns an empty simulation at the reference time start. A negative start lets a cluster boot
// before time 0.
func NewAt(seed uint64, start time.Duration) *Kernel {
	return &Kernel{
		seed:         seed,
		now:          start,
		nodes:        map[link.NodeID]*Process{},
		regionParams: map[[2]int]netem.Params{},
		routes:       map[[2]*Process]*route{},
	}
}

// GetTime returns the current reference time.
func (k *Kernel) GetTime() time.Duration { return k.now }

// GetStats returns the counters.
func (k *Kernel) GetStats() Stats { return k.stats }

// GetTraceHash returns a hash of the time, receiver and content of every call into a machine so far.
func (k *Kernel) GetTraceHash() uint64 { return k.traceHash }

// Schedule calls action at the reference time at, or as soon as possible if that has passed. An
// action reaches a machine through Host.Call.
func (k *Kernel) Schedule(at time.Duration, action func()) {
	k.addEvent(at, eventAction).action = action
}

// RunUntil processes every event up to and including the reference time end.
func (k *Kernel) RunUntil(end time.Duration) {
	for {
		if len(k.pendingHosts) > 0 && k.queue.getEarliestTime() > k.now {
			k.advancePendingHosts()
		}
		at := k.queue.getEarliestTime()
		if at > end {
			k.now = max(k.now, end)
			return
		}
		k.countEvent(at)
		if e := k.queue.removeEarliest(); e.host == nil || e.host.cpu == nil || !e.host.deferIfBusy(e) {
			k.dispatchEvent(e)
		}
	}
}

// countEvent moves the time to at, which is that of the next event. It panics if the time has stood still for maxSimultaneousEventCount.
func (k *Kernel) countEvent(at time.Duration) {
	if at != k.now {
		k.now, k.simultaneousEventCount = at, 0
	}
	k.stats.EventCount++
	k.simultaneousEventCount++
	if k.simultaneousEventCount > maxSimultaneousEventCount {
		panic(fmt.Sprintf("kernel: the time stands still at %v, after %d events at that time", at, maxSimultaneousEventCount))
	}
}

// RunFor processes the events of the next duration.
func (k *Kernel) RunFor(duration time.Duration) { k.RunUntil(k.now + duration) }

// advancePendingHosts ends a batch: all calls at one instant share one Advance, as in a real driver.
func (k *Kernel) advancePendingHosts() {
	for _, host := range k.pendingHosts {
		host.advanceMachine()
	}
	k.pendingHosts = k.pendingHosts[:0]
}

func (k *Kernel) dispatchEvent(e *event) {
	switch {
	case e.kind == eventAction:
		e.action()
	case e.host.isStopped:
	case e.host.process.isPaused:
		if e.host.process.deferEvent(e) {
			return
		}
	default:
		e.host.handleEvent(e)
	}
	*e = event{data: e.data[:0]}
	k.freeEvents = append(k.freeEvents, e)
}

// addEvent queues an event for the caller to fill in. Times are whole microseconds, like instants.
func (k *Kernel) addEvent(at time.Duration, kind eventKind) *event {
	var e *event
	if last := len(k.freeEvents) - 1; last >= 0 {
		e, k.freeEvents = k.freeEvents[last], k.freeEvents[:last]
	} else {
		e = new(event)
	}
	e.kind = kind
	k.queue.add(max(at.Truncate(time.Microsecond), k.now), e)
	return e
}

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// recordCall folds one call into the trace hash.
func (k *Kernel) recordCall(host *Host, kind eventKind, payload []byte) {
	receiver := uint64(host.process.index)<<16 | uint64(host.port)<<8 | uint64(kind)
	k.traceHash = mixBits(mixBits(k.traceHash, uint64(k.now)), receiver<<32^receiver>>32^uint64(crc32.Checksum(payload, crcTable)))
}

// mixBits combines two values into a well-distributed one.
func mixBits(state, value uint64) uint64 {
	state = (state ^ value) * 0x9e3779b97f4a7c15
	state = (state ^ state>>32) * 0xd6e8feb86659fd93
	return state ^ state>>32
}
