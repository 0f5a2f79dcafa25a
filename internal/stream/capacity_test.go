package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/stream/congestion"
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

// getCapacityShare returns the sender's estimate as a share of its cap.
func (p *pair) getCapacityShare() float64 {
	return float64(p.sender.session.Path.GetCapacity()) * 8 / float64(p.sender.path.GetParams(p.now).BitsPerSecond)
}

// findLowestCapacityShare sends adaptive video for duration, and samples getCapacityShare.
func findLowestCapacityShare(p *pair, duration time.Duration) float64 {
	lowest := p.getCapacityShare()
	for end := p.now + duration; p.now < end; {
		sendAdaptiveVideo(p, 80*time.Millisecond)
		lowest = min(lowest, p.getCapacityShare())
	}
	return lowest
}

func TestEstimateRecoversAfterAnotherSendersBurst(t *testing.T) {
	for seed := range uint64(4) {
		params := netem.Params{Delay: 50 * time.Millisecond, BurstLossRate: 0.2, BitsPerSecond: 700e3, QueueDepth: 300 * time.Millisecond}
		p := newPair(params, audience, seed)
		sendAdaptiveVideo(p, 8*time.Second)
		// A standby relay sends 700 kbit/s for a second.
		for range 25 {
			for range 3 {
				p.sender.path.Send(p.now, 1150)
			}
			sendAdaptiveVideo(p, 40*time.Millisecond)
		}
		if sendAdaptiveVideo(p, 2*time.Second); p.getCapacityShare() < 0.75 {
			t.Errorf("seed %d: the estimate is %.2f of the cap 2 s after the burst", seed, p.getCapacityShare())
		}
	}
}

func TestJitterAndBurstsDoNotLowerTheEstimateOfAWideLink(t *testing.T) {
	for seed := range uint64(4) {
		params := netem.Params{Delay: 70 * time.Millisecond, Jitter: 26 * time.Millisecond, BurstLossRate: 0.2, BitsPerSecond: 4300e3}
		p := newPair(params, audience, seed)
		p.sender.session.Path.AssumeCapacity(4000 * congestion.Kbps)
		if share := findLowestCapacityShare(p, 30*time.Second); share < 0.7 {
			t.Errorf("seed %d: the estimate fell to %.2f of the cap", seed, share)
		}
	}
}

func TestEstimateRisesUnderABacklogOfSingleShards(t *testing.T) {
	params := netem.Params{Delay: 50 * time.Millisecond, Jitter: 15 * time.Millisecond, BitsPerSecond: 1800e3}
	p := newPair(params, Policy{Delay: audienceDelay, IsPublisher: true, IsUrgent: true}, 1)
	p.sender.session.Path.AssumeCapacity(300 * congestion.Kbps)
	if p.runFor(3*time.Second, func() { p.queueVideo(0, 4000) }); p.getCapacityShare() < 0.6 {
		t.Errorf("the estimate is %.2f of the cap after 3 s", p.getCapacityShare())
	}
}

func TestEstimateFollowsACollapsingCapAtOnce(t *testing.T) {
	params := netem.Params{Delay: 25 * time.Millisecond, BitsPerSecond: 8e6, QueueDepth: 180 * time.Millisecond}
	p := newPair(params, Policy{Delay: audienceDelay, Tick: RepairInterval}, 1)
	sendAdaptiveVideo(p, 3*time.Second)
	params.BitsPerSecond = 150e3
	p.sender.path.SetParams(p.now, params)
	if sendAdaptiveVideo(p, 600*time.Millisecond); p.getCapacityShare() > 2 {
		t.Errorf("the estimate is %.1f times the cap 600 ms after its fall, expected at most 2", p.getCapacityShare())
	}
}

// A rate this low forms no pairs of datagrams, so only the absence of a queue can refute it.
func TestEstimateRisesWhileSpeakersWaitOnAnIdlePath(t *testing.T) {
	params := netem.Params{Delay: 50 * time.Millisecond, BitsPerSecond: 150e3, QueueDepth: 400 * time.Millisecond}
	p := newPair(params, Policy{Delay: 275 * time.Millisecond, IsUrgent: true}, 1)
	session := &p.sender.session
	sendAdaptiveVideo(p, 4*time.Second)
	params.BitsPerSecond = 2e6
	p.runFor(2*time.Second, nil)
	p.sender.path.SetParams(p.now, params)
	p.runFor(4*time.Second, func() {
		for range 6 {
			session.QueueChunk(StageAudioQueue, wire.AppendFrame(nil, &wire.Frame{Payload: makePayload(0, 80)}), p.sender.getNow())
		}
	})
	if count := session.GetQueueLength(StageAudioQueue); count > 60 {
		t.Errorf("%d frames are queued at an estimate of %.2f of the cap, expected at most 60", count, p.getCapacityShare())
	}
}
