package playout

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// collectTargets returns the audience's target after each of 60 seconds on a link of 100 packets a second.
func collectTargets(getLostCount func(second int) uint32) (targets []time.Duration) {
	var meter LinkMeter
	player := NewPlayer(nil, self)
	meter.AddSample(1, LinkSample{})
	for second := range 60 {
		now := timeline.Instant(1).Add(time.Duration(second+1) * time.Second)
		meter.AddSample(now, LinkSample{PacketCount: 100, LostCount: getLostCount(second), RoundTripTime: 40 * time.Millisecond})
		targets = append(targets, player.GetGoal(false, &meter, 0).Target)
	}
	return targets
}

func TestAudienceDelayFollowsOnlyPersistentLoss(t *testing.T) {
	makeDisturbance := func(secondCount int) func(int) uint32 {
		return func(second int) uint32 {
			if second >= 20 && second < 20+secondCount {
				return 80
			}
			return 1
		}
	}
	if largest := slices.Max(collectTargets(makeDisturbance(6))); largest != minAudienceTarget {
		t.Errorf("a disturbance of 6 s raised the target to %v, expected %v", largest, minAudienceTarget)
	}
	if targets := collectTargets(makeDisturbance(15)); targets[26] != maxAudienceTarget || targets[37] != minAudienceTarget {
		t.Errorf("7 s into a disturbance the target is %v, and 3 s after it %v, expected %v and %v",
			targets[26], targets[37], maxAudienceTarget, minAudienceTarget)
	}
	degraded := collectTargets(func(second int) uint32 { return []uint32{30, 0, 0, 0}[second%4] * uint32(min(second/12, 1)) })
	if least := slices.Min(degraded[44:]); least != maxAudienceTarget {
		t.Errorf("a clean link that began to lose a burst every 4 s has a target of %v, expected %v", least, maxAudienceTarget)
	}
	if first := collectTargets(func(int) uint32 { return 10 })[0]; first != maxAudienceTarget {
		t.Errorf("a joiner at 10%% loss has the target %v after 1 s, expected %v", first, maxAudienceTarget)
	}
	bursts := collectTargets(func(second int) uint32 { return []uint32{15, 0, 0}[second%3] })
	if least := slices.Min(bursts[6:]); least != maxAudienceTarget {
		t.Errorf("5%% loss in bursts let the target fall to %v, expected %v", least, maxAudienceTarget)
	}
}

func TestShortBurstsOfALowMeanLossAddNoDelay(t *testing.T) {
	targets := collectTargets(func(second int) uint32 { return []uint32{0, 0, 0, 7}[second%4] })
	if largest := slices.Max(targets); largest != minAudienceTarget {
		t.Errorf("1.75%% loss in bursts raised the target to %v, expected %v", largest, minAudienceTarget)
	}
}

func TestLongerTickOfABusyRelayAddsHalfAsMuchDelay(t *testing.T) {
	getTarget := func(extension time.Duration) time.Duration {
		var (
			player Player
			meter  LinkMeter
		)
		player.voices[0].path.audio.usual = 250*time.Millisecond + extension
		meter.AddSample(1, LinkSample{TickExtension: extension})
		return player.GetGoal(false, &meter, 0).Target
	}
	if growth := getTarget(60*time.Millisecond) - getTarget(0); growth != 30*time.Millisecond {
		t.Errorf("the target grew by %v, expected 30ms", growth)
	}
}
