package mesh

import "time"

const (
	// minReportTimeout covers the longest round trip between regions, and a stall of the peer of half a second.
	minReportTimeout = 700 * time.Millisecond
	// maxReportTimeout keeps the recovery after a partition within 3 s, however slow the peer was before it.
	maxReportTimeout = 2 * time.Second
	// bulkReportTimeout outlasts TCP's repeated retransmissions, because a redial restarts a large message from its first byte.
	bulkReportTimeout = 5 * time.Second
	// slowPeerTimeout is added while TCP delivers the data, because the acknowledgements may come from a proxy that has lost the peer.
	slowPeerTimeout = 5 * time.Second
)

// reportDelayMeter derives a connection's timeout from the time that the peer has recently needed to answer a reminder.
// A slow peer is thus not taken for a dead one, which would cost it a handshake.
type reportDelayMeter struct {
	// peakDelay is the longest recent delay. It loses an eighth with each shorter one.
	peakDelay time.Duration
}

func (m *reportDelayMeter) addSample(delay time.Duration) {
	m.peakDelay = max(delay, m.peakDelay-m.peakDelay/8)
}

// getTimeout returns the time from a reminder without a progress report until the connection counts as silent.
func (m *reportDelayMeter) getTimeout(isBulk bool) time.Duration {
	if isBulk {
		return bulkReportTimeout
	}
	return min(max(2*m.peakDelay, minReportTimeout), maxReportTimeout)
}
