//go:build faults

package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/harness/namespace"
)

func TestFaultLostCoreMarksAReportWithoutTimeAttended(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	ctx, cluster, _ := startClass(t)
	checkReport := func(expected bool) {
		t.Helper()
		time.Sleep(attendance.MaxReportDelay + 3*time.Second)
		if report := requireValue(cluster.GetAdminClient().GetAttendance(ctx, className, 0)); report.IsIncomplete != expected {
			t.Errorf("the report is %+v, expected IsIncomplete to be %v", report, expected)
		}
	}
	checkReport(false)
	for _, node := range cluster.GetOwnNodes() {
		if node.Role == config.RoleCore {
			requireSuccess(t, cluster.KillNode(node.ID))
		}
	}
	checkReport(true)
}
