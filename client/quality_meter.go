package client

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/link"
)

// This file sums what a student's client has played into one record for each minute, as web/src/lib/quality-meter.ts does for a page.
// The page has its own code, because it measures behind its decoders and must keep its WebAssembly module small.

const (
	// A longer time between two samples means that the process has not run, and is not measured.
	maxSampleInterval = 5 * time.Second
	// The time between two pictures is a freeze within these bounds. After the second, the client counts as showing no video.
	minFreeze, maxFreeze = 400 * time.Millisecond, 5 * time.Second
	// Within resumptionDuration after an outage, playout resumes and counts the audio that it has missed.
	resumptionDuration = 3 * time.Second
)

// qualitySample is the state of a session, which held since the previous sample.
type qualitySample struct {
	Status
	// byteCount and failureCount count from the start of the client.
	byteCount, failureCount uint64
}

func (s *qualitySample) isReceiving() bool {
	return slices.Contains([]ClassState{ClassWaiting, ClassLive, ClassAway}, s.Lifecycle.State)
}

// minuteSums is one minute of a qualityMeter.
type minuteSums struct {
	api.QualityMinute
	// lossSum and roundTripSum are weighted by receivingMs.
	receivingMs           int64
	lossSum, roundTripSum float64
	// layerMs has the time without video, and then that with each layer.
	layerMs [LayerCount + 1]int64
	// storedMs is the DurationMs that a gateway has stored.
	storedMs int64
}

// qualityMeter takes the times of the wall clock, in whole milliseconds.
type qualityMeter struct {
	minutes   []*minuteSums
	sampledAt time.Time
	previous  qualitySample
	// node is the last one from which the session has received, and hasReceived says that it has.
	node        link.NodeID
	hasReceived bool
	// outage is the part of the last outage that Status.MissedAudio has yet to include, and that must not count again then.
	outage   time.Duration
	outageAt time.Time
	// The teacher's last picture was shown at pictureAt.
	pictureAt time.Time
	layer     int
	isScreen  bool
}

func readWallClock() time.Time { return time.Now().Truncate(time.Millisecond) }

func (m *qualityMeter) getSums(instant time.Time) *minuteSums {
	minute := instant.Unix() / 60
	for _, sums := range slices.Backward(m.minutes) {
		if sums.Minute == minute {
			return sums
		}
	}
	sums := &minuteSums{QualityMinute: api.QualityMinute{Minute: minute}}
	m.minutes = append(m.minutes[max(0, len(m.minutes)+1-api.MaxQualityMinuteCount):], sums)
	return sums
}

func (m *qualityMeter) addSample(now time.Time, sample *qualitySample) {
	elapsed := now.Sub(m.sampledAt)
	isMeasured := elapsed >= 0 && elapsed <= maxSampleInterval
	if sample.isReceiving() {
		m.node, m.hasReceived = cmp.Or(sample.Node, m.node), true
	}
	for start := m.sampledAt; isMeasured && start.Before(now); {
		period := min(now.Sub(start), start.Truncate(time.Minute).Add(time.Minute).Sub(start))
		m.addTime(start, period, sample)
		start = start.Add(period)
	}
	if m.hasReceived && (!sample.isReceiving() || !isMeasured) {
		m.outageAt, m.outage = now, m.outage+max(elapsed, 0)
	}
	missed := max(sample.MissedAudio-m.previous.MissedAudio, 0)
	counted := min(missed, m.outage)
	m.outage -= counted
	if now.Sub(m.outageAt) > resumptionDuration {
		m.outage = 0
	}
	sums := m.getSums(now)
	sums.SilenceMs += (missed - counted).Milliseconds()
	sums.Bytes += int64(sample.byteCount - m.previous.byteCount)
	sums.FailedConnectionCount += int64(sample.failureCount - m.previous.failureCount)
	m.previous, m.sampledAt = *sample, now
}

// addTime adds a period that lies within one minute.
func (m *qualityMeter) addTime(start time.Time, period time.Duration, sample *qualitySample) {
	sums := m.getSums(start)
	// A clock that steps back passes through a minute twice.
	durationMs, layerIndex := min(period.Milliseconds(), time.Minute.Milliseconds()-sums.DurationMs), 0
	if m.isScreen || start.Sub(m.pictureAt) <= maxFreeze {
		layerIndex = m.layer + 1
	}
	sums.layerMs[layerIndex] += durationMs
	sums.DurationMs, sums.Node = sums.DurationMs+durationMs, m.node
	switch {
	case sample.isReceiving():
		sums.receivingMs += durationMs
		sums.lossSum += float64(durationMs) * sample.LossRate
		sums.roundTripSum += float64(durationMs) * sample.RoundTripTime.Seconds()
	case m.hasReceived:
		sums.SilenceMs += durationMs
	default:
		sums.ConnectingMs += durationMs
	}
}

// addPicture notes a picture of the teacher. A shared screen can stand still, so it has no freezes.
func (m *qualityMeter) addPicture(now time.Time, layer int, isScreen bool) {
	if gap := now.Sub(m.pictureAt); gap > minFreeze && gap <= maxFreeze && !isScreen && !m.isScreen {
		m.getSums(now).FreezeMs += gap.Milliseconds()
	}
	m.pictureAt, m.layer, m.isScreen = now, layer, isScreen
}

// listUnstoredMinutes returns the minutes that have grown since a gateway stored them, including the present one.
func (m *qualityMeter) listUnstoredMinutes() (minutes []api.QualityMinute) {
	for _, sums := range m.minutes {
		if sums.DurationMs > sums.storedMs {
			minute, weight := sums.QualityMinute, 1000/float64(max(sums.receivingMs, 1))
			minute.SilenceMs, minute.FreezeMs = min(sums.SilenceMs, sums.DurationMs-sums.ConnectingMs), min(sums.FreezeMs, sums.DurationMs)
			minute.LossPermille, minute.RoundTripMs = int64(sums.lossSum*weight+0.5), int64(sums.roundTripSum*weight+0.5)
			minute.Layer = int64(slices.Index(sums.layerMs[:], slices.Max(sums.layerMs[:])) - 1)
			minutes = append(minutes, minute)
		}
	}
	return minutes
}

// markStored takes an earlier result of listUnstoredMinutes.
func (m *qualityMeter) markStored(minutes []api.QualityMinute) {
	for _, sums := range m.minutes {
		if index := slices.IndexFunc(minutes, func(stored api.QualityMinute) bool { return stored.Minute == sums.Minute }); index >= 0 {
			sums.storedMs = max(sums.storedMs, minutes[index].DurationMs)
		}
	}
}
