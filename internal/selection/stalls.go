package selection

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// stallMargin allows for stalls that vary in length.
	stallMargin = 3
	// maxToleratedStall leaves time for a failover within wire.MaxAudioAge. A longer silence is an outage, and no stall.
	maxToleratedStall = 600 * time.Millisecond
	// stallMemory is the time after the last stall for which the next is expected.
	stallMemory = 10 * time.Second
)

// stallHistory tells a stall of the primary from its death by the stalls that the parents have recently recovered from. Machines
// that stall tend to do so repeatedly, and a failover then only leads to the next one. The trial of the challenger does not wait,
// so no audio is lost meanwhile.
type stallHistory struct {
	// longestStall is the longest since the history was last empty, and stalledAt is the end of the last stall.
	longestStall time.Duration
	stalledAt    timeline.Instant
}

// recordStall notes that a parent which counted as down has sent a heartbeat again, after silence.
func (h *stallHistory) recordStall(now timeline.Instant, silence time.Duration) {
	if silence > maxToleratedStall {
		return
	}
	if h.getToleratedSilence(now) == 0 {
		h.longestStall = 0
	}
	h.longestStall, h.stalledAt = max(h.longestStall, silence), now
}

// getToleratedSilence returns the silence of the primary that causes no failover yet.
func (h *stallHistory) getToleratedSilence(now timeline.Instant) time.Duration {
	if now.Sub(h.stalledAt) > stallMemory {
		return 0
	}
	return min(stallMargin*h.longestStall, maxToleratedStall)
}
