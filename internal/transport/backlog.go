package transport

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/pion/stun/v4"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport/udp"
)

var _ link.LoadMeter = (*Endpoint)(nil)

// GetLoad implements link.LoadMeter.
func (e *Endpoint) GetLoad() link.Load {
	l := e.loop
	load := l.backlog.GetLoad()
	load.WakeDelay = l.getWakeDelay()
	if l.hasCPUsForHandshakes() && (l.quotaCPUCount == 0 || l.quotaCPUCount > 1) {
		load.HandshakeShare = 0
	}
	return load
}

// hasCPUsForHandshakes reports whether the process may use a CPU for each of its loops and each handshake that computes.
func (l *Loop) hasCPUsForHandshakes() bool {
	return l.server != nil && runtime.NumCPU() >= len(l.server.loops)+cap(l.cryptoSlots)
}

// SetHandshakePolicy implements link.LoadMeter.
func (e *Endpoint) SetHandshakePolicy(policy link.HandshakePolicy) { e.loop.backlog.Policy = policy }

func (l *Loop) getWakeDelay() time.Duration {
	return time.Duration(l.poller.GetStats().WakeDelayMicroseconds) * time.Microsecond
}

// getBusyTime includes the current turn, which a preemption can make longer than the whole interval of a measurement.
func (l *Loop) getBusyTime() time.Duration {
	busyTime := time.Duration(l.counters.busyMicroseconds.Load()) * time.Microsecond
	if l.busySince != 0 {
		busyTime += l.now.Sub(l.busySince)
	}
	return busyTime
}

// addQuotaTime counts the loop as busy for as much longer as the process has used its CPU quota since the last call.
func (l *Loop) addQuotaTime() {
	if l.server == nil || l.server.config.GetQuotaUsage == nil {
		return
	}
	cpuCount, quotaTime := l.server.config.GetQuotaUsage()
	l.quotaCPUCount = cpuCount / float64(len(l.server.loops))
	if excess := quotaTime - l.sampledQuotaTime - (l.getBusyTime() - l.sampledBusyTime); excess > 0 {
		l.counters.busyMicroseconds.Add(uint64(excess.Microseconds()))
	}
	l.sampledQuotaTime, l.sampledBusyTime = quotaTime, l.getBusyTime()
}

// convertToLoopTime returns the time whose quota this loop uses up in computing for cpuTime.
func (l *Loop) convertToLoopTime(cpuTime time.Duration) time.Duration {
	if l.quotaCPUCount > 0 && l.quotaCPUCount < 1 {
		return time.Duration(float64(cpuTime) / l.quotaCPUCount)
	}
	return cpuTime
}

// refuseIfBacklogged reports whether the backlog has no room for the authenticated request in l.stunInbound, and if so tells
// its sender when to retry. It keeps no state.
func (l *Loop) refuseIfBacklogged(password stun.MessageIntegrity, packet *udp.Packet) bool {
	delay := l.backlog.GetRetryDelay(readPriority(&l.stunInbound), rand.Uint64())
	if delay > 0 {
		l.countDrop(DropHandshakeLimit)
		l.sendCheckResponse(password, packet, delayAttribute{attrRetryDelay, delay})
	}
	return delay > 0
}

// queueHello keeps the ClientHello of a session in the backlog, and starts its handshake if the loop has the time.
func (l *Loop) queueHello(c *connection, datagram []byte) {
	s := c.setup
	// A repeat differs only in its record header. A large ClientHello has several fragments.
	for _, held := range s.heldHello {
		if bytes.Equal(getRecordBody(held), getRecordBody(datagram)) {
			return
		}
	}
	if len(s.heldHello) == maxHelloFragmentCount {
		l.countDrop(DropHandshakeLimit)
		return
	}
	s.heldHello = append(s.heldHello, bytes.Clone(datagram))
	l.markHandshakeReady(c)
}

func (l *Loop) markHandshakeReady(c *connection) {
	s := c.setup
	s.entry.IsReady = true
	if l.getHandshakeRoom() > 0 && l.backlog.TryStart(s.entry) {
		l.startQueuedHandshake(c)
	}
}

func (l *Loop) startQueuedHandshake(c *connection) {
	s := c.setup
	l.computingCount++
	l.startHandshake(c)
	for _, datagram := range s.heldHello {
		s.pipe.offerDatagram(datagram)
	}
	s.entry, s.heldHello = nil, nil
}

// getHandshakeRoom returns how many handshakes of the backlog may start, whatever the idle time.
func (l *Loop) getHandshakeRoom() int {
	return min(maxComputingCount-l.computingCount, maxStudentHandshakeCount-l.acceptedHandshakeCount)
}

func (l *Loop) advanceBacklog() {
	l.computingCount = 0
	for _, c := range l.maintenance.pending {
		if c.kind == kindAccepted && c.state == stateHandshaking && !c.setup.pipe.isWaitingForPeer.Load() {
			l.computingCount++
		}
	}
	// With fewer CPUs, a worker also waits for its own handshakes.
	if l.hasCPUsForHandshakes() {
		l.backlog.RecordWakeDelay(l.now, l.getWakeDelay())
	}
	l.addQuotaTime()
	l.backlog.RecordBusyTime(l.now, l.getBusyTime())
	l.backlog.Advance(l.now, l.getHandshakeRoom(), l.startQueuedHandshake)
}
