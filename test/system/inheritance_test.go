package system

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

// readClassPath returns the admin's reply for path below the class with className.
func readClassPath(t *testing.T, admin *api.Client, path string) (status int, body string) {
	status, _, body = sendEndpointRequest(t, http.MethodGet, admin.GatewayURL+api.ClassesPath+"/"+className+path, admin.AdminToken, "", "")
	return status, body
}

// backUpFutureLesson creates a lesson with slideCount slides and a prepared quiz, and writes the file "lesson.backup".
func backUpFutureLesson(t *testing.T, slideCount uint16) (*localcluster.Cluster, api.Class) {
	ctx, cluster := t.Context(), startRecordingCluster(t, binaryPath)
	admin, schedule := cluster.GetAdminClient(), api.Schedule{ScheduledStart: time.Now().Add(48 * time.Hour)}
	created := requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: className, Schedule: schedule}))
	for page := range slideCount {
		requireValue(admin.SetSlide(ctx, className, page, newSlideFile(page)))
	}
	requireValue(admin.SetQuizzes(ctx, className, 0, []byte("Which? {=a ~b}")))
	requireOutput(t, cluster, "replica backup floor-1 lesson.backup", "")
	return cluster, created
}

func TestNoReadOrDeletionInterferesWithTheCopyToASuccessor(t *testing.T) {
	t.Parallel()
	cluster, original := backUpFutureLesson(t, 60)
	admin := cluster.GetAdminClient()
	paths, expected := []string{"/quizzes", "/board.pdf"}, map[string]string{}
	for _, path := range paths {
		_, expected[path] = readClassPath(t, admin, path)
	}
	restoreFloorNodes(t.Context(), t, cluster, "lesson.backup", func() {})
	waitForSuccessor(t, admin)

	url := fmt.Sprint(admin.GatewayURL, api.ClassesPath, "/", className, "/attendance?id=", original.ID)
	deleteOriginal := func() bool {
		status, _, _ := sendEndpointRequest(t, http.MethodDelete, url, admin.AdminToken, "", "")
		return status == http.StatusOK
	}
	deleteOriginal()
	for _, path := range paths {
		var body string
		waitUntil(t, path+" is served", func() bool {
			var status int
			status, body = readClassPath(t, admin, path)
			return status == http.StatusOK
		})
		// A PDF has its creation time, so only the sizes are comparable.
		if len(body) < len(expected[path])*999/1000 {
			t.Errorf("%s has %d bytes, expected %d", path, len(body), len(expected[path]))
		}
	}
	waitUntil(t, "the predecessor is deleted", deleteOriginal)
}

func TestSecondRestoreContinuesALessonWhosePlaceholderIsDeleted(t *testing.T) {
	t.Parallel()
	cluster, original := backUpFutureLesson(t, 1)
	admin := cluster.GetAdminClient()
	restoreFloorNodes(t.Context(), t, cluster, "lesson.backup", func() {})
	waitForSuccessor(t, admin)
	readQuizzes := func() (body string) {
		waitUntil(t, "the quizzes are served", func() bool {
			var status int
			status, body = readClassPath(t, admin, "/quizzes")
			return status == http.StatusOK
		})
		return body
	}
	readQuizzes()
	requireOutput(t, cluster, fmt.Sprint("class delete ", className, " --id ", original.ID), "")
	restoreFloorNodes(t.Context(), t, cluster, "lesson.backup", func() {})
	var err error
	if !strings.Contains(readQuizzes(), "Which") {
		err = errors.New("the lesson has no prepared quiz, expected a successor with its content")
	}
	knownbug.ExpectFailure(t, "K395", err)
}

func TestRestoredLogOfAnErasedStudentIsRefused(t *testing.T) {
	t.Parallel()
	c, archiveClass := startErasureClass(t)
	requireOutput(t, c.cluster, "replica backup floor-1 ended.backup", "")
	archiveClass()
	requireOutput(t, c.cluster, "student erase erased-student", "Erased from class")
	restoreFloorNodes(t.Context(), t, c.cluster, "ended.backup", func() {})
	var status int
	waitUntil(t, "floor control answers", func() bool {
		status, _ = readClassPath(t, c.cluster.GetAdminClient(), "/log")
		return status != http.StatusServiceUnavailable
	})
	if status != http.StatusConflict {
		t.Errorf("the log has the status %d, expected %d", status, http.StatusConflict)
	}
}
