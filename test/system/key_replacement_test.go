package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/dev/synth"
)

// No node can tell a forged ticket from the first student's.
func TestReplacingTheTicketKeyEndsEveryAdmissionOfTheOldOne(t *testing.T) {
	t.Parallel()
	ctx, cluster, issueToken := startEmptyClass(t)
	revoked := joinClass(t, cluster, "north", auth.RoleStudent, "revoked")
	requireSuccess(t, revoked.WaitForPhase(ctx, client.PhaseAudience))
	player, _ := startPlayer(t, cluster.GetGatewayURL("")+api.WHEPPath, issueToken(auth.RoleStudent, "player"))
	player.waitForCount(t, `"type":"stage"`, 1)
	for _, step := range []string{"add", "use", "retire"} {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
	}
	reloadNodes(t, cluster)
	// This outlasts the renewals that follow a reload.
	time.Sleep(3 * time.Second)

	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	teacher.startPublishing(t, teacherAuthor, synth.GetReferenceMedia().StudentVideo)
	joinClass(t, cluster, "north", auth.RoleStudent, "admitted").waitForAudio(t, teacherAuthor)
	revoked.requireDismissal(t, client.DismissalRevoked)
	revoked.updateRecord(func() {
		if count := revoked.audioCounts[teacherAuthor]; count > 0 {
			t.Errorf("a connection of the replaced key got %d audio frames", count)
		}
	})
	player.waitForCount(t, `"type":"end"`, 1)
	if count := readMetric(t, cluster.Config.GetNode(1), "classroom_bridge_viewer_count"); count > 0 {
		t.Errorf("the gateway still has %v WHEP viewers", count)
	}
}
