package system

import (
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor"
)

// waitForSuccessor returns the class that continues the one with className after a restore.
func waitForSuccessor(t *testing.T, admin *api.Client) (successor api.Class) {
	t.Helper()
	waitUntil(t, "the class has a successor", func() bool {
		classes, _ := admin.ListClasses(t.Context())
		for _, successor = range classes {
			if successor.Name == className {
				return successor.PredecessorID != 0
			}
		}
		return false
	})
	return successor
}

func TestRestoredClassesContinueUnderNewIDsThroughALeadersDeath(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	admin, backupPath := cluster.GetAdminClient(), filepath.Join(t.TempDir(), "backup")
	schedule := api.Schedule{Course: "science", ExternalID: "row-7", ScheduledStart: time.Now().Add(48 * time.Hour).Truncate(time.Second)}
	future := requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: "future", Schedule: schedule}))
	quizzes := requireValue(admin.SetQuizzes(ctx, future.Name, 0, []byte("Which? {=a ~b}"))).Quizzes
	requireValue(admin.SetSlide(ctx, future.Name, 0, newSlideFile(9)))
	for page := range uint16(8) {
		requireValue(teacher.SetSlide(ctx, page, newSlideFile(page)))
	}
	teacher.drawStrokesWithIDs(ctx, t, 1, 2)
	requireSuccess(t, admin.BanStudent(ctx, className, "banned"))
	student, original := joinClass(t, cluster, "south", auth.RoleStudent, "student"), teacher.GetClass()
	student.waitForStrokeIDs(t, 1, 2)
	requireOutput(t, cluster, "replica backup floor-1 "+backupPath, "")

	restoreFloorNodes(ctx, t, cluster, backupPath, func() {})
	successor := waitForSuccessor(t, admin)
	killGroupLeader(t, cluster, floor.Group(successor.Shard))
	waitUntil(t, "the student has rejoined the successor", func() bool { return student.GetClass().ID == successor.ID })
	joinClass(t, cluster, "north", auth.RoleTeacher, "teacher").drawStrokesWithIDs(ctx, t, 3)
	student.waitForSlide(t, 0, newSlideFile(0), 3)
	banned := joinClass(t, cluster, "north", auth.RoleStudent, "banned")
	waitUntil(t, "the ban", func() bool { return requireValue(banned.GetStatus()).Dismissal == client.DismissalBanned })
	if successor.PredecessorID != original.ID || successor.ID == original.ID {
		t.Errorf("the successor is %+v, expected a new ID after %d", successor, original.ID)
	}

	if report := requireValue(admin.GetAttendance(ctx, className, original.ID)); report.Class.SuccessorID != successor.ID {
		t.Errorf("the predecessor's attendance is of %+v, expected the successor %d", report.Class, successor.ID)
	}

	var found []api.Class
	waitUntil(t, "the future lesson has a successor with its quizzes", func() bool {
		found, _ = admin.FindClasses(ctx, api.ClassFilter{ExternalID: schedule.ExternalID})
		inherited, _ := admin.GetQuizzes(ctx, future.Name, 0)
		return len(found) == 1 && found[0].PredecessorID == future.ID && reflect.DeepEqual(inherited.Quizzes, quizzes)
	})
	if !reflect.DeepEqual(found[0].Schedule, future.Schedule) || found[0].IsPlaced() {
		t.Errorf("the future lesson is %+v, expected the schedule of %+v and no cores", found[0], future)
	}
	if slide := requireValue(admin.SetSlide(ctx, future.Name, 1, newSlideFile(9))); slide.ID != 1 {
		t.Errorf("the inherited image has the ID %d, expected 1", slide.ID)
	}
	ended := requireValue(admin.FindEndedClasses(ctx, "", 0, api.ClassFilter{ExternalID: schedule.ExternalID})).Classes
	course := requireValue(admin.GetCourse(ctx, schedule.Course))
	if len(ended) > 0 || len(course.Earlier) > 0 || len(course.Upcoming) != 1 {
		t.Errorf("the ended classes are %+v and the course is %+v, expected only one upcoming lesson", ended, course)
	}
	var events []api.Event
	waitUntil(t, "the end of the predecessor is an event", func() bool {
		events = requireValue(admin.ListEvents(ctx, 0)).Events
		return slices.ContainsFunc(events, func(event api.Event) bool {
			return event.Type == api.EventClassEnded && event.Data.ID == original.ID && event.Data.SuccessorID == successor.ID
		})
	})
	if slices.ContainsFunc(events, func(event api.Event) bool { return event.Data.Name == future.Name }) {
		t.Errorf("the events are %+v, expected none of the future lesson", events)
	}
}
