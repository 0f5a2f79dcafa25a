package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
)

func TestDrainedRelayReportsItsVisits(t *testing.T) {
	t.Parallel()
	const attendedSeconds = 4
	ctx, cluster, _ := startClass(t)
	viewer := joinClass(t, cluster, "north", auth.RoleStudent, "zuhra")
	viewer.waitForAudio(t, teacherAuthor)
	time.Sleep(attendedSeconds * time.Second)
	relay := requireValue(viewer.GetStatus()).Node
	viewer.Close()
	requireSuccess(t, cluster.StopNode(relay))
	report := requireValue(cluster.GetAdminClient().GetAttendance(ctx, className, 0))
	if len(report.Students) != 1 || report.Students[0].AttendedSeconds < attendedSeconds {
		t.Errorf("students = %+v, expected one with at least %d s", report.Students, attendedSeconds)
	}
}
