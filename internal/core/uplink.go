package core

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// uplinkDecayDivisor lets a peak age fade by 20 ms each second.
	uplinkDecayDivisor = 50
	// A lossy uplink needs lossyUplinkAllowance, plus lossRate times lossyUplinkSlope, to outlast all
	// but a few per thousand of its bursts.
	lossyUplinkAllowance = 140 * time.Millisecond
	lossyUplinkSlope     = 600 * time.Millisecond
)

// uplinkMeter follows the peak age at which one publisher's new audio frames arrive.
type uplinkMeter struct {
	peakAge time.Duration
	peakAt  timeline.Instant
	// Repeats of a frame are older than its first copy, so only frames beyond newestCapture count.
	newestCapture timeline.ClassTime
}

func (m *uplinkMeter) addFrame(now timeline.Instant, capture timeline.ClassTime, age time.Duration) {
	if capture > m.newestCapture {
		m.peakAge, m.peakAt, m.newestCapture = max(m.getPeakAge(now), age), now, capture
	}
}

func (m *uplinkMeter) getPeakAge(now timeline.Instant) time.Duration {
	return max(m.peakAge-now.Sub(m.peakAt)/uplinkDecayDivisor, 0)
}

// getUplinkDelay returns wire.Heartbeat.UplinkDelay. It includes invited students, predicted from their
// connections, so that listeners have adapted before the first word.
func (h *hostedClass) getUplinkDelay(now timeline.Instant) (delay time.Duration) {
	for _, p := range h.people {
		if _, isOnStage := h.stage.FindUser(p.Identity.User); !isOnStage && p.Identity.Role != link.RoleTeacher {
			continue
		}
		path := &p.Session.Path
		// One frame to capture, one more for its second copy, and the path.
		predicted := 2*wire.AudioFrameDuration + path.GetRoundTripTime()/2 + path.GetVariation()
		if p.Session.IsLossy() {
			lossRate := max(path.Loss.GetRate(), p.Session.GetReceiveLoss().GetRate())
			predicted += lossyUplinkAllowance + time.Duration(lossRate*float64(lossyUplinkSlope))
		}
		delay = max(delay, predicted, p.uplink.getPeakAge(now))
	}
	return delay
}
