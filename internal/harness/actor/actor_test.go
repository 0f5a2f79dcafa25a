package actor

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/wire"
)

func TestSkewedClockDriftsAndNeverWakesEarly(t *testing.T) {
	for _, driftPPM := range []float64{-100, 0, 37.5, 100} {
		clock := newSkewedClock(-10*time.Second, driftPPM)
		end := toTrueTime(1000 * time.Second)
		expected := localOriginOffset - 10*time.Second + time.Duration(driftPPM*float64(time.Millisecond))
		if actual := clock.toLocal(end).Sub(end); (actual - expected).Abs() > time.Microsecond {
			t.Errorf("drift %v: error after 1000 s = %v, expected %v", driftPPM, actual, expected)
		}
		for local := clock.toLocal(end); local < clock.toLocal(end)+30_000; local++ {
			if reading := clock.toLocal(clock.toTrue(local)); reading < local || reading > local+1 {
				t.Fatalf("drift %v: the clock reads %d at the deadline %d", driftPPM, reading, local)
			}
		}
	}
}

func TestTurnsBoundVoicesAndReachEverySpeaker(t *testing.T) {
	const voiceCount = 2
	var stage class.Stage
	for speakerCount := 1; speakerCount <= class.StudentSlotCount; speakerCount++ {
		stage[speakerCount] = class.SlotState{User: class.UserID(fmt.Sprint(speakerCount)), Grant: class.EventIndex(speakerCount)}
		if !hasTurn(&stage, stage[speakerCount].User, 0, voiceCount) {
			t.Errorf("the newest of %d speakers does not speak first", speakerCount)
		}
		heard := map[class.UserID]bool{}
		for turn := range 3 {
			count := 0
			for _, slot := range stage[1 : speakerCount+1] {
				if hasTurn(&stage, slot.User, turn, voiceCount) {
					heard[slot.User] = true
					count++
				}
			}
			if count != min(voiceCount, speakerCount) {
				t.Errorf("%d of %d speakers speak in turn %d", count, speakerCount, turn)
			}
		}
		if len(heard) != speakerCount {
			t.Errorf("%d of %d speakers had a turn", len(heard), speakerCount)
		}
	}
}

// The viewers never join, and the second one is in another population than the teacher.
func TestRefusedViewersFailInEveryPopulation(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 10s\nlinks: {clean: 1}\nclasses: [{viewers: 2}]\n" +
		"checks: {enforce: [{target: T1}], min_promotions: 1}\n"))
	if err != nil {
		t.Fatal(err)
	}
	plan := scenario.Expand(s)
	first, second := NewPopulation(plan), NewPopulation(plan)
	group := first.NewGroup(1)
	teacher := group.NewActor(&plan.Clients[0])
	group.NewActor(&plan.Clients[1])
	second.NewGroup(1).NewActor(&plan.Clients[2])
	audio := synth.NewAudioSource(s.Classes[0].Media.Audio, teacher.getOrigin(), 1, trueOrigin)
	for audio.GetDeadline() < toTrueTime(s.Duration) {
		teacher.recorder.RecordPublished(audio.GenerateFrame(), wire.StreamID{}, true)
	}

	merged := copyThroughJSON(t, first.Leave()[0])
	merged.Merge(copyThroughJSON(t, second.Leave()[0]))
	first.AdoptRecord(0, merged)
	second.AdoptRecord(0, copyThroughJSON(t, merged))
	result := first.Finish()
	result.Merge(copyThroughJSON(t, second.Finish()))
	checks := result.Evaluate(plan)
	for metric, sampleCount := range map[string]uint64{"viewers_on_time": 2, "promotions": 0} {
		c := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == metric })]
		if c.Passed || !c.Enforced || c.Value != 0 || c.SampleCount != sampleCount {
			t.Errorf("%s = %+v, expected an enforced failure with %d samples", metric, c, sampleCount)
		}
	}
}

func copyThroughJSON[T any](t *testing.T, value T) (decoded T) {
	t.Helper()
	encoding, err := json.Marshal(value)
	if err == nil {
		err = json.Unmarshal(encoding, &decoded)
	}
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}
