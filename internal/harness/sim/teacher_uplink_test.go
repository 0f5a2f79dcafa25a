package sim_test

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// With layers of fixed rates, these caps lay just above a threshold, and only 83% of the frames played.
func TestTeacherEncoderFollowsTheUplink(t *testing.T) {
	t.Parallel()
	loaded := loadPlan(t, "../../../scenarios/teacher-uplink.yaml").Scenario
	names := []string{"up-0500", "up-1000", "up-2500"}
	loaded.Duration = 30 * time.Second
	loaded.Classes = slices.DeleteFunc(loaded.Classes, func(c scenario.Class) bool { return !slices.Contains(names, c.Name) })
	for index := range loaded.Classes {
		c := &loaded.Classes[index]
		c.ViewerCount, c.SmallScreenShare, c.Stage.Interval = 3, 0, 0
	}
	plan, mediaBytes := scenario.Expand(loaded), map[string]uint64{}
	var onTimePercent float64
	for _, c := range runPlan(t, plan, sim.Options{}).Evaluate(plan) {
		if c.Metric == "teacher_video_on_time" && c.Class == "" {
			onTimePercent = c.Value
		} else if c.Metric == "bytes_per_media_byte" {
			mediaBytes[c.Class] = c.SampleCount
		}
	}
	if onTimePercent < 99 {
		t.Errorf("%.2f%% of the frames played, expected at least 99%%", onTimePercent)
	}
	for index, name := range names[1:] {
		if lower := names[index]; mediaBytes[lower] == 0 || float64(mediaBytes[name]) < 1.3*float64(mediaBytes[lower]) {
			t.Errorf("%s played %d bytes and %s %d, expected 30%% more", lower, mediaBytes[lower], name, mediaBytes[name])
		}
	}
}

func TestVideoFromAFullUplinkPlaysInTime(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"teacher-uplink-beside-a-stage", "speakers-on-narrow-bad-uplinks"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, miss := range listSuiteMisses(t, *loadPlan(t, "testdata/"+name+".yaml").Scenario, missesLimit) {
				t.Error(miss)
			}
		})
	}
}
