package system

import (
	"path/filepath"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
)

func TestRollbackKeepsTheMuteOfATurnThatItKeeps(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	speaker := joinClass(t, cluster, "south", auth.RoleStudent, "speaker")
	requireSuccess(t, teacher.InviteStudent(ctx, "speaker"))
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, speaker.AcceptInvitation(ctx))
	backupPath, firstSession := filepath.Join(t.TempDir(), "backup"), speaker.GetIdentity().Session
	requireOutput(t, cluster, "replica backup floor-2 "+backupPath, "")
	requireSuccess(t, teacher.SetMuted("speaker", true))
	isMuted := func() bool { return requireValue(speaker.GetStatus()).IsMuted }
	waitUntil(t, "the mute", isMuted)

	restoreFloorNodes(ctx, t, cluster, backupPath, func() {})
	waitUntil(t, "the rejoin", func() bool { return speaker.GetIdentity().Session != firstSession })
	requireSuccess(t, speaker.WaitForPhase(ctx, client.PhaseInvited))
	waitUntil(t, "the mute in the new log epoch", isMuted)
}
