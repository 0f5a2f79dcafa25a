package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/congestion"
	"zuhra.academy/classroom/internal/netem"
	"zuhra.academy/classroom/internal/wire"
)

// sendAdaptiveVideo sends as much video as the estimator allows, up to 2 Mbit/s, in a frame every
// 40 ms. It returns the media rate that arrived, and the share of packets that the cap dropped.
func sendAdaptiveVideo(p *pair, duration time.Duration) (kbps, dropShare float64) {
	const frameInterval = 2 * wire.AudioFrameDuration
	session, receivedSize := &p.sender.session, 0
	p.receiver.handle = func(chunk *wire.Chunk) { receivedSize += len(chunk.Frame.Payload) }
	dropCount, sentCount := p.sender.path.GetStats().QueueDrops, session.host.Stats.SentDatagrams
	p.runFor(duration, func() {
		if budget := session.GetVideoBudget(p.sender.getNow()); p.now%frameInterval == 0 {
			rate := min(0.9*budget.Rate/congestion.GetVideoCost(budget.LossRate), 2000*congestion.Kbps)
			p.queueVideo(0, max(int(float64(rate)*frameInterval.Seconds()), 1))
		}
	})
	return float64(receivedSize) / duration.Seconds() / float64(congestion.Kbps),
		float64(p.sender.path.GetStats().QueueDrops-dropCount) / float64(session.host.Stats.SentDatagrams-sentCount)
}

func TestSenderFollowsACapDownAndUp(t *testing.T) {
	params := netem.Params{Delay: 20 * time.Millisecond, QueueDepth: 400 * time.Millisecond}
	p := newPair(params, audience, 1)
	for _, capKbps := range []float64{2000, 500, 2000} {
		params.BitsPerSecond = int64(capKbps * 1000)
		p.sender.path.SetParams(p.now, params)
		sendAdaptiveVideo(p, 5*time.Second)
		kbps, dropShare := sendAdaptiveVideo(p, 3*time.Second)
		if queueDelay := p.sender.path.GetQueueDelay(p.now); kbps < capKbps/2 || dropShare > 0 || queueDelay > 150*time.Millisecond {
			t.Errorf("cap %.0f kbit/s: received %.0f kbit/s, drop share %.2f, queue delay %v", capKbps, kbps, dropShare, queueDelay)
		}
	}
}

func TestRandomLossIsNotCongestion(t *testing.T) {
	for seed := range uint64(3) {
		params := netem.Params{Delay: 30 * time.Millisecond, BitsPerSecond: 3e6}
		p := newPair(params, audience, seed)
		sendAdaptiveVideo(p, 5*time.Second)
		params.LossRate = 0.4
		p.sender.path.SetParams(p.now, params)
		p.receiver.path.SetParams(p.now, params)
		sendAdaptiveVideo(p, 10*time.Second)
		// 3,000 kbit/s leave 1,800 after loss.
		if kbps, _ := sendAdaptiveVideo(p, 5*time.Second); kbps < 1800/2 {
			t.Errorf("seed %d: received %.0f kbit/s, expected at least half of 1800", seed, kbps)
		}
	}
}

func TestPolicerIsDetected(t *testing.T) {
	p := newPair(netem.Params{Delay: 20 * time.Millisecond, BitsPerSecond: 800e3, Policer: true}, audience, 1)
	sendAdaptiveVideo(p, 10*time.Second)
	// A sender that ignored the policer would lose 60% of its packets.
	if kbps, dropShare := sendAdaptiveVideo(p, 20*time.Second); kbps < 800/2 || dropShare > 0.15 {
		t.Errorf("received %.0f kbit/s with drop share %.2f under a policer of 800 kbit/s", kbps, dropShare)
	}
}
