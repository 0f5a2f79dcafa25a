package system

import (
	"path/filepath"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
)

func TestStudentRejoinsAfterAKeyRotationAndARestore(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	backupPath := filepath.Join(t.TempDir(), "backup")
	student := joinClass(t, cluster, "south", auth.RoleStudent, "student")
	firstSession := student.GetIdentity().Session
	for _, step := range []string{"add", "use", "retire"} {
		requireOutput(t, cluster, "key "+step+" token", "")
		reloadNodes(t, cluster)
	}
	requireOutput(t, cluster, "replica backup floor-2 "+backupPath, "")
	restoreFloorNodes(ctx, t, cluster, backupPath, func() {})
	waitUntil(t, "the result of the rejoin", func() bool {
		return student.GetIdentity().Session != firstSession || requireValue(student.GetStatus()).Phase == client.PhaseEnded
	})
	requireSuccess(t, student.RaiseHand(ctx))
}
