// Command stage-bound computes what an ideal protocol achieves on stage, under the checker's rule of
// excuses. journal/decisions/handoff.md discusses the result.
//
// The ideal sender has no cap, exact clocks and no processing time, and repeats every frame each
// millisecond, so only bursts delay it. Its listener either skips a frame at 300 ms, or waits for every
// frame and then catches up at a rate of 1.25.
package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

const (
	frameDuration = 20 * time.Millisecond
	stageDeadline = 300 * time.Millisecond
	pairCount     = 2000
	// frameCount covers the 3 s between a grant and the end of its handoff.
	frameCount = 150
)

// hop is one client link, and the backbone between its region and the core.
type hop struct {
	trace, bursts *netem.Path
	minDelay      time.Duration
	backbone      time.Duration
}

func drawHop(class netem.Class, random *rand.Rand) hop {
	seed := random.Uint64()
	params := netem.DrawProfile(class, seed).Down
	h := hop{trace: netem.NewPath(params, seed)}
	defaults := h.trace.GetParams(0)
	params.LossRate = 0
	h.bursts, h.minDelay = netem.NewPath(params, seed), defaults.GetMinDelay()
	if random.IntN(2) == 0 {
		h.backbone = time.Duration(10+random.IntN(26)) * time.Millisecond
	}
	return h
}

func (h *hop) findArrival(sent time.Duration) time.Duration {
	for ; ; sent += time.Millisecond {
		if arrival, isDelivered := h.bursts.Probe(sent); isDelivered {
			return arrival
		}
	}
}

func reportPair(speakerClass, listenerClass netem.Class, random *rand.Rand) {
	var judgedCount, skippedCount, lateCount, failedPairCount float64
	for range pairCount {
		up, down := drawHop(speakerClass, random), drawHop(listenerClass, random)
		skippedBefore, playedAt := skippedCount, time.Duration(0)
		for index := range frameCount {
			capture := time.Duration(index) * frameDuration
			complete, deadline := capture+frameDuration, capture+stageDeadline
			arrival := down.findArrival(up.findArrival(complete) + up.backbone + down.backbone)
			playedAt = max(arrival, playedAt+frameDuration*4/5)
			if up.trace.CountDeliveryOpportunities(complete, deadline-down.minDelay, 3) < 3 ||
				down.trace.CountDeliveryOpportunities(complete+up.minDelay, deadline, 3) < 3 {
				continue
			}
			judgedCount++
			if arrival > deadline {
				skippedCount++
			}
			if playedAt > deadline {
				lateCount++
			}
		}
		if skippedCount > skippedBefore {
			failedPairCount++
		}
	}
	fmt.Printf("| %v | %v | %.2f | %.1f | %.2f |\n", speakerClass, listenerClass,
		100-100*skippedCount/judgedCount, 100*failedPairCount/pairCount, 100-100*lateCount/judgedCount)
}

func main() {
	random := rand.New(rand.NewPCG(1, 2)) //nolint:gosec // The result must replay.
	fmt.Println("| Speaker | Listener | Skipping: T5, % | Skipping: handoffs that lose a frame, % | Waiting: T5, % |")
	for _, pair := range [][2]netem.Class{
		{netem.Clean, netem.Fair}, {netem.Clean, netem.Bad}, {netem.Bad, netem.Clean},
		{netem.Fair, netem.Fair}, {netem.Poor, netem.Poor}, {netem.Bad, netem.Bad},
	} {
		reportPair(pair[0], pair[1], random)
	}
}
