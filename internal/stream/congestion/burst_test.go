package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

func TestCautiousBurstDurationFindsBurstsBesideIndependentLoss(t *testing.T) {
	const packetInterval, burstDuration, packetCount = 10 * time.Millisecond, 80 * time.Millisecond, 30_000
	for name, test := range map[string]struct {
		independentRate, burstRate float64
		minShare, maxShare         float64
	}{
		"independent": {independentRate: 0.3, maxShare: 0.15},
		"mixed":       {independentRate: 0.22, burstRate: 0.1, minShare: 0.9, maxShare: 1},
	} {
		e, random := NewEstimator(), rand.New(rand.NewPCG(1, 1))
		exitRate := float64(packetInterval) / float64(burstDuration)
		isInBurst, burstyCount := false, 0
		for index := range packetCount {
			if isInBurst {
				isInBurst = random.Float64() >= exitRate
			} else {
				isInBurst = random.Float64() < exitRate*test.burstRate/(1-test.burstRate)
			}
			packet := SendRecord{SentAt: timeline.Instant(1).Add(time.Duration(index) * packetInterval), IsFirst: true}
			isLost := isInBurst || random.Float64() < test.independentRate
			e.Loss.AddSample(packet.SentAt, isLost)
			e.bursts.addOutcome(&packet, isLost, &e.Loss)
			if e.GetCautiousBurstDuration() >= minMixedBurstDuration {
				burstyCount++
			}
		}
		if share := float64(burstyCount) / packetCount; share < test.minShare || share > test.maxShare {
			t.Errorf("%s loss counts as bursty for %.2f of the time, expected %v to %v", name, share, test.minShare, test.maxShare)
		}
	}
}
