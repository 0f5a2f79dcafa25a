//go:build faults

package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/namespace"
	"zuhra.academy/classroom/internal/link"
)

func TestFaultOutageThatLosesNothingLeavesTheAttendanceComplete(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	const outageSeconds = 20
	ctx, cluster, _ := startClass(t)
	joinClass(t, cluster, "north", auth.RoleStudent, "zuhra").waitForAudio(t, teacherAuthor)
	changeFloorNodes := func(change func(link.NodeID) error) {
		for _, node := range cluster.GetOwnNodes() {
			if node.Role == config.RoleFloor {
				requireSuccess(t, change(node.ID))
			}
		}
	}
	changeFloorNodes(cluster.KillNode)
	time.Sleep(outageSeconds * time.Second)
	changeFloorNodes(cluster.StartNode)
	changeFloorNodes(func(id link.NodeID) error { return cluster.WaitUntilReady(ctx, id) })
	time.Sleep(3 * time.Second)
	report := requireValue(cluster.GetAdminClient().GetAttendance(ctx, className, 0))
	if report.IsIncomplete || len(report.Students) != 1 || report.Students[0].AttendedSeconds < outageSeconds {
		t.Errorf("the report is %+v, expected a complete one with at least %d s", report, outageSeconds)
	}
}
