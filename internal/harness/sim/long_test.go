package sim_test

import (
	"flag"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

var lessonDuration = flag.Duration("lesson-duration", 3*time.Minute, "virtual duration of TestLongLessonHasNoCreep")

// measureProductHeap returns the KiB in use that the product has allocated. It leaves out the checker's record of the class.
func measureProductHeap() (size uint64) {
	// The profile is as of the collection before the last.
	runtime.GC()
	runtime.GC()
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count)
	count, _ = runtime.MemProfile(records, false)
	for index := range records[:count] {
		record := &records[index]
		frames := runtime.CallersFrames(record.Stack())
		frame, hasMore := frames.Next()
		for hasMore && !strings.HasPrefix(frame.Function, "zuhra.academy/") {
			frame, hasMore = frames.Next()
		}
		if record.InUseObjects() > 0 && !strings.Contains(frame.Function, "/harness/") {
			// An object is sampled with this probability.
			probability := 1 - math.Exp(-float64(record.InUseBytes()/record.InUseObjects())/float64(runtime.MemProfileRate))
			size += uint64(float64(record.InUseBytes()) / probability)
		}
	}
	return size >> 10
}

// The test reads the process's heap, so it does not run in parallel with others.
func TestLongLessonHasNoCreep(t *testing.T) {
	loaded, err := scenario.Load("testdata/long-lesson.yaml")
	if err != nil {
		t.Fatal(err)
	}
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 16 << 10
	loaded.Duration = *lessonDuration
	plan := scenario.Expand(loaded)
	var heapSizes []uint64
	result := runPlan(t, plan, sim.Options{ReportProgress: func(at time.Duration) {
		if at >= *lessonDuration*time.Duration(len(heapSizes)+1)/4 {
			heapSizes = append(heapSizes, measureProductHeap())
		}
	}})
	expectChecksPass(t, plan, result)
	t.Logf("heap after each quarter of %v: %v KiB", *lessonDuration, heapSizes)
	allowance := heapSizes[1] / 5
	if last := heapSizes[len(heapSizes)-1]; last > heapSizes[1]+allowance {
		t.Errorf("the heap grew from %d KiB at half time to %d KiB, expected at most %d KiB more", heapSizes[1], last, allowance)
	}
}

// These links freeze often (K59). A viewer's own limit once added freezes of over a minute.
func TestPhonesOnNarrowLinksNeverLoseVideoForLong(t *testing.T) {
	t.Parallel()
	const maxFreeze = 25 * time.Second
	plan := loadPlan(t, "testdata/long-lesson-on-narrow-links.yaml")
	var longestFreeze time.Duration
	for _, c := range runPlan(t, plan, sim.Options{}).Evaluate(plan) {
		if c.Metric == "teacher_video_frozen" {
			longestFreeze = max(longestFreeze, c.Worst.Duration)
		}
	}
	if t.Log(longestFreeze); longestFreeze == 0 || longestFreeze > maxFreeze {
		t.Errorf("the longest freeze took %v, expected one of at most %v", longestFreeze, maxFreeze)
	}
}
