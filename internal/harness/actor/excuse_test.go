package actor

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/wire"
)

// countExcusedFrames returns the excused frames of a viewer in region who plays nothing, and whose downlink has change for 2 s.
func countExcusedFrames(t *testing.T, region, change string) int {
	t.Helper()
	s, err := scenario.Parse([]byte(`
duration: 8s
cluster: {round_trip: 400ms}
links: {clean: 1}
classes:
  - viewers: 1
    region: west
    viewer_regions: [` + region + `]
    joins: [{at: 0s, share: 1}]
    link_changes: [{at: 3s, duration: 2s, down: ` + change + `}]
`))
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.Expand(s)
	population := NewPopulation(plan)
	group := population.NewGroup(1)
	teacher := group.NewActor(&plan.Clients[0])
	group.NewActor(&plan.Clients[1])
	audio := synth.NewAudioSource(s.Classes[0].Media.Audio, teacher.getOrigin(), 1, trueOrigin)
	for audio.GetDeadline() < toTrueTime(s.Duration) {
		teacher.recorder.RecordPublished(audio.GenerateFrame(), wire.StreamID{}, true)
	}
	checks := population.Finish().Evaluate(plan)
	c := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "teacher_audio_on_time" })]
	return int(c.ExcusedShare*float64(c.SampleCount) + 0.5)
}

func TestOnlyBlackoutsExcuseAndTheBackboneCounts(t *testing.T) {
	if count := countExcusedFrames(t, "west", "{loss: 0.99}"); count != 0 {
		t.Errorf("independent loss excused %d frames", count)
	}
	// A frame that crosses the backbone is on the downlink 200 ms later, so 10 earlier ones meet the outage.
	const backboneFrameCount = int(200 * time.Millisecond / wire.AudioFrameDuration)
	near, far := countExcusedFrames(t, "west", "{outage: true}"), countExcusedFrames(t, "east", "{outage: true}")
	if near < 50 || far != near+backboneFrameCount {
		t.Errorf("an outage of 2 s excused %d frames in the teacher's region and %d in the other", near, far)
	}
}
