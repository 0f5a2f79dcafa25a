package sim_test

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

var lessonDuration = flag.Duration("lesson-duration", 3*time.Minute, "virtual duration of TestLongLessonHasNoCreep")

// The test reads the process's heap, so it does not run in parallel with others.
func TestLongLessonHasNoCreep(t *testing.T) {
	loaded, err := scenario.Load("testdata/long-lesson.yaml")
	if err != nil {
		t.Fatal(err)
	}
	loaded.Duration = *lessonDuration
	plan := scenario.Expand(loaded)
	var heapSizes []uint64
	result := runPlan(t, plan, sim.Options{ReportProgress: func(at time.Duration) {
		if at >= *lessonDuration*time.Duration(len(heapSizes)+1)/4 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			heapSizes = append(heapSizes, stats.HeapAlloc>>10)
		}
	}})
	expectChecksPass(t, plan, result)
	t.Logf("heap after each quarter of %v: %v KiB", *lessonDuration, heapSizes)
	// The checker's record of the class grows by about 2 KiB each second.
	allowance := heapSizes[1]/5 + 2*uint64(lessonDuration.Seconds()/2)
	if last := heapSizes[len(heapSizes)-1]; last > heapSizes[1]+allowance {
		t.Errorf("the heap grew from %d KiB at half time to %d KiB, expected at most %d KiB more", heapSizes[1], last, allowance)
	}
}
