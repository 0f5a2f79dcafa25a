package fanout

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// journal/decisions/overload-controller.md has the measurements behind these values.
const (
	// controlPeriod separates two measurements of the load, and two decisions.
	controlPeriod = 100 * time.Millisecond
	// averageWeight averages the load over about a second. Each period has that weight whatever its length, so a stall counts once.
	averageWeight = 0.1
	// lagTimeConstant is several times a garbage collection on a full worker's own CPU.
	lagTimeConstant = 4 * time.Second
	// A visit that is at most relaxedLag late counts as on time, because a worker wakes only once in each WakeInterval.
	relaxedLag = WakeInterval
	// A worker that is backlogLag late for backlogTimeout, a keyframe interval, has more video than it can send.
	backlogLag, backlogTimeout = 40 * time.Millisecond, 2 * time.Second
	// toleratedHandshakeWait is the time for which a student without audio may wait for a handshake while others have video.
	toleratedHandshakeWait = time.Second
	// A worker that shares its CPUs has idle time until they are full. It wakes late long before that, so it counts as saturated
	// from this share of the time on.
	saturatedWakeDelayShare = 0.025
	// saturationHold keeps the ticks long for a while, because the idle time that they gain would end them.
	saturationHold = 3 * time.Second
)

// noLag is the lag of a period without a visit to a viewer.
const noLag = time.Duration(math.MaxInt64)

// loadMeter measures how much of its capacity a worker uses. Up to all of it, that is the load. Beyond, the worker is late.
type loadMeter struct {
	// cpuLoad and egressLoad are moving averages of the demand divided by the capacity. handshakeLoad is the handshakes' part of cpuLoad.
	cpuLoad, handshakeLoad, egressLoad float64
	// lag is the least delay of a visit to a viewer in the last period, and previousLag that of the period before. The minimum
	// ignores a stall and a keyframe's burst, after which a worker with spare time catches up. lastingLag is their moving average,
	// which also outlasts a garbage collection.
	lag, previousLag, lastingLag time.Duration
	// transport is the transport's measurement at the end of the last period.
	transport link.Load

	// The current period began at startedAt. Its least delay so far is minLag, and hasDeferredStart is set once it has deferred a video.
	startedAt        timeline.Instant
	minLag           time.Duration
	hasDeferredStart bool
	// backloggedAt is when the present lag amounts to a backlog.
	backloggedAt timeline.Instant
	// wakeDelayShare is the moving average of the share of the time in which the worker waited for a CPU after a sleep.
	wakeDelayShare float64
	saturatedUntil timeline.Instant
}

// finishPeriod ends the period at now. The process has sent egressSize bytes in it, and may send at egressLimit unless that is 0.
func (m *loadMeter) finishPeriod(now timeline.Instant, transport link.Load, egressSize uint64, egressLimit congestion.Rate) {
	elapsed := now.Sub(m.startedAt)
	if m.minLag == noLag {
		m.minLag = 0
	}
	m.lag, m.previousLag = m.minLag, m.lag
	m.lastingLag += time.Duration(min(elapsed.Seconds()/lagTimeConstant.Seconds(), 1) * float64(min(m.lag, wire.MaxAudioAge)-m.lastingLag))

	m.cpuLoad += averageWeight * (1 - transport.IdleShare - m.cpuLoad)
	m.handshakeLoad += averageWeight * (transport.HandshakeShare - m.handshakeLoad)
	if m.isBehind() && m.lag > toleratedLag {
		// After a sudden overload, the average would otherwise bring the video back at once.
		m.cpuLoad = max(m.cpuLoad, 1)
	}
	var egressLoad float64
	if egressLimit > 0 {
		egressLoad = float64(egressSize) / elapsed.Seconds() / float64(egressLimit)
	}
	m.egressLoad += averageWeight * (egressLoad - m.egressLoad)

	// A deferred start means that some viewers have no video at all, which is tolerated half as far.
	if m.lag < backlogLag/2 || m.lag < backlogLag && !m.hasDeferredStart {
		m.backloggedAt = now.Add(backlogTimeout)
	} else if m.hasDeferredStart {
		m.backloggedAt = m.backloggedAt.Add(-elapsed)
	}
	// The limit keeps one stall below saturatedWakeDelayShare.
	wakeDelayShare := min(float64(transport.WakeDelay-m.transport.WakeDelay)/float64(elapsed), 4*saturatedWakeDelayShare)
	m.wakeDelayShare += averageWeight * (wakeDelayShare - m.wakeDelayShare)
	if m.isBehind() || m.wakeDelayShare >= saturatedWakeDelayShare {
		m.saturatedUntil = now.Add(saturationHold)
	}
	m.startedAt, m.minLag, m.hasDeferredStart, m.transport = now, noLag, false, transport
}

// getLoad returns the load of the scarcer resource.
func (m *loadMeter) getLoad() float64 { return max(m.cpuLoad, m.egressLoad) }

// hasCrowd reports whether students without audio queue for handshakes, which then take all the time that the worker leaves idle.
func (m *loadMeter) hasCrowd() bool { return m.transport.HandshakeWait >= toleratedHandshakeWait/4 }

// isBehind reports whether the worker has not caught up in the last two periods.
func (m *loadMeter) isBehind() bool { return min(m.lag, m.previousLag) > relaxedLag }

func (m *loadMeter) isBacklogged(now timeline.Instant) bool { return now >= m.backloggedAt }

// predictLag returns the lag two periods from now, which is when a decision takes effect.
func (m *loadMeter) predictLag() time.Duration { return m.lag + 2*(m.lag-m.previousLag) }
