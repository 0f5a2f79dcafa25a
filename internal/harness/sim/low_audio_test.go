package sim_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

func TestOnlyNarrowLossyLinksPlayTheLowAudioLayer(t *testing.T) {
	t.Parallel()
	const template = `
duration: 20s
cluster: {floors: 1, relays_per_region: 1, recorders: 1}
link_classes: {narrow: {base: poor, both: {cap: 500000}}}
links: {clean: 1, narrow: 1}
classes: [{viewers: 6, media: {audio: {low_bitrate: %d}}, stage: {start: 6s, interval: 3s}}]
checks: {enforce: [{target: T1}, {target: T26}]}
`
	// A bitrate of 0 stands for a publisher without the layer, such as a WHIP encoder.
	for lowBitrate, maxNarrowPercent := range map[int]float64{12_000: 10, 0: 100} {
		loaded, err := scenario.Parse(fmt.Appendf(nil, template, lowBitrate))
		if err != nil {
			t.Fatal(err)
		}
		plan := scenario.Expand(loaded)
		result, fullPercents := runPlan(t, plan, sim.Options{}), map[string]float64{}
		expectVerdictsPass(t, plan, result)
		for _, c := range result.Evaluate(plan) {
			if c.Metric == "speech_in_full_layer" {
				fullPercents[c.Link] = c.Value
			}
		}
		if narrow := fullPercents["narrow"]; fullPercents["clean"] < 99 || narrow > maxNarrowPercent || narrow < maxNarrowPercent-10 {
			t.Errorf("with a low bitrate of %d, the percentages of speech in the full layer are %v", lowBitrate, fullPercents)
		}
	}
}

// These files reproduce K48, K55 and K59 with voices that have no low layer.
func TestLowAudioLayerLeavesRoomForPagesStrokesAndVideo(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"late-join-large-page", "known-bugs/board-behind-lossy-policer", "known-bugs/speaker-audio-behind-strokes",
		"known-bugs/teacher-video-lossy-downlink",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded := loadPlan(t, "testdata/"+name+".yaml").Scenario
			loaded.Classes[0].Media.Audio.LowBitrate = 12_000
			plan := scenario.Expand(loaded)
			expectVerdictsPass(t, plan, runPlan(t, plan, sim.Options{}))
		})
	}
}

func TestNarrowStageHasTheDelayThatItsVoicesAllow(t *testing.T) {
	t.Parallel()
	for lowBitrate, expectedMs := range map[int]float64{12_000: 285, 0: 470} {
		loaded := loadPlan(t, "../../../scenarios/narrow-stage.yaml").Scenario
		loaded.Duration, loaded.Links = 24*time.Second, map[string]float64{"poor-550": 1}
		loaded.Classes[0].Media.Audio.LowBitrate = lowBitrate
		plan := scenario.Expand(loaded)
		checks := runPlan(t, plan, sim.Options{}).Evaluate(plan)
		median := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "narrow_stage_delay_p50" })]
		if math.Abs(median.Value-expectedMs) > 15 {
			t.Errorf("with a low bitrate of %d, the median delay is %v ms, expected about %v", lowBitrate, median.Value, expectedMs)
		}
	}
}
