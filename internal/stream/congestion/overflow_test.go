package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

func TestLossThatDependsOnTheSizeIsAnOverflow(t *testing.T) {
	for largeLossRate, expected := range map[float64]bool{0.4: false, 0.95: true} {
		var detector overflowDetector
		random, isDetected := rand.New(rand.NewPCG(1, 0)), false
		for index := range 6000 {
			packet := SendRecord{SentAt: timeline.Instant(1).Add(time.Duration(index) * 10 * time.Millisecond), IsFirst: true, IsLast: true}
			lossRate := 0.4
			packet.size = 300
			if random.IntN(2) == 0 {
				packet.size, lossRate = 1100, largeLossRate
			}
			isDetected = detector.recordOutcome(&packet, random.Float64() < lossRate) || isDetected
		}
		if isDetected != expected {
			t.Errorf("large packets lose %v and small ones 0.4: detected = %t, expected %t", largeLossRate, isDetected, expected)
		}
	}
}

func TestRandomLossDoesNotMakeAPolicerABrokenPath(t *testing.T) {
	for lossRate, expectsPolicer := range map[float64]bool{0: false, 0.4: true} {
		e, now := NewEstimator(), timeline.Instant(1).Add(time.Minute)
		e.AssumeCapacity(1500 * Kbps)
		d := &e.overflow
		d.earlierLosses[0].Assume(lossRate)
		d.policer, d.policerDuration = bound{1500 * Kbps, now, policerDoublingTime}, minPolicerDuration
		d.run = overflowRun{start: now.Add(-time.Second), sentSize: uint32(1500 * Kbps), deliveredSize: uint32(300 * Kbps)}
		e.handleOverflow(now, &SendRecord{SentAt: now})
		if duration := d.policer.until.Sub(now); duration >= minPolicerDuration != expectsPolicer {
			t.Errorf("loss rate %v: the bound lasts %v, expected a policer's duration = %t", lossRate, duration, expectsPolicer)
		}
	}
}

// overflowBucket reports batches of four packets from start on, of which only the first arrives, until e detects an overflow.
func overflowBucket(t *testing.T, e *Estimator, start timeline.Instant) {
	t.Helper()
	for now := start; e.overflow.detectedAt < start; now = now.Add(20 * time.Millisecond) {
		if now.Sub(start) > time.Second {
			t.Fatal("no overflow was detected within 1 s")
		}
		for index := range 4 {
			e.RecordOutcome(now, &SendRecord{SentAt: now, size: 1000, IsFirst: index == 0, IsLast: index == 3}, index > 0)
		}
	}
}

func TestFirstOverflowKeepsTheAssumedLossRate(t *testing.T) {
	e := NewEstimator()
	e.Loss.Assume(0.39)
	overflowBucket(t, &e, timeline.Instant(1).Add(time.Minute))
	if rate := e.Loss.GetRate(); rate < 0.38 || rate > 0.4 {
		t.Errorf("loss rate = %v after the overflow, expected the assumed 0.39", rate)
	}
}

func TestAssumedPolicerBoundsAProbedPeakUntilItExpires(t *testing.T) {
	e, now := NewEstimator(), timeline.Instant(1).Add(time.Minute)
	e.AssumeCapacity(400 * Kbps)
	e.AssumePolicer(now)
	e.peak = 8000 * Kbps
	if e.updateCapacity(now.Add(time.Second)); e.GetCapacity() > 500*Kbps || !e.IsPoliced(now.Add(time.Second)) {
		t.Errorf("capacity = %.0f kbit/s after 1 s, expected a policed path of at most 500", e.GetCapacity()/Kbps)
	}
	if e.updateCapacity(now.Add(15 * time.Second)); e.GetCapacity() != e.peak || e.IsPoliced(now.Add(15*time.Second)) {
		t.Errorf("capacity = %.0f kbit/s after 15 s, expected the peak and no policer", e.GetCapacity()/Kbps)
	}
}

func TestHeavyLossOfSingleDatagramsIsAnOverflowUnlessItComesInBursts(t *testing.T) {
	for _, test := range []struct {
		lossRate    float64
		burstLength int
		expected    bool
	}{{0.45, 1, false}, {0.45, 8, false}, {0.85, 1, true}} {
		var detector overflowDetector
		random, isLost, isDetected := rand.New(rand.NewPCG(1, 0)), false, false
		for index := range 60_000 {
			packet := SendRecord{SentAt: timeline.Instant(1).Add(time.Duration(index) * 10 * time.Millisecond), IsFirst: true, IsLast: true}
			packet.size = 500
			if index%test.burstLength == 0 {
				isLost = random.Float64() < test.lossRate
			}
			isDetected = detector.recordOutcome(&packet, isLost) || isDetected
		}
		if isDetected != test.expected {
			t.Errorf("%+v: detected = %t", test, isDetected)
		}
	}
}
