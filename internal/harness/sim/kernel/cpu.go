package kernel

import (
	"time"

	"zuhra.academy/classroom/internal/transport/admission"
)

const (
	// maxBatchCount events are handled between two calls of Advance on a busy host.
	maxBatchCount = 1024
	// maxWaitingCount is the socket buffer of a busy host.
	maxWaitingCount = 16384
)

// CPUCost is the time that a host's work takes. Packets leave at the start of the call that sends them.
type CPUCost struct {
	// Receive is for each packet, Send for each call of Network.Send, and Datagram for each datagram in it.
	Receive, Send, Datagram time.Duration
	// Message is for each received message of the mesh.
	Message time.Duration
	// Handshake delays the answer to a ClientHello. Handshakes queue behind each other, and share the CPU evenly with the machine.
	Handshake time.Duration
}

// Multiply returns the cost on a CPU that is factor times slower.
func (c CPUCost) Multiply(factor float64) CPUCost {
	for _, duration := range []*time.Duration{&c.Receive, &c.Send, &c.Datagram, &c.Message, &c.Handshake} {
		*duration = time.Duration(float64(*duration) * factor)
	}
	return c
}

// cpu is the state of a host whose work takes time.
type cpu struct {
	cost                           CPUCost
	busyUntil, handshakesBusyUntil time.Duration
	// busyTime is the total of the intervals that have ended at busyUntil.
	busyTime time.Duration
	backlog  admission.Queue[*endpoint]
	// waiting holds the events that became due while the host was busy.
	waiting []*event
}

// SetCPUCost makes the host's work take time, during which its events wait. A later call changes the speed of the CPU.
func (h *Host) SetCPUCost(cost CPUCost) {
	if h.cpu != nil {
		h.cpu.cost = cost
		return
	}
	h.cpu = &cpu{cost: cost, backlog: admission.NewQueue[*endpoint](h.GetInstant(), cost.Handshake)}
	h.cpu.busyUntil, h.cpu.handshakesBusyUntil = h.kernel.now, h.kernel.now
	h.advanceBacklog()
}

func (h *Host) chargeTime(duration time.Duration) {
	c := h.cpu
	start := max(c.busyUntil, h.kernel.now)
	sharedTime := min(max(c.handshakesBusyUntil-start, 0), duration)
	c.handshakesBusyUntil += sharedTime
	c.busyUntil, c.busyTime = start+duration+sharedTime, c.busyTime+duration+sharedTime
}

// deferIfBusy reports whether the host has kept e for later.
func (h *Host) deferIfBusy(e *event) bool {
	c := h.cpu
	if len(c.waiting) == 0 && h.kernel.now >= c.busyUntil {
		return false
	}
	if len(c.waiting) == 0 {
		h.kernel.Schedule(c.busyUntil+time.Microsecond, h.handleWaitingEvents)
	}
	if e.kind == eventDatagram && len(c.waiting) >= maxWaitingCount {
		h.kernel.stats.BacklogDrops++
	} else {
		c.waiting = append(c.waiting, e)
	}
	return true
}

func (h *Host) handleWaitingEvents() {
	c := h.cpu
	if h.kernel.now >= c.busyUntil {
		count := min(len(c.waiting), maxBatchCount)
		for _, e := range c.waiting[:count] {
			h.kernel.dispatchEvent(e)
		}
		c.waiting = c.waiting[count:]
	}
	if len(c.waiting) > 0 {
		h.kernel.Schedule(c.busyUntil+time.Microsecond, h.handleWaitingEvents)
	}
}
