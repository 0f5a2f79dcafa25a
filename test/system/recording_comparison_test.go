package system

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// joinVideoViewer joins a student who receives the lowest layer, against which compareFrames checks that track.
func (c *recordedClass) joinVideoViewer(t *testing.T) *person {
	c.videoViewer = joinClass(t, c.cluster, "south", auth.RoleStudent, "viewer")
	requireSuccess(t, c.videoViewer.SetVideoPreference(client.VideoPreference{LayerCount: 1, Students: true}))
	return c.videoViewer
}

// compareFrames returns an error unless track consists of the published frames in their order, and lacks none that isFrameRequired.
func (c *recordedClass) compareFrames(part *recording.Part, track recording.Track) error {
	frames := slices.DeleteFunc(slices.Clone(part.Frames[track]), func(frame wire.Frame) bool { return len(frame.Payload) == 0 })
	matchCount := 0
	for index, payload := range c.published[track] {
		if matchCount < len(frames) && bytes.Equal(frames[matchCount].Payload, payload) {
			matchCount++
		} else if c.isFrameRequired(requireValue(synth.VerifyPayload(payload))) {
			return fmt.Errorf("track %s has %d of %d frames, and lacks frame %d", track, len(frames), len(c.published[track]), index)
		}
	}
	if len(frames) == 0 || matchCount < len(frames) {
		return fmt.Errorf("track %s has %d frames, of which %d are published ones in their order", track, len(frames), matchCount)
	}
	return nil
}

// hasAllAudio reports whether objects form one part, whose audio passes compareFrames.
func (c *recordedClass) hasAllAudio(objects []recording.Object) bool {
	parts := requireValue(recording.MergeObjects(objects))
	return len(parts) == 1 && c.compareFrames(parts[0], recording.TrackAudio) == nil
}

// isFrameRequired is false for a frame that the teacher's client may have dropped by design. That takes a stall of the machine, and then
// no viewer has the frame. It drops video while its path to the core seems congested, and audio that is older than wire.MaxAudioAge.
func (c *recordedClass) isFrameRequired(header synth.Header) (isRequired bool) {
	if c.videoViewer != nil {
		c.videoViewer.updateRecord(func() { isRequired = c.videoViewer.receivedFrames[header] })
	}
	if header.Video {
		return isRequired || !c.stalls.hasStall(0, client.ReadClock(), 0)
	}
	return isRequired || !c.hasAudioStall(header.Capture, header.Capture)
}

// hasAudioStall reports whether the machine stalled near the capture times from start to end. A busy machine still loses audio for
// some seconds after a stall.
func (c *recordedClass) hasAudioStall(start, end client.Instant) bool {
	const maxDistance = 3 * wire.MaxAudioAge
	return c.stalls.hasStall(start.Add(-maxDistance), end.Add(maxDistance), wire.MaxAudioAge/4)
}

// findUnexplainedGaps omits the time in which the test's teacher waits for the recorders, and the gaps that mark a stall of the machine.
func (c *recordedClass) findUnexplainedGaps(part *recording.Part) []recording.Gap {
	return slices.DeleteFunc(part.FindGaps(), func(gap recording.Gap) bool {
		start, end := convertClassTime(part, gap.Start), convertClassTime(part, gap.End)
		if gap.Track == recording.TrackCoverage {
			return gap.End <= part.Frames[recording.TrackAudio][0].Capture || c.stalls.hasStall(start, end, end.Sub(start)/2)
		}
		return gap.Track == recording.TrackAudio && c.hasAudioStall(start, end)
	})
}

// convertClassTime returns the instant of classTime on the test's clock.
func convertClassTime(part *recording.Part, classTime timeline.ClassTime) client.Instant {
	first := part.Frames[recording.TrackAudio][0]
	return requireValue(synth.VerifyPayload(first.Payload)).Capture.Add(classTime.Sub(first.Capture))
}
