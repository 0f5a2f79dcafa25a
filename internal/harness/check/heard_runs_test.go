package check

import (
	"math/rand/v2"
	"testing"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/timeline"
)

func TestHeardRunsHoldEachFrameOnceWithItsFirstCaptureTime(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var data classData
		expected := map[frameID]timeline.ClassTime{}
		for range 30 {
			run := heardRun{
				synth.Origin{Epoch: random.Uint32N(2)}, random.Uint32N(300), 1 + random.Uint32N(60), timeline.ClassTime(random.Uint32()),
			}
			data.addHeardRuns([]heardRun{run})
			for index := range run.Count {
				if id := (frameID{origin: run.Origin, counter: run.First + index}); expected[id] == 0 {
					expected[id] = run.getCapture(index)
				}
			}
		}
		for _, run := range data.HeardRuns {
			for index := range run.Count {
				id := frameID{origin: run.Origin, counter: run.First + index}
				if run.getCapture(index) != expected[id] {
					t.Fatalf("seed %d: frame %v has the capture time %v, expected %v", seed, id, run.getCapture(index), expected[id])
				}
				delete(expected, id)
			}
		}
		if len(expected) > 0 {
			t.Fatalf("seed %d: %d frames are missing", seed, len(expected))
		}
	}
}
