package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestStoppedGatewayReportsItsOpenVisits(t *testing.T) {
	t.Parallel()
	const attendedSeconds = 3
	ctx, cluster, issueToken := startEmptyClass(t)
	url := cluster.GetGatewayURL("")
	defer requireValue(client.Join(ctx, url, issueToken(auth.RoleTeacher, "teacher"), client.Options{})).Close()
	startPlayer(t, url+api.WHEPPath, issueToken(auth.RoleStudent, "student"))
	time.Sleep((attendedSeconds + 1) * time.Second)
	gateway := cluster.Config.GetNode(1).ID
	requireSuccess(t, cluster.StopNode(gateway))
	requireSuccess(t, cluster.StartNode(gateway))
	requireSuccess(t, cluster.WaitUntilReady(ctx, gateway))
	report := requireValue(cluster.GetAdminClient().GetAttendance(ctx, className, 0))
	if len(report.Students) != 1 || report.Students[0].AttendedSeconds < attendedSeconds {
		t.Errorf("students = %+v, expected one with at least %d s", report.Students, attendedSeconds)
	}
}
