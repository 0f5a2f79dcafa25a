package actor

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// forger is a modified client: with a student's own ticket it sends audio to the class's cores under the
// slots of others. No recorder notes its frames, so a client that plays one fails T9.
type forger struct {
	actor    *Actor
	upstream *stream.Upstream
	audio    *synth.AudioSource
	end      timeline.Instant
}

func newForger(a *Actor, now timeline.Instant) *forger {
	origin := synth.Origin{Author: getAuthor(a.client), Epoch: math.MaxUint32}
	f := &forger{actor: a, audio: synth.NewAudioSource(a.classPlan.Media.Audio, origin, a.random.Uint64(), now)}
	f.upstream = stream.NewUpstream(stream.NewHost(a.network.Network), a.route, f)
	for _, core := range a.route.Cores {
		if core != 0 {
			// A subscription would make the downlink carry the class three times, which the checker's link model does not count.
			f.upstream.AddSource(link.Address{Node: core}, stream.Policy{Delay: time.Second, IsProvisioned: true})
		}
	}
	return f
}

// sendFrames takes the slots in turn, and returns the true time of its next call.
func (f *forger) sendFrames(now timeline.Instant) timeline.Instant {
	a := f.actor
	local := a.clock.toLocal(now)
	for f.audio.GetDeadline() <= now {
		generated := f.audio.GenerateFrame()
		slot := class.Slot(generated.Counter % class.SlotCount)
		if a.stage[slot].User == a.client.User || !f.upstream.Clock.IsSet() {
			continue
		}
		frame := wire.Frame{
			Stream: wire.StreamID{Slot: slot, Grant: a.stage[slot].Grant, Track: wire.TrackAudio}, Sequence: generated.Counter,
			Capture: f.upstream.Clock.GetClassTime(local), Payload: generated.Payload,
		}
		for _, source := range f.upstream.GetSources() {
			if source.Session != nil {
				source.Session.QueueChunk(stream.StageAudioQueue, wire.AppendFrame(nil, &frame), local)
				source.RequestFlush()
				a.group.counters.ForgedFrameCount++
			}
		}
	}
	return min(f.audio.GetDeadline(), a.clock.toTrue(f.upstream.Advance(local)))
}

// A forger ignores what it receives.

func (*forger) HandleFrame(timeline.Instant, *wire.Frame)                         {}
func (*forger) HandleEvent(timeline.Instant, *class.Event)                        {}
func (*forger) HandlePage(timeline.Instant, *class.PageImage)                     {}
func (*forger) HandleSnapshot(timeline.Instant, *class.State, []byte)             {}
func (*forger) HandleHeartbeat(timeline.Instant, *stream.Source, *wire.Heartbeat) {}
func (*forger) HandleAnswer(timeline.Instant, *class.Answer)                      {}
func (*forger) GetOldestNeeded(timeline.Instant) timeline.ClassTime               { return 0 }
