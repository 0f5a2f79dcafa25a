package system

import (
	"slices"
	"sync"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A frame is sent after its capture, so a student can hear one that was captured just before an unmute. A recording omits only those.
func TestRecordingHasEveryHeardFrameThatWasCapturedAfterAnUnmute(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), startRecordedClass(t)
	var mutex sync.Mutex
	var heard []wire.Frame
	token := requireValue(c.cluster.IssueToken(className, auth.RoleStudent, "listener", ""))
	listener := requireValue(client.Join(ctx, c.cluster.GetGatewayURL("south"), token, client.Options{
		OnAudio: func(frame *client.Frame, _ float64) {
			mutex.Lock()
			defer mutex.Unlock()
			if frame.Stream.Slot != class.TeacherSlot {
				heard = append(heard, wire.Frame{Stream: frame.Stream, Sequence: frame.Sequence, Capture: frame.Capture})
			}
		},
	}))
	defer listener.Close()
	speaker := joinClass(t, c.cluster, "north", auth.RoleStudent, "speaker")
	viewer := joinClass(t, c.cluster, "south", auth.RoleStudent, "viewer")
	requireSuccess(t, c.teacher.InviteStudent(ctx, "speaker"))
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, speaker.AcceptInvitation(ctx))
	speaker.startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	for range 4 {
		for _, isMuted := range []bool{true, false} {
			requireSuccess(t, c.teacher.SetMuted("speaker", isMuted))
			viewer.waitForRecord(t, "has the decision", func() bool { return slices.Contains(viewer.muted[:], true) == isMuted })
			viewer.waitForAudio(t, teacherAuthor)
		}
		viewer.waitForAudio(t, speakerAuthor)
	}
	part := c.endAndVerify(t)
	mutex.Lock()
	defer mutex.Unlock()
	// Mutes and unmutes alternate, so an odd number of them precedes a frame that was captured during a mute.
	versions := map[timeline.ClassTime]bool{}
	for mute := range part.Mutes {
		versions[mute.Decision.Version] = true
	}
	unmuted := slices.DeleteFunc(slices.Clone(heard), func(frame wire.Frame) (isMuted bool) {
		for version := range versions {
			isMuted = isMuted != (version <= frame.Capture)
		}
		return isMuted
	})
	if len(versions) != 8 || len(unmuted) < 50 {
		t.Fatalf("the recording has %d decisions, and %d frames were heard, expected 8 and at least 50", len(versions), len(unmuted))
	}
	t.Logf("%d of %d heard frames were captured during a mute", len(heard)-len(unmuted), len(heard))
	for _, frame := range unmuted {
		stored := part.Frames[recording.GetTrack(frame.Stream)]
		if !slices.ContainsFunc(stored, func(f wire.Frame) bool { return f.Sequence == frame.Sequence }) {
			t.Errorf("the recording lacks frame %d, captured at %d", frame.Sequence, frame.Capture)
		}
	}
}
