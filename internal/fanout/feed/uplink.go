package feed

import (
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
)

// getUplinkRate returns the part of its session's budget that a publisher's video may use.
func (f *Feed) getUplinkRate(budget congestion.Budget) congestion.Rate {
	if !f.session.HasUplinkRoomForVideo() {
		return 0
	}
	return budget.Rate - f.OtherRate - (f.session.Path.GetCapacity() - f.session.Path.GetPacingRate())
}

// GetEncoderRate returns the media rate that the video layers of a publisher may have together.
func (f *Feed) GetEncoderRate(now timeline.Instant) congestion.Rate {
	budget := f.getVideoBudget(now)
	return budget.GetEncoderRate()
}

// minProbeGain is the least ratio of the bottleneck's rate to the estimate at which a probe may find more capacity.
const minProbeGain = 1.15

// ProbeUplink looks for more capacity, for a publisher that has more video than it sends. Probes take 8% of the uplink, so it
// sends none if the spacing of the video's own packets has confirmed the estimate.
func (f *Feed) ProbeUplink(now timeline.Instant) {
	if rate := f.session.Path.GetBottleneckRate(); rate == 0 || rate > minProbeGain*f.session.Path.GetCapacity() {
		f.session.ProbeCapacity(now)
	}
}

// UpdatePublisher is Update for ModePublisher, whose buffer holds only frames. It keeps the code for events, pages, slides and audio
// bundles out of the WebAssembly module.
func (f *Feed) UpdatePublisher(now timeline.Instant) {
	if !f.isActive {
		return
	}
	f.queueAudioFrames(now, &f.teacherAudio, stream.TeacherAudioQueue)
	if !f.isTeacherOnly {
		f.queueAudioFrames(now, &f.stageAudio, stream.StageAudioQueue)
	}
	f.held = nil
	if f.allowed != 0 {
		f.queueVideo(now)
	}
}
