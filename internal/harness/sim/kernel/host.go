package kernel

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// maxOverdueAdvanceCount bounds consecutive deadlines in the past, which a real driver would spin on.
const maxOverdueAdvanceCount = 10000

// Host drives one machine.
type Host struct {
	kernel  *Kernel
	process *Process
	port    uint8

	timer link.Timer
	// machine and messageHandler are nil unless timer implements them.
	machine        link.Machine
	messageHandler link.MessageHandler

	isStopped, isPending bool
	// deadline is the machine's latest deadline, and timerAt the time of the earliest queued timer
	// event. timerAt <= deadline, so a deadline that moves later needs no new event.
	deadline, timerAt   time.Duration
	overdueAdvanceCount int

	// cpu is nil if the host's work takes no time.
	cpu *cpu

	// endpoints is indexed by ConnID - 1. A closed connection's element is nil.
	endpoints       []*endpoint
	hasStandbyDials bool
}

// GetNetwork returns the link.Network for the host's machine.
func (h *Host) GetNetwork() link.Network { return (*hostNetwork)(h) }

// GetMesh returns the link.Mesh for the host's machine.
func (h *Host) GetMesh() link.Mesh { return (*hostMesh)(h) }

// GetMachine returns the argument of Start, or nil on a host that has stopped.
func (h *Host) GetMachine() link.Timer { return h.timer }

// GetInstant returns the current reading of the process's clock.
func (h *Host) GetInstant() timeline.Instant { return h.process.clock.ConvertToInstant(h.kernel.now) }

// Start runs machine, beginning with an Advance at the current time. It accepts connections if it is
// a link.Machine, and messages if it is a link.MessageHandler.
func (h *Host) Start(machine link.Timer) {
	h.timer = machine
	h.machine, _ = machine.(link.Machine)
	h.messageHandler, _ = machine.(link.MessageHandler)
	h.requestAdvance()
}

// Call runs action with the host's current instant and then advances the machine. It does nothing
// on a killed or paused process.
func (h *Host) Call(action func(now timeline.Instant)) {
	if !h.isStopped && !h.process.isPaused {
		action(h.GetInstant())
		h.requestAdvance()
	}
}

func (h *Host) requestAdvance() {
	if !h.isPending && h.timer != nil {
		h.isPending = true
		h.kernel.pendingHosts = append(h.kernel.pendingHosts, h)
	}
}

func (h *Host) advanceMachine() {
	h.isPending = false
	if h.isStopped || h.process.isPaused {
		return
	}
	h.kernel.stats.AdvanceCount++
	h.kernel.recordCall(h, eventTimer, nil)
	now := h.GetInstant()
	deadline := h.timer.Advance(now)
	h.overdueAdvanceCount++
	if deadline > now {
		h.overdueAdvanceCount = 0
	} else if h.overdueAdvanceCount > maxOverdueAdvanceCount {
		panic(fmt.Sprintf("kernel: at %v, Advance of %T returned %d consecutive deadlines that are not in the future (now %d, deadline %d)",
			h.kernel.now, h.timer, maxOverdueAdvanceCount, now, deadline))
	}
	h.deadline = h.process.clock.ConvertToTime(max(deadline, now+1))
	h.scheduleTimer()
}

func (h *Host) scheduleTimer() {
	if h.deadline < h.timerAt {
		h.timerAt = h.deadline
		h.kernel.addEvent(h.deadline, eventTimer).host = h
	}
}

func (h *Host) handleTimer() {
	if h.kernel.now < h.timerAt {
		return
	}
	h.timerAt = never
	if h.deadline <= h.kernel.now {
		h.requestAdvance()
	} else {
		h.scheduleTimer()
	}
}

// beginCall records a call into the machine and returns the instant to pass to it.
func (h *Host) beginCall(kind eventKind, payload []byte) timeline.Instant {
	h.kernel.recordCall(h, kind, payload)
	h.requestAdvance()
	return h.GetInstant()
}

func (h *Host) handleEvent(e *event) {
	if (e.kind == eventDatagram || e.kind == eventFlight) && !e.endpoint.acceptAddress(e) {
		return
	}
	if h.cpu != nil && (e.kind == eventDatagram || e.kind == eventFlight) {
		h.chargeTime(h.cpu.cost.Receive)
	} else if h.cpu != nil && e.kind == eventMessage && h.cpu.cost.Message != 0 {
		h.chargeTime(h.cpu.cost.Message)
	}
	switch e.kind {
	case eventTimer:
		h.handleTimer()
	case eventDatagram:
		e.endpoint.receiveDatagram(e.data)
	case eventMessage:
		h.kernel.stats.MessageCount++
		h.messageHandler.HandleMessage(h.beginCall(eventMessage, e.message), e.from, e.message)
	case eventFlight:
		e.endpoint.receiveFlight(e.flight, e.advice)
	case eventRetransmit:
		e.endpoint.retransmitFlight(e.flight)
	case eventMaintenance:
		e.endpoint.maintainConnection()
	case eventOpen:
		e.endpoint.openConnection()
	case eventClose:
		e.endpoint.failConnection()
	case eventAction:
	}
}
