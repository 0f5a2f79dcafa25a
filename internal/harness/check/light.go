package check

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// ViewerKind says how a client is run and compared. docs/targets.md has the rule for light viewers.
type ViewerKind uint8

const (
	// ViewerFull runs the full client, and is compared with nobody.
	ViewerFull ViewerKind = iota
	// ViewerSampled runs the full client because a seeded draw has chosen it.
	ViewerSampled
	// ViewerLight plays nothing. It counts in no row that measures a player: delay, drift, play rate, time to the first audio, and bytes
	// for each played byte.
	ViewerLight
)

// maxReorderedFrameCount is the number of counters before a track's first complete frame that can still get a mark.
const maxReorderedFrameCount = 64

// A full player drops frames until it can start without a gap. These durations are a little shorter than its timeouts for that.
const cleanStartDuration, lossyStartDuration = 300 * time.Millisecond, 700 * time.Millisecond

// counterWindow holds which of the 64 counters up to the newest have been added.
type counterWindow struct {
	newest uint32
	bits   uint64
}

func (w *counterWindow) addCounter(counter uint32) {
	if counter > w.newest {
		w.bits, w.newest = w.bits<<(counter-w.newest), counter
	}
	w.bits |= 1 << (w.newest - counter)
}

func (w *counterWindow) containsCounter(counter uint32) bool {
	return counter <= w.newest && w.bits>>(w.newest-counter)&1 != 0
}

func (r *Recorder) isLight() bool { return r.config.Kind == ViewerLight }

// JudgeFrame implements playout.FrameJudge. It verifies the payload and its references, and gives the frame the mark that PlayAudio or
// PlayVideo would. The same evaluation of the marks then follows.
func (r *Recorder) JudgeFrame(local, presentAt timeline.Instant, frame *wire.Frame) {
	now, present := r.convertTime(local)
	if !present {
		return
	}
	header, err := synth.VerifyPayload(frame.Payload)
	isCorrupt := err != nil || header.Video == frame.IsAudio()
	if r.addVerdict(metricCorruptFrames, now, failIf(isCorrupt)); isCorrupt {
		return
	}
	t := r.getSlotTrack(frame.Stream.Slot, header.Origin, header.Video)
	t.hasOutput, t.outputCapture, t.grant = true, max(t.outputCapture, header.Capture), frame.Stream.Grant
	t.clockOffset = frame.Capture - timeline.ClassTime(header.Capture)
	r.clockOffset, r.hasClockOffset = t.clockOffset, true
	if header.Video {
		decodable := &t.decodable[header.Layer]
		if !header.IsKeyframe() && !decodable.containsCounter(header.Reference) {
			return
		}
		decodable.addCounter(header.Counter)
	}
	if presentAt == timeline.Never {
		return
	}
	// The drift of the client's clock is negligible over a playout delay.
	presented := now.Add(presentAt.Sub(local))
	t.insertMark(header.Counter, makePlayedMark(presented.Sub(header.Capture), header.Layer))
	if frame.Stream.Slot != class.TeacherSlot {
		return
	}
	if header.Video {
		r.videoStart = min(r.videoStart, header.Capture)
	} else {
		r.observeLightAudio(header.Capture, presented)
	}
}

// observeLightAudio starts the expected audio at about the frame with which a full player would start.
func (r *Recorder) observeLightAudio(capture, presented timeline.Instant) {
	if r.firstAudioTime != timeline.Never {
		return
	}
	startDuration := cleanStartDuration
	if r.config.Link.isPhone() {
		startDuration = lossyStartDuration
	}
	r.firstAudioTime, r.audioStart = presented, min(r.audioStart, capture.Add(startDuration))
}

// cutReleasedTracks ends the marks of a light viewer's tracks where event, which is about to be applied, ends their grant. A full player
// can reach a picture up to one audio frame late, and then discards it too.
func (r *Recorder) cutReleasedTracks(event *class.Event) {
	if !r.isLight() || event.Kind != class.EventRelease || event.Slot >= class.SlotCount {
		return
	}
	for _, t := range r.tracks {
		if t.grant != 0 && t.grant == r.events.stage[event.Slot].Grant {
			t.releasedAt = timeline.Instant(event.Stamp - t.clockOffset)
			if t.isVideo {
				t.releasedAt = t.releasedAt.Add(-wire.AudioFrameDuration)
			}
		}
	}
}

// insertMark is setMark for counters in any order. Of two layers of one picture, the first stays.
func (t *track) insertMark(counter uint32, m mark) {
	if len(t.marks) == 0 {
		t.firstCounter = counter - min(counter, maxReorderedFrameCount)
	}
	if counter < t.firstCounter {
		return
	}
	index := int(counter - t.firstCounter)
	t.marks = growSlice(t.marks, index+1)
	if t.marks[index] == 0 {
		t.marks[index] = m
	}
}
