package system

import (
	"context"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/recording"
)

func TestDormantClassThatBecomesDueWithoutAQuorumAdmitsAndRecordsItsTeacher(t *testing.T) {
	t.Parallel()
	cluster := startRecordingCluster(t, binaryPath)
	dueAt := time.Now().Add(6 * time.Second)
	schedule := api.Schedule{ScheduledStart: dueAt.Add(directory.PlacementLeadTime), IsRecorded: true}
	requireValue(cluster.GetAdminClient().CreateClass(t.Context(), api.CreateClassRequest{Name: className, Schedule: schedule}))
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	// Gateways and recorders list the placed class meanwhile.
	time.Sleep(max(time.Until(dueAt)-2*time.Second, 2*time.Second))
	floorNodes := cluster.Config.GetNodes(config.RoleFloor)
	for _, node := range floorNodes {
		requireSuccess(t, cluster.PauseNode(node.ID))
	}
	time.Sleep(time.Until(dueAt))

	c := startRecordedTeacher(t, cluster)
	c.viewer = student
	// The start takes effect at once, and is acknowledged when the quorum returns.
	startResult := make(chan error, 1)
	go func() { startResult <- c.teacher.StartClass(t.Context()) }()
	for range 4 {
		student.waitForAudio(t, teacherAuthor)
	}
	for _, node := range floorNodes {
		requireSuccess(t, cluster.ResumeNode(node.ID))
	}
	waitUntil(t, "floor control has a quorum", func() bool { return c.teacher.LowerAllHands(t.Context()) == nil })
	requireSuccess(t, <-startResult)
	c.endAndVerify(t, recording.TrackAudio)
}

func TestOutageWhileAClassIsDormantLeavesItsAttendanceComplete(t *testing.T) {
	t.Parallel()
	cluster := startDefaultCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	admin, schedule := cluster.GetAdminClient(), api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour)}
	requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: className, Schedule: schedule}))
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	requireSuccess(t, student.WaitForPhase(ctx, client.PhaseAudience))
	student.Close()
	for _, node := range cluster.Config.Nodes {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	time.Sleep(availability.ReportInterval + time.Second)
	for _, node := range cluster.Config.Nodes {
		requireSuccess(t, cluster.StartNode(node.ID))
	}
	for _, node := range cluster.Config.Nodes {
		requireSuccess(t, cluster.WaitUntilReady(ctx, node.ID))
	}
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.StartClass(ctx))
	requireSuccess(t, admin.EndClass(ctx, className))
	if report := requireValue(admin.GetAttendance(ctx, className, 0)); report.IsIncomplete {
		t.Errorf("the report has the gaps %v, expected none", report.Gaps)
	}
}
