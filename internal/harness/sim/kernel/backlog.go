package kernel

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport/admission"
)

// This file mirrors transport/backlog.go for a host whose work takes time.

// maxComputingTime stands for the transport's limit on the handshakes that wait for a CPU.
const maxComputingTime = 75 * time.Millisecond

// admissionState is an endpoint's part in the admission of its handshake.
type admissionState struct {
	// entry is set while an acceptor is in its host's backlog. advice is the delay that its next answer to a check carries.
	entry  *admission.Entry[*endpoint]
	advice time.Duration
	// A dialer sends nothing before quietUntil, unless isStandby, which its last check said, is no longer true.
	quietUntil time.Duration
	isStandby  bool
	// isRefused is set once the acceptor has refused a check.
	isRefused bool
}

// GetLoad implements link.LoadMeter.
func (n *hostNetwork) GetLoad() link.Load {
	if n.cpu == nil {
		return link.Load{IdleShare: 1}
	}
	return n.cpu.backlog.GetLoad()
}

// SetHandshakePolicy implements link.LoadMeter.
func (n *hostNetwork) SetHandshakePolicy(policy link.HandshakePolicy) {
	if n.cpu != nil {
		n.cpu.backlog.Policy = policy
	}
}

// SetStandbyDials implements link.DialPrioritizer.
func (n *hostNetwork) SetStandbyDials(isStandby bool) { n.hasStandbyDials = isStandby }

// advanceBacklog schedules itself until the host stops.
func (h *Host) advanceBacklog() {
	if h.isStopped {
		return
	}
	if c := h.cpu; !h.process.isPaused {
		c.backlog.RecordBusyTime(h.GetInstant(), c.busyTime-max(c.busyUntil-h.kernel.now, 0))
		c.backlog.Advance(h.GetInstant(), h.getHandshakeRoom(), (*endpoint).computeHandshake)
	}
	h.kernel.Schedule(h.kernel.now+admission.TickInterval, h.advanceBacklog)
}

func (h *Host) getHandshakeRoom() int {
	cost := max(h.cpu.cost.Handshake, time.Microsecond)
	return int((maxComputingTime - max(h.cpu.handshakesBusyUntil-h.kernel.now, 0) + cost) / cost)
}

// answerCheck is the acceptor's reaction to a check.
func (e *endpoint) answerCheck() {
	a, c, priority := &e.handshake.admissionState, e.host.cpu, admission.PriorityMedia
	if e.peer.handshake.isStandby {
		priority = admission.PriorityStandby
	}
	a.advice = 0
	switch {
	case c == nil || e.handshake.current != flightCheck || !e.identity.IsStudentDevice():
	case a.entry == nil:
		k := e.host.kernel
		a.advice = c.backlog.GetRetryDelay(priority, mixBits(k.seed, k.stats.RefusedCheckCount))
		if a.advice > 0 {
			k.stats.RefusedCheckCount++
			e.sendFlight(flightRefusal)
			return
		}
		a.entry = c.backlog.Add(e.host.GetInstant(), e, priority)
		k.Schedule(k.now+DialTimeout, e.leaveBacklog)
	case a.entry.Priority != priority:
		a.entry.Priority = priority
	case a.entry.IsReady:
		a.advice = a.entry.GetQuietTime(e.host.GetInstant())
	}
	e.sendFlight(flightCheckResponse)
}

// leaveBacklog ends an acceptor's session if its handshake has not started.
func (e *endpoint) leaveBacklog() {
	if entry := e.handshake.entry; entry != nil {
		entry.Remove()
		e.releaseID()
	}
}

// answerHello starts the acceptor's handshake, or leaves it to the backlog.
func (e *endpoint) answerHello() {
	switch entry := e.handshake.entry; {
	case e.host.cpu == nil:
		e.beginFlight(flightServerHello)
	case entry == nil:
		e.computeHandshake()
	case !entry.IsReady:
		entry.IsReady = true
		if e.host.getHandshakeRoom() > 0 && e.host.cpu.backlog.TryStart(entry) {
			e.computeHandshake()
		}
	}
}

// computeHandshake sends the acceptor's first flight once the handshakes before it are computed.
func (e *endpoint) computeHandshake() {
	c := e.host.cpu
	c.handshakesBusyUntil = max(c.handshakesBusyUntil, e.host.kernel.now) + c.cost.Handshake
	e.handshake.current, e.handshake.entry, e.handshake.start = flightServerHello, nil, c.handshakesBusyUntil
	e.scheduleEvent(c.handshakesBusyUntil, eventRetransmit).flight = flightServerHello
}

// isQuiet reports whether a dialer follows its acceptor's advice to send nothing.
func (e *endpoint) isQuiet() bool {
	h := &e.handshake
	if h.quietUntil != 0 && (e.host.kernel.now >= h.quietUntil || h.isStandby != e.host.hasStandbyDials) {
		h.quietUntil, h.checkAt, e.lastArrival = 0, e.host.kernel.now, e.host.kernel.now
	}
	return h.quietUntil != 0
}
