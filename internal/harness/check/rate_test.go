package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/participant/playout"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// rateOutput passes the teacher's audio to the observation of a handoff that never ends.
type rateOutput struct {
	*Recorder
	played track
}

func newRateOutput() *rateOutput {
	e, _ := newHandoffEvaluator(Link{})
	e.handoff.minEnd = timeline.Never
	return &rateOutput{Recorder: e.Recorder}
}

func (o *rateOutput) PlayAudio(now timeline.Instant, frame *wire.Frame, rate float64) {
	current := playedFrame{
		counter: frame.Sequence, capture: timeline.Instant(frame.Capture), time: now,
		duration: time.Duration(float64(wire.AudioFrameDuration) / rate),
	}
	o.observeHandoffFrame(&o.played, &current, o.played.markJumpedFrames(&current))
	o.played.hasPlayed, o.played.last = true, current
}

func (o *rateOutput) getMeasure() *Measure { return &o.windows[0].group.Measures[metricObservedRate] }

// playWithStalls plays a minute of speech through a playout.Player that changes between stage and audience every 3 s. Its process is
// suspended for up to maxStall at intervals of up to maxInterval, and reads the frames of that time afterwards. The teacher's class clock
// slews to a new offset of up to maxClockError every 2 s, as it does after a measurement that met a stall.
func playWithStalls(seed uint64, maxStall, maxInterval, maxClockError time.Duration) *Measure {
	const transitTime = 60 * time.Millisecond
	random, output := rand.New(rand.NewPCG(seed, 0)), newRateOutput()
	player := playout.NewPlayer(output, "student")
	var teacherClock timeline.Clock
	frame, capturedAt, stallAt := wire.Frame{}, getInstant(1), getInstant(3)
	for now := getInstant(1); now < getInstant(61); {
		if now >= stallAt {
			now = max(now, stallAt.Add(time.Duration(random.Int64N(int64(maxStall)))))
			stallAt = now.Add(time.Duration(random.Int64N(int64(maxInterval))))
		}
		for ; capturedAt.Add(transitTime) <= now; frame.Sequence++ {
			if frame.Sequence%100 == 0 {
				teacherClock.Adjust(capturedAt, -time.Duration(random.Int64N(int64(maxClockError)+1)))
			}
			// A publisher applies the correction in steps of 2 ms.
			frame.Capture = timeline.ClassTime(capturedAt.Add(teacherClock.GetOffset(capturedAt).Round(2 * time.Millisecond)))
			player.HandleFrame(now, &frame)
			capturedAt = capturedAt.Add(wire.AudioFrameDuration)
		}
		goal := playout.Goal{Target: 900 * time.Millisecond, Ceiling: 265 * time.Millisecond, Limit: playout.MaxDelay}
		if now.Sub(0)/(3*time.Second)%2 == 1 {
			goal.Target, goal.IsStage = 80*time.Millisecond, true
		}
		now = min(player.Advance(now, timeline.ClassTime(now), goal), capturedAt.Add(transitTime))
	}
	return output.getMeasure()
}

func TestPlayerKeepsItsRateThroughStallsAndClockSlewing(t *testing.T) {
	const ms = time.Millisecond
	for _, maxClockError := range []time.Duration{0, 50 * ms} {
		for _, maxStall := range []time.Duration{ms, 30 * ms, 60 * ms, 100 * ms, 250 * ms} {
			var total Measure
			for seed := range uint64(30) {
				total.mergeMeasure(playWithStalls(seed, maxStall, []time.Duration{50 * ms, 300 * ms, 3000 * ms}[seed%3], maxClockError))
			}
			if total.Failed > 0 || total.Total < 100 {
				t.Errorf("stalls of up to %v, clock errors of up to %v: %d violations in %d runs, expected 0 in at least 100",
					maxStall, maxClockError, total.Failed, total.Total)
			}
		}
	}
}
