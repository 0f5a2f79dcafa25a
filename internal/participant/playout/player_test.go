package playout

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	self       class.UserID       = "self"
	classStart timeline.ClassTime = 100e6
)

// arrival hands something to the player at a class time. The local clock equals class time.
type arrival struct {
	at    timeline.ClassTime
	frame *wire.Frame
	event *class.Event
	mutes *class.Mutes
}

// checker is an Output that fails the test at a broken invariant.
type checker struct {
	t            *testing.T
	state        class.State
	heard, shown [class.SlotCount][]wire.Frame
	delays       [class.SlotCount][]time.Duration
	released     [class.SlotCount]releasedGrant
	decoded      map[wire.StreamID]uint32
	muted        [class.SlotCount]bool
}

func (c *checker) checkFrame(now timeline.Instant, frame *wire.Frame, earlier []wire.Frame) {
	holder := c.state.Stage[frame.Stream.Slot]
	if released := c.released[frame.Stream.Slot]; frame.IsAudio() && frame.Capture < released.end {
		holder = released.holder
	}
	switch {
	case len(earlier) > 0 && frame.Capture <= earlier[len(earlier)-1].Capture:
		c.t.Fatalf("frame %+v is repeated or out of order", frame)
	case frame.Stream.Grant != holder.Grant || holder.User == self:
		c.t.Fatalf("frame %+v played while its slot was %+v", frame, holder)
	case frame.Stream.Slot != class.TeacherSlot && frame.Capture < holder.Since:
		c.t.Fatalf("frame %+v precedes its grant", frame)
	case frame.IsAudio() && timeline.ClassTime(now).Sub(frame.Capture) > time.Second:
		c.t.Fatalf("frame %+v played at %d, more than 1 s late", frame, now)
	}
}

func (c *checker) PlayAudio(now timeline.Instant, frame *wire.Frame, rate float64) {
	c.checkFrame(now, frame, c.heard[frame.Stream.Slot])
	if c.muted[frame.Stream.Slot] {
		c.t.Fatalf("frame %+v played in a slot that is reported as muted", frame)
	}
	if rate < 0.8 || rate > 1.25 {
		c.t.Fatalf("rate = %v", rate)
	}
	c.delays[frame.Stream.Slot] = append(c.delays[frame.Stream.Slot], timeline.ClassTime(now).Sub(frame.Capture))
	c.heard[frame.Stream.Slot] = append(c.heard[frame.Stream.Slot], *frame)
}

func (c *checker) PlayVideo(now timeline.Instant, frame *wire.Frame, display bool) {
	if !frame.IsKeyframe() && c.decoded[frame.Stream] != frame.Sequence-uint32(frame.ReferenceDistance) {
		c.t.Fatalf("frame %+v lacks its reference", frame)
	}
	c.decoded[frame.Stream] = frame.Sequence
	if display {
		if c.checkFrame(now, frame, c.shown[frame.Stream.Slot]); frame.EventIndex > c.state.Index {
			c.t.Fatalf("frame %+v was shown after only %d events", frame, c.state.Index)
		}
		c.shown[frame.Stream.Slot] = append(c.shown[frame.Stream.Slot], *frame)
	}
}

func (c *checker) ApplyPage(timeline.Instant, *class.PageImage) {}

func (c *checker) HandleMutes(_ timeline.Instant, muted [class.SlotCount]bool) { c.muted = muted }

func (c *checker) ApplySnapshot(timeline.Instant, []byte) {}

func (c *checker) ApplyEvent(_ timeline.Instant, event *class.Event) {
	if event.Kind == class.EventRelease {
		c.released[event.Slot] = releasedGrant{c.state.Stage[event.Slot], event.Stamp}
	}
	c.state.Apply(event)
}

// playArrivals runs a player until end, and returns its output and its final delay.
func playArrivals(
	t *testing.T, arrivals []arrival, end timeline.ClassTime, getGoal func(timeline.ClassTime) Goal,
) (*checker, time.Duration) {
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	output := &checker{t: t, decoded: map[wire.StreamID]uint32{}}
	player := NewPlayer(output, self)
	for now := classStart; now < end; {
		for ; len(arrivals) > 0 && arrivals[0].at <= now; arrivals = arrivals[1:] {
			if next := arrivals[0]; next.event != nil {
				player.HandleEvent(timeline.Instant(now), next.event)
			} else if next.mutes != nil {
				player.SetMutes(timeline.Instant(now), next.mutes)
			} else {
				player.HandleFrame(timeline.Instant(now), next.frame)
			}
		}
		watermark := wire.Watermark{Epoch: output.state.Epoch.Index, Time: now}
		for slot := range watermark.Grants {
			watermark.Grants[slot] = output.state.Stage[slot].Grant
		}
		player.HandleWatermark(watermark)
		position := player.GetPosition()
		deadline := timeline.ClassTime(player.Advance(timeline.Instant(now), now, getGoal(now)))
		if player.GetPosition() < position || deadline <= now {
			t.Fatalf("at %d: position %d after %d, deadline %d", now, player.GetPosition(), position, deadline)
		}
		if now = deadline; len(arrivals) > 0 {
			now = min(now, arrivals[0].at)
		}
	}
	return output, end.Sub(player.GetPosition())
}

func makeGoal(target time.Duration) Goal {
	return Goal{Target: target, Ceiling: maxStageTarget, Limit: MaxDelay, IsStage: target <= maxStageTarget}
}

func getCapture(index int) timeline.ClassTime {
	return classStart.Add(time.Duration(index) * wire.AudioFrameDuration)
}

func TestChangeOfDelaySkipsNoSpeech(t *testing.T) {
	const audience, stage = 900 * time.Millisecond, 150 * time.Millisecond
	for _, targets := range [][2]time.Duration{{audience, stage}, {stage, audience}} {
		for _, silentCount := range []int{0, 20} {
			const frameCount = 300
			var arrivals []arrival
			for index := range frameCount + 100 {
				frame := &wire.Frame{Sequence: uint32(index), Capture: getCapture(index), Silent: index%50 < silentCount}
				arrivals = append(arrivals, arrival{at: frame.Capture.Add(60 * time.Millisecond), frame: frame})
			}
			output, delay := playArrivals(t, arrivals, getCapture(frameCount+50), func(now timeline.ClassTime) Goal {
				if now < getCapture(100) {
					return makeGoal(targets[0])
				}
				return makeGoal(targets[1])
			})
			isExcluded := func(f wire.Frame) bool { return f.Silent || f.Sequence >= frameCount }
			speech := slices.DeleteFunc(output.heard[class.TeacherSlot], isExcluded)
			if expected := frameCount / 50 * (50 - silentCount); len(speech) != expected || (delay-targets[1]).Abs() > 50*time.Millisecond {
				t.Errorf("targets %v: %d of %d speech frames played, and the delay after 5 s is %v", targets, len(speech), expected, delay)
			}
		}
	}
}

// Frames arrive late, out of order or never, and students send outside their grants, as a lagging core
// would forward them.
func TestInvariantsHoldUnderRandomArrivals(t *testing.T) {
	const frameCount, grantLength = 1500, 100
	users := []class.UserID{"first", self, "second"}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawArrival := func(origin timeline.ClassTime) timeline.ClassTime {
			return origin.Add(time.Duration(random.ExpFloat64() * float64(120*time.Millisecond)))
		}
		var arrivals []arrival
		var lastEvent class.EventIndex
		var eventAt timeline.ClassTime
		for index := range frameCount {
			capture := getCapture(index)
			if index%(grantLength/2) == 0 {
				lastEvent++
				user := users[index/grantLength%len(users)]
				event := &class.Event{Index: lastEvent, Stamp: capture, Kind: class.EventRelease, Slot: 1, User: user}
				if index%grantLength == 0 {
					event.Kind = class.EventGrant
				}
				eventAt = max(eventAt, drawArrival(drawArrival(capture)))
				arrivals = append(arrivals, arrival{at: eventAt, event: event})
			}
			sequence, grant := uint32(index), class.EventIndex(index/grantLength*2+1)
			for _, frame := range []*wire.Frame{
				{Sequence: sequence, Capture: capture, Silent: index%70 < 20},
				{
					Stream: wire.StreamID{Track: wire.GetVideoTrack(0)}, Sequence: sequence, Capture: capture,
					EventIndex: lastEvent, ReferenceDistance: uint16(min(index%10, 1)),
				},
				{Stream: wire.StreamID{Slot: 1, Grant: grant}, Sequence: sequence, Capture: capture},
				{Stream: wire.StreamID{Slot: 1, Grant: grant + 2}, Sequence: sequence, Capture: capture + 1},
				{Stream: wire.StreamID{Slot: 2, Grant: grant}, Sequence: sequence, Capture: capture},
			} {
				if random.IntN(50) > 0 {
					arrivals = append(arrivals, arrival{at: drawArrival(capture), frame: frame})
				}
			}
		}
		output, _ := playArrivals(t, arrivals, getCapture(frameCount+100), func(now timeline.ClassTime) Goal {
			return makeGoal(time.Duration(300+now/3e6%2*500) * time.Millisecond)
		})
		if len(output.heard[0]) < frameCount/2 || len(output.shown[0]) < frameCount/2 ||
			len(output.heard[1]) < frameCount/6 || output.state.Index != lastEvent {
			t.Errorf("seed %d: %d teacher, %d video and %d student frames, and %d of %d events played",
				seed, len(output.heard[0]), len(output.shown[0]), len(output.heard[1]), output.state.Index, lastEvent)
		}
	}
}

// T6 allows a frame to be 40 ms late, so the frames that follow it may gain no more than that.
func TestPauseOfTheProcessAdvancesPlayoutByAtMostTwoFrames(t *testing.T) {
	player, goal := NewPlayer(&checker{t: t}, self), makeGoal(minAudienceTarget)
	player.Advance(timeline.Instant(classStart), classStart, goal)
	position, now := player.GetPosition(), classStart.Add(100*time.Millisecond)
	player.Advance(timeline.Instant(now), now, goal)
	if step := player.GetPosition().Sub(position); step != 40*time.Millisecond {
		t.Errorf("the position advanced by %v after a pause of 100ms, expected 40ms", step)
	}
}
