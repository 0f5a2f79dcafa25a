package netem_test

import (
	"math"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

const millisecond = time.Millisecond

func expectNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s = %.4f, expected %.4f ± %.4f", name, actual, expected, tolerance)
	}
}

func TestPacketsOfOneBatchAreLostIndependently(t *testing.T) {
	const batchCount = 50000
	path := netem.NewPath(netem.Params{LossRate: 0.4}, 1)
	var batchesByLossCount [4]float64
	for batch := range batchCount {
		lossCount := 0
		for range 3 {
			lossCount += 1 - path.Send(time.Duration(batch)*7*millisecond, 100).Count
		}
		batchesByLossCount[lossCount]++
	}
	for lossCount, binomial := range []float64{0.216, 0.432, 0.288, 0.064} {
		expectNear(t, "share of batches with that many losses", batchesByLossCount[lossCount]/batchCount, binomial, 0.01)
	}
}

func TestBurstsHaveTheStatedShareAndExponentialDuration(t *testing.T) {
	const step, stepCount = 500 * time.Microsecond, 4_000_000
	for _, lossRate := range []float64{0.05, 0.4} {
		path := netem.NewPath(netem.Params{BurstLossRate: lossRate}, 1)
		var burstCount, longBurstCount, lostCount, runLength float64
		for index := range stepCount {
			if path.Send(time.Duration(index)*step, 100).Count == 0 {
				lostCount++
				runLength++
			} else if runLength > 0 {
				burstCount++
				if runLength > 320 {
					longBurstCount++
				}
				runLength = 0
			}
		}
		expectNear(t, "loss rate", lostCount/stepCount, lossRate, lossRate/10)
		expectNear(t, "mean burst in ms", lostCount/burstCount/2, 80, 6)
		expectNear(t, "share of bursts over 160 ms", longBurstCount/burstCount, math.Exp(-2), 0.03)
	}
}

func TestProbePredictsTheFirstPacketOfEachSlotInAnyOrder(t *testing.T) {
	const slotCount = 5000
	params := netem.Params{Delay: 50 * millisecond, Jitter: 20 * millisecond, ReorderRate: 0.1, LossRate: 0.2, BurstLossRate: 0.2}
	loaded, idle := netem.NewPath(params, 7), netem.NewPath(params, 7)
	var outcomes [slotCount]netem.Delivery
	for slot := range outcomes {
		at := time.Duration(slot) * netem.SlotDuration
		loaded.Probe(at + time.Hour)
		outcomes[slot] = loaded.Send(at, 100)
		for extra := range slot % 5 {
			loaded.Send(at+time.Duration(extra)*millisecond, 1000)
		}
	}
	for slot := slotCount - 1; slot >= 0; slot-- {
		for _, path := range []*netem.Path{loaded, idle} {
			arrival, isDelivered := path.Probe(time.Duration(slot) * netem.SlotDuration)
			if isDelivered != (outcomes[slot].Count == 1) || arrival != outcomes[slot].Arrivals[0] {
				t.Fatalf("slot %d: Probe = %v, %v, but Send = %+v", slot, arrival, isDelivered, outcomes[slot])
			}
		}
	}
}

func TestDelayKeepsItsMeanAndOnlyTheStatedShareIsReordered(t *testing.T) {
	const packetCount = 400000
	for _, reorderRate := range []float64{0, 0.03} {
		path := netem.NewPath(netem.Params{Delay: 60 * millisecond, Jitter: 30 * millisecond, ReorderRate: reorderRate}, 1)
		var totalDelay, maxDelay, previousArrival time.Duration
		overtakenCount := 0.0
		for index := range packetCount {
			arrival := path.Send(time.Duration(index)*millisecond, 100).Arrivals[0]
			if arrival < previousArrival {
				overtakenCount++
			}
			totalDelay, maxDelay, previousArrival = totalDelay+arrival-time.Duration(index)*millisecond,
				max(maxDelay, arrival-time.Duration(index)*millisecond), arrival
		}
		expectNear(t, "mean delay in ms", totalDelay.Seconds()*1000/packetCount, 60, 0.5)
		expectNear(t, "share overtaken", overtakenCount/packetCount, reorderRate, reorderRate/10)
		if reorderRate == 0 {
			expectNear(t, "largest delay in ms", maxDelay.Seconds()*1000, 90, 1)
		}
	}
}

func TestCapQueuesOrPolicesIPBytesBeforeTheRadioHop(t *testing.T) {
	for _, isPolicer := range []bool{false, true} {
		path := netem.NewPath(netem.Params{BitsPerSecond: 800_000, QueueDepth: 2 * time.Second, Policer: isPolicer, LossRate: 0.25}, 1)
		var maxDelay time.Duration
		for now := time.Duration(0); now < 100*time.Second; now += 5 * millisecond {
			maxDelay = max(maxDelay, path.Send(now, 1000-netem.HeaderSize).Arrivals[0]-now)
		}
		stats := path.GetStats()
		expectNear(t, "queue drops", float64(stats.QueueDrops), 20000-10000-200, 2)
		expectNear(t, "radio losses", float64(stats.LostPackets), 10200*0.25, 150)
		if stats.SentBytes != 20000*1000 || stats.DeliveredPackets+stats.LostPackets+stats.QueueDrops != stats.SentPackets {
			t.Errorf("inconsistent counters: %+v", stats)
		}
		if expected := map[bool]time.Duration{false: 2 * time.Second, true: 0}[isPolicer]; maxDelay != expected {
			t.Errorf("policer %v: largest delay = %v, expected %v", isPolicer, maxDelay, expected)
		}
	}
}

func TestMTUAndDuplication(t *testing.T) {
	path := netem.NewPath(netem.Params{MTU: 1280, DuplicateRate: 0.1}, 1)
	if path.Send(0, 1253).Count != 0 || path.GetStats().OversizeDrops != 1 {
		t.Error("an IP packet of 1281 bytes passed an MTU of 1280")
	}
	arrivalCount := 0
	for index := range 10000 {
		arrivalCount += path.Send(time.Duration(index)*millisecond, 1252).Count
	}
	expectNear(t, "arrivals", float64(arrivalCount), 11000, 100)
}

func TestScheduledOutageRemovesDeliveryOpportunities(t *testing.T) {
	params := netem.Params{Delay: 50 * millisecond}
	path := netem.NewPath(params, 1)
	path.SetParams(2*time.Second, params)
	path.SetParams(time.Second, netem.Params{Outage: true})
	for _, test := range []struct {
		from, deadline  time.Duration
		limit, expected int
	}{
		{0, 150 * millisecond, 100, 6},
		{0, time.Second, 3, 3},
		{960 * millisecond, 1960 * millisecond, 3, 2},
		{time.Second, 2049 * millisecond, 3, 0},
		{time.Second, 2050 * millisecond, 3, 1},
	} {
		if actual := path.CountDeliveryOpportunities(test.from, test.deadline, test.limit); actual != test.expected {
			t.Errorf("CountDeliveryOpportunities(%v, %v, %d) = %d, expected %d",
				test.from, test.deadline, test.limit, actual, test.expected)
		}
	}
}

func TestValidateRejectsValuesOutOfRange(t *testing.T) {
	for _, params := range []netem.Params{{LossRate: 1.1}, {BurstLossRate: math.NaN()}, {Delay: -1}, {BitsPerSecond: -1}} {
		if params.Validate() == nil {
			t.Errorf("Validate accepted %+v", params)
		}
	}
}

func TestDrawnProfilesFollowTheReferenceWorkload(t *testing.T) {
	const drawCount = 2000
	for class, expected := range [netem.ClassCount]struct {
		minLoss, maxLoss, minRoundTripMs, maxRoundTripMs, burstyShare float64
		minRate, medianRate                                           int64
	}{
		{0, 0.01, 10, 60, 0, 2e6, 10e6},
		{0.05, 0.15, 40, 160, 0.5, 400e3, 1414e3},
		{0.15, 0.25, 40, 160, 0.5, 400e3, 1414e3},
		{0.25, 0.40, 40, 160, 0.5, 400e3, 1414e3},
	} {
		parsed, err := netem.ParseClass(netem.Class(class).String())
		if err != nil || parsed != netem.Class(class) {
			t.Fatalf("ParseClass of class %d = %v, %v", class, parsed, err)
		}
		var burstyCount, slowCount float64
		for seed := range uint64(drawCount) {
			profile := netem.DrawProfile(parsed, seed)
			loss, roundTripMs := profile.Down.GetMeanLossRate(), (profile.Up.Delay+profile.Down.Delay).Seconds()*1000
			if loss < expected.minLoss || loss > expected.maxLoss || roundTripMs < expected.minRoundTripMs ||
				roundTripMs > expected.maxRoundTripMs || profile.Down.BitsPerSecond < expected.minRate || profile.Down.Validate() != nil {
				t.Fatalf("%v link of seed %d is out of range: %+v", parsed, seed, profile)
			}
			if profile.Down.BurstLossRate > 0 {
				burstyCount++
			}
			if profile.Down.BitsPerSecond < expected.medianRate {
				slowCount++
			}
		}
		expectNear(t, "share with bursts", burstyCount/drawCount, expected.burstyShare, 0.04)
		expectNear(t, "share below the median cap", slowCount/drawCount, 0.5, 0.04)
	}
}

func BenchmarkPath(b *testing.B) {
	independent := netem.Params{Delay: 50 * millisecond, Jitter: 10 * millisecond, ReorderRate: 0.01, LossRate: 0.3, BitsPerSecond: 5e6}
	bursty := independent
	bursty.LossRate, bursty.BurstLossRate = 0, 0.3
	for name, params := range map[string]netem.Params{"independent": independent, "bursty": bursty} {
		b.Run("Send/"+name, func(b *testing.B) {
			path := netem.NewPath(params, 1)
			for now := time.Duration(0); b.Loop(); now += 5 * millisecond {
				path.Send(now, 1200)
			}
		})
		b.Run("RandomProbe/"+name, func(b *testing.B) {
			path := netem.NewPath(params, 1)
			for index := 0; b.Loop(); index++ {
				path.Probe(time.Duration(index*7919) * millisecond % time.Hour)
			}
		})
	}
}
