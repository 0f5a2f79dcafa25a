package congestion

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

var referenceRates = TrackRates{{150 * Kbps, 450 * Kbps, 1200 * Kbps}, {100 * Kbps}, {}, {100 * Kbps}}

func TestViewerChoiceFitsTheBudgetAndPutsTheTeacherFirst(t *testing.T) {
	for _, lossRate := range []float64{0, 0.4} {
		for layerCount := 1; layerCount <= wire.LayerCount; layerCount++ {
			allowed, previous := wire.GetVideoSet(layerCount, true), wire.VideoSet(0)
			for rate := Rate(0); rate < 6000*Kbps; rate += 10 * Kbps {
				choice := ChooseViewerVideo(Budget{Rate: rate, LossRate: lossRate}, &referenceRates, allowed, Choice{})
				teacher := choice.Tracks & wire.GetSlotVideo(class.TeacherSlot)
				var total Rate
				for rest := uint32(choice.Tracks); rest != 0 && !choice.IsBaseOnly; rest &= rest - 1 {
					total += referenceRates[bits.TrailingZeros32(rest)/wire.LayerCount][bits.TrailingZeros32(rest)%wire.LayerCount]
				}
				// The sender drops the discardable frames of the lowest layer alone as they stop fitting.
				if choice.Tracks == wire.GetVideoBit(class.TeacherSlot, 0) {
					total *= BaseLayerShare
				}
				if choice.Tracks&^allowed != 0 || bits.OnesCount32(uint32(teacher)) > 1 || teacher < previous ||
					teacher == 0 && choice.Tracks != 0 || total > rate*Rate(1-lossRate) {
					t.Fatalf("%d layers, loss %.1f, %.0f kbit/s: choice = %+v", layerCount, lossRate, rate/Kbps, choice)
				}
				previous = teacher
			}
			if previous != wire.GetVideoBit(class.TeacherSlot, layerCount-1) {
				t.Errorf("%d layers, loss %.1f: the best layer was never chosen", layerCount, lossRate)
			}
		}
	}
}

func TestViewerChoiceDoesNotOscillateUnderASlightlyNoisyBudget(t *testing.T) {
	for rate := 50 * Kbps; rate < 2000*Kbps; rate += 5 * Kbps {
		var choice, settled Choice
		for step := range 20 {
			budget := Budget{Rate: rate * (1 + Rate(step%2)*0.03)}
			choice = ChooseViewerVideo(budget, &referenceRates, wire.GetVideoSet(wire.LayerCount, false), choice)
			if step > 10 && choice != settled {
				t.Fatalf("%.0f kbit/s: the choice alternates between %+v and %+v", rate/Kbps, choice, settled)
			}
			settled = choice
		}
	}
}

func TestLossMeterFollowsTheLinkInBothDirections(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var meter LossMeter
	for _, rate := range []float64{0.005, 0.4, 0.1, 0} {
		for range 10_000 {
			meter.AddSample(0, random.Float64() < rate)
		}
		if math.Abs(meter.GetRate()-rate) > 0.05 || meter.IsLossy() != (rate >= 0.05) {
			t.Errorf("loss %.3f: GetRate() = %.3f, IsLossy() = %t", rate, meter.GetRate(), meter.IsLossy())
		}
	}
}

func TestLossyViewerTakesOneLayerLessForTheSpeakers(t *testing.T) {
	students := wire.GetVideoBit(1, 0) | wire.GetVideoBit(3, 0)
	// The middle layer fits alone, and the lowest with both students.
	budget := Budget{Rate: 750 * Kbps, LossRate: 0.1, HasSeparateStudentBlocks: true}
	for allowed, expected := range map[wire.VideoSet]wire.VideoSet{
		wire.GetVideoSet(wire.LayerCount, false): wire.GetVideoBit(class.TeacherSlot, 1),
		wire.GetVideoSet(wire.LayerCount, true):  wire.GetVideoBit(class.TeacherSlot, 0) | students,
	} {
		if choice := ChooseViewerVideo(budget, &referenceRates, allowed, Choice{}); choice != (Choice{Tracks: expected}) {
			t.Errorf("allowed = %b: choice = %+v, expected the tracks %b", allowed, choice, expected)
		}
	}
}

func TestLossMeterIsSteadyUnderBurstsAtAHighPacketRate(t *testing.T) {
	var meter LossMeter
	// 500 packets a second, of which those in the last 200 ms of each second are lost.
	for index := range 10_000 {
		meter.AddSample(timeline.Instant(index*2000), index%500 >= 400)
		if index > 5000 && math.Abs(meter.GetRate()-0.2) > 0.05 {
			t.Fatalf("GetRate() = %.2f at packet %d, expected 0.2", meter.GetRate(), index)
		}
	}
}

func TestBurstsThatEndInsideBatchesAreNoOverflow(t *testing.T) {
	var detector overflowDetector
	for batch := range 20 {
		// Bursts begin and end in alternate batches, and spare 2 of their 20 packets.
		for index := range 20 {
			packet := SendRecord{SentAt: timeline.Instant(batch * 40_000), IsFirst: index == 0, IsLast: index == 19}
			if detector.recordOutcome(&packet, batch%2 == 0 && index >= 2 || batch%2 == 1 && index < 18) {
				t.Fatalf("batch %d was reported as an overflow", batch)
			}
		}
	}
}
