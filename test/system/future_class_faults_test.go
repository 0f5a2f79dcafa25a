//go:build faults

package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/attendance"
)

func TestFaultRestartOfCoresBeforeThePlacementLeavesTheAttendanceComplete(t *testing.T) {
	ctx, cluster := t.Context(), startDefaultCluster(t)
	admin, schedule := cluster.GetAdminClient(), api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour)}
	names := []string{className, "canceled"}
	for _, name := range names {
		requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: name, Schedule: schedule}))
	}
	time.Sleep(attendance.MaxReportDelay)
	for _, core := range cluster.Config.GetNodes(config.RoleCore) {
		requireSuccess(t, cluster.RestartNode(core.ID))
		requireSuccess(t, cluster.WaitUntilReady(ctx, core.ID))
	}
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.StartClass(ctx))
	requireSuccess(t, admin.EndClass(ctx, "canceled"))
	for _, name := range names {
		if report := requireValue(admin.GetAttendance(ctx, name, 0)); report.IsIncomplete {
			t.Errorf("the report of %q has the gaps %v, expected none", name, report.Gaps)
		}
	}
}
