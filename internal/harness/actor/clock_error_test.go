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

func TestClockErrorCountsAgainstTheDelay(t *testing.T) {
	s, err := scenario.Parse(
		[]byte("duration: 5s\nlinks: {clean: 1}\nclocks: {max_drift_ppm: 0}\nclasses: [{viewers: 1, joins: [{at: 0s, share: 1}]}]\n"),
	)
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.Expand(s)
	population := NewPopulation(plan)
	population.SetClockError(7 * time.Millisecond)
	group := population.NewGroup(1)
	teacher, viewer := group.NewActor(&plan.Clients[0]), group.NewActor(&plan.Clients[1])
	audio := synth.NewAudioSource(s.Classes[0].Media.Audio, teacher.getOrigin(), 1, trueOrigin)
	for audio.GetDeadline() < toTrueTime(s.Duration) {
		frame := audio.GenerateFrame()
		teacher.recorder.RecordPublished(frame, wire.StreamID{}, true)
		viewer.recorder.PlayAudio(viewer.clock.toLocal(frame.Capture.Add(400*time.Millisecond)), &wire.Frame{Payload: frame.Payload}, 1)
	}
	checks := population.Finish().Evaluate(plan)
	if c := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "audience_delay_p99" })]; c.Value != 407 {
		t.Errorf("the delay is %v ms, expected 407", c.Value)
	}
}
