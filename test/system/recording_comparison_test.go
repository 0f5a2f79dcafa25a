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

// joinViewer joins the student against whose audio and lowest video layer compareFrames checks the recording.
func (c *recordedClass) joinViewer(t *testing.T) *person {
	c.viewer = joinClass(t, c.cluster, "south", auth.RoleStudent, "viewer")
	requireSuccess(t, c.viewer.SetVideoPreference(client.VideoPreference{LayerCount: 1, Students: true}))
	return c.viewer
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

// isFrameRequired is true for every frame that the viewer received, and in real time for every frame. On a busy machine, the teacher's
// client drops video while its path to the core seems congested, and audio that is older than wire.MaxAudioAge.
func (c *recordedClass) isFrameRequired(header synth.Header) (isReceived bool) {
	c.viewer.updateRecord(func() { isReceived = c.viewer.receivedFrames[header] })
	return isReceived || isRealtime
}

// listGapsAfterStart omits the time in which the test's teacher waits for the recorders. A stall of the machine is a true gap, so only
// a test in real time can require that there is none.
func listGapsAfterStart(part *recording.Part) []recording.Gap {
	return slices.DeleteFunc(part.FindGaps(), func(gap recording.Gap) bool {
		return gap.Track == recording.TrackCoverage && gap.End <= part.Frames[recording.TrackAudio][0].Capture
	})
}

// convertClassTime returns the instant of classTime on the test's clock.
func convertClassTime(part *recording.Part, classTime timeline.ClassTime) client.Instant {
	first := part.Frames[recording.TrackAudio][0]
	return requireValue(synth.VerifyPayload(first.Payload)).Capture.Add(classTime.Sub(first.Capture))
}
