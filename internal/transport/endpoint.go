package transport

import (
	"context"
	"net/netip"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Endpoint hosts one machine on a Loop and is that machine's link.Network. Attach, Post and
// Call may be called by any goroutine, and take effect in the order of the
// calls. The other methods may be called only on the loop's goroutine.
type Endpoint struct {
	loop   *Loop
	config DialConfig
	timer  link.Timer
	// machine is timer, if that also handles connections.
	machine link.Machine
	// firstConnection heads the list of the endpoint's connections.
	firstConnection *connection
	// unprovenAddresses holds, for a node with two addresses, the one that last answered a dial without completing its handshake.
	// Every node answers a ticket's checks, so another node may have that address.
	unprovenAddresses map[link.NodeID]netip.AddrPort
	hasStandbyDials   bool
	// sourceCheckAt is the earliest time of the next call of DialConfig.FindSourceAddress.
	sourceCheckAt timeline.Instant

	deadline    timeline.Instant
	timerIndex  int
	isScheduled bool
}

var _ link.Network = (*Endpoint)(nil)

// NewEndpoint returns an endpoint without a machine. config may be zero if the machine never dials.
func (l *Loop) NewEndpoint(config DialConfig) *Endpoint {
	return &Endpoint{loop: l, config: config, deadline: timeline.Never, timerIndex: noTimerIndex}
}

// Attach starts machine with a call of Advance. Only a link.Machine can have connections.
func (e *Endpoint) Attach(machine link.Timer) {
	e.loop.enqueue(&item{kind: itemControl, endpoint: e, task: func(timeline.Instant) {
		e.timer = machine
		e.machine, _ = machine.(link.Machine)
	}}, nil)
}

// Post queues task to run on the loop's goroutine, followed by the machine's Advance. It returns
// false, without blocking, if the queue is full or the loop has stopped.
func (e *Endpoint) Post(task func(now timeline.Instant)) bool {
	return e.loop.enqueue(&item{kind: itemPost, endpoint: e, task: task}, nil)
}

// Call is Post that is never dropped and waits until task has run. If it returns ctx's error, task
// may still run later. It must not be called on the loop's goroutine.
func (e *Endpoint) Call(ctx context.Context, task func(now timeline.Instant)) error {
	result := make(chan error, 1)
	e.loop.enqueueControl(func(now timeline.Instant) {
		e.Schedule()
		task(now)
		result <- nil
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-e.loop.stopped:
		if len(result) > 0 {
			return <-result
		}
		return ErrStopped
	}
}

// Schedule makes the loop call the machine's Advance before it next waits. Code on the loop's
// goroutine uses it after calling into the machine directly.
func (e *Endpoint) Schedule() {
	if !e.isScheduled {
		e.isScheduled = true
		e.loop.scheduled = append(e.loop.scheduled, e)
	}
}

// Flush passes what the loop's machines have sent to the Poller now, instead of after Advance.
func (e *Endpoint) Flush() { e.loop.flushBatch() }

// Close implements link.Network.
func (e *Endpoint) Close(conn link.ConnID) {
	if c := e.findConnection(conn); c != nil {
		e.loop.closeConnection(c, notifyPeer)
	}
}

func (e *Endpoint) findConnection(id link.ConnID) *connection {
	if c := e.loop.connections.find(id); c != nil && c.endpoint == e {
		return c
	}
	return nil
}
