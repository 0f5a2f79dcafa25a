package tracebench

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

const (
	// freezeMs is the shortest time between two pictures that counts as a freeze.
	freezeMs = 500
	// joinAllowance is left out at the start of each viewer's session, because T16 judges the join.
	joinAllowance = 3 * time.Second
)

// Figures describes what some viewers played of the teacher. Nothing is excused.
type Figures struct {
	AudioFrameCount  int `json:"audio_frames"`
	OnTimeFrameCount int `json:"on_time_audio_frames"`
	VideoMs          int `json:"video_ms"`
	FrozenMs         int `json:"frozen_ms"`
	LongestFreezeMs  int `json:"longest_freeze_ms"`
	// ShownKilobits is the bitrate of the shown layer, integrated over the time outside freezes.
	ShownKilobits float64 `json:"shown_kilobits"`
}

func (f *Figures) add(other *Figures) {
	f.AudioFrameCount += other.AudioFrameCount
	f.OnTimeFrameCount += other.OnTimeFrameCount
	f.VideoMs += other.VideoMs
	f.FrozenMs += other.FrozenMs
	f.LongestFreezeMs = max(f.LongestFreezeMs, other.LongestFreezeMs)
	f.ShownKilobits += other.ShownKilobits
}

// GetAudioPercent returns the share of the audio frames that played within 1 s.
func (f *Figures) GetAudioPercent() float64 {
	return 100 * float64(f.OnTimeFrameCount) / float64(f.AudioFrameCount)
}

// GetFrozenPercent returns the share of the time in freezes.
func (f *Figures) GetFrozenPercent() float64 { return 100 * float64(f.FrozenMs) / float64(f.VideoMs) }

func (f *Figures) getLongestFreezeSeconds() float64 { return float64(f.LongestFreezeMs) / 1000 }

func (f *Figures) getMeanKbps() float64 { return 1000 * f.ShownKilobits / float64(f.VideoMs) }

func (f *Figures) addAudioFrame(isOnTime bool) {
	f.AudioFrameCount++
	if isOnTime {
		f.OnTimeFrameCount++
	}
}

// shownFrame is a picture that was on time.
type shownFrame struct{ captureMs, layer int }

// addVideo adds the time from startMs until endMs, in which the viewer saw shown.
func (f *Figures) addVideo(shown []shownFrame, startMs, endMs int, layers []synth.LayerConfig) {
	f.VideoMs += endMs - startMs
	previous := shownFrame{captureMs: startMs}
	for _, frame := range append(shown, shownFrame{captureMs: endMs}) {
		if gapMs := frame.captureMs - previous.captureMs; gapMs > freezeMs {
			f.FrozenMs, f.LongestFreezeMs = f.FrozenMs+gapMs, max(f.LongestFreezeMs, gapMs)
		} else {
			f.ShownKilobits += float64(layers[previous.layer].Bitrate) * float64(gapMs) / 1e6
		}
		previous = frame
	}
}

// evaluateViewer returns the figures of client, who played frames, and those that the oracle gets on the same link.
func evaluateViewer(plan *scenario.Plan, client *scenario.Client, frames []check.FrameOutcome) (product, best Figures) {
	classPlan := &plan.Classes[client.ClassIndex]
	teacher, down := &plan.Clients[classPlan.Teacher], client.NewLink().Down.GetParams(0)
	upstream := teacher.NewLink().Up.GetParams(0).Delay + plan.RoundTrips[client.RegionIndex][teacher.RegionIndex]/2
	sender := oracle{
		capacity: readCapacity(&down, plan.Scenario.Duration), layers: classPlan.Media.TeacherVideo.Layers,
		upstreamMs: int(upstream.Milliseconds()), downlinkMs: int(down.Delay.Milliseconds()),
	}
	startMs := int((client.JoinAt + joinAllowance).Milliseconds())
	endMs := startMs
	var shown []shownFrame
	slices.SortStableFunc(frames, func(a, b check.FrameOutcome) int { return cmp.Compare(a.Capture, b.Capture) })
	for _, frame := range frames {
		switch captureMs := int(frame.Capture.Sub(0).Milliseconds()); {
		case captureMs < startMs || !frame.IsTeacher:
		case frame.IsVideo:
			if endMs = captureMs; frame.IsOnTime {
				shown = append(shown, shownFrame{captureMs, frame.Layer})
			}
		default:
			product.addAudioFrame(frame.IsOnTime)
			best.addAudioFrame(sender.sendAudio(captureMs, frame.IsSpeech))
		}
	}
	product.addVideo(shown, startMs, endMs, sender.layers)
	best.addVideo(sender.sendVideo(startMs, endMs), startMs, endMs, sender.layers)
	return product, best
}
