package system

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/dev/synth"
)

func startDefaultCluster(tb testing.TB) *localcluster.Cluster {
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: tb.TempDir(), Binary: binaryPath}))
	tb.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			tb.Error(err)
		}
	})
	if err := cluster.Start(tb.Context()); err != nil {
		tb.Fatal(err)
	}
	return cluster
}

func TestFutureClassIsPlacedByItsTimeOrItsFirstUse(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startDefaultCluster(t)
	admin := cluster.GetAdminClient()
	for name, delay := range map[string]time.Duration{
		className: 48 * time.Hour, "banning": 48 * time.Hour, "unused": 48 * time.Hour, "due": time.Hour + 3*time.Second,
	} {
		schedule := api.Schedule{ScheduledStart: time.Now().Add(delay)}
		created := requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: name, Region: "south", Schedule: schedule}))
		if created.IsPlaced() {
			t.Errorf("class %q has the cores %v, expected none", name, created.Cores)
		}
	}
	if state := requireValue(admin.GetClassInfo(ctx, "unused")).State; state != api.StateScheduled {
		t.Errorf("the state is %q, expected %q", state, api.StateScheduled)
	}
	requireSuccess(t, admin.BanStudent(ctx, "banning", "somebody"))

	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	teacher.startPublishing(t, teacherAuthor, synth.GetReferenceMedia().TeacherVideo)
	requireSuccess(t, teacher.StartClass(ctx))
	joinClass(t, cluster, "south", auth.RoleStudent, "zuhra").waitForAudio(t, teacherAuthor)

	waitUntil(t, "only two classes are not due or in use", func() bool { return requireValue(admin.GetStatus(ctx)).FutureClassCount == 2 })
	for _, placed := range requireValue(admin.GetStatus(ctx)).Classes {
		if region := cluster.Config.GetNode(placed.Cores[0]).Region; placed.Name != className && placed.Name != "due" || region != "south" {
			t.Errorf("class %q has its primary core in %s, expected a joined or due class and south", placed.Name, region)
		}
	}
	requireSuccess(t, admin.EndClass(ctx, "unused"))
}

// BenchmarkTimetableImport creates a term's classes, 40 at a time. Run it with -benchtime 1x.
func BenchmarkTimetableImport(b *testing.B) {
	const classCount, requestCount = 2400, 40
	admin, schedule := startDefaultCluster(b).GetAdminClient(), api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour)}
	for term := 0; b.Loop(); term++ {
		var group errgroup.Group
		group.SetLimit(requestCount)
		for index := range classCount {
			group.Go(func() error {
				_, err := admin.CreateClass(b.Context(), api.CreateClassRequest{Name: fmt.Sprint(term, "-", index), Schedule: schedule})
				return err
			})
		}
		if err := group.Wait(); err != nil {
			b.Fatal(err)
		}
	}
}

func TestPreparedLessonIsRecordedOnlyOnceATeacherHasJoined(t *testing.T) {
	t.Parallel()
	ctx, nodes := t.Context(), append(localcluster.GetDefaultNodes(), localcluster.GetRecorderNodes()...)
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(ctx))
	admin, recorded := cluster.GetAdminClient(), &recordedClass{cluster: cluster}
	schedule := api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour), IsRecorded: true}
	requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: className, Schedule: schedule}))
	requireValue(admin.SetSlide(ctx, className, 0, newSlideFile(1)))
	requireSuccess(t, admin.BanStudent(ctx, className, "banned"))
	joinClass(t, cluster, "south", auth.RoleStudent, "banned").requireDismissal(t, client.DismissalBanned)
	student := joinClass(t, cluster, "south", auth.RoleStudent, "zuhra")

	// A recorder that has the later class has also seen the earlier one with its cores.
	other := requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: "other", Schedule: api.Schedule{IsRecorded: true}}))
	recorded.waitForRecorders(t, "both receive only the unscheduled class", func(node api.NodeStatus) bool {
		return slices.Equal(node.Report.Recorder.ReceivedClasses, []class.ID{other.ID})
	})
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	recorded.waitForRecorders(t, "both receive the lesson", func(node api.NodeStatus) bool {
		return len(node.Report.Recorder.ReceivedClasses) == 2
	})
	teacher.startPublishing(t, teacherAuthor, synth.GetReferenceMedia().TeacherVideo)
	requireSuccess(t, teacher.StartClass(ctx))
	student.waitForAudio(t, teacherAuthor)
	student.waitForSlide(t, 0, newSlideFile(1), 0)
	if report := requireValue(admin.GetAttendance(ctx, className, 0)); report.IsIncomplete {
		t.Errorf("the attendance has the gaps %v, expected none", report.Gaps)
	}
}
