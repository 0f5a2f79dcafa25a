package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/dev/synth"
)

func TestSpeakerIsHeardAfterAllCoresCrashWithoutTheTeacherAndFloorControl(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	speaker := joinClass(t, cluster, "north", auth.RoleStudent, "speaker")
	viewer := joinClass(t, cluster, "south", auth.RoleStudent, "viewer")
	requireSuccess(t, teacher.InviteStudent(ctx, "speaker"))
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, speaker.AcceptInvitation(ctx))
	speaker.startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	viewer.waitForAudio(t, speakerAuthor)
	teacher.Close()
	viewer.waitForRecord(t, "has a core's epoch", func() bool { return !viewer.state.Epoch.IsHeldByTeacher() })
	killFloorNodes(t, cluster)
	cores := cluster.Config.GetNodeIDs(config.RoleCore)
	for _, id := range cores {
		requireSuccess(t, cluster.KillNode(id))
	}
	// The last watermark expires meanwhile.
	time.Sleep(class.WatermarkLifetime + time.Second)
	for _, id := range cores {
		requireSuccess(t, cluster.StartNode(id))
	}
	viewer.waitForAudio(t, speakerAuthor)
}
