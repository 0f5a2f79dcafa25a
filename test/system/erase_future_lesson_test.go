package system

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

func TestRestoresKeepAnErasureFromAFutureLessonAndTheStudentsLaterQuestion(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), startRecordingCluster(t, binaryPath)
	admin := cluster.GetAdminClient()
	requireOutput(t, cluster, "class create --start "+time.Now().Add(48*time.Hour).Format(time.RFC3339)+" "+className, "")
	original := requireValue(admin.GetClassInfo(ctx, className))
	readReport := func(path string) (text string, isServed bool) {
		url := admin.GatewayURL + api.ClassesPath + "/" + className + "/" + path + fmt.Sprint("?id=", original.ID)
		status, _, reply := sendEndpointRequest(t, http.MethodGet, url, admin.AdminToken, "", "")
		return reply, status == http.StatusOK
	}
	askAndBackUp := func(text string) {
		student := joinClass(t, cluster, "north", auth.RoleStudent, class.UserID("graduate"))
		defer student.Close()
		requireSuccess(t, student.AskQuestion(ctx, text))
		waitUntil(t, "the visit is reported", func() bool {
			report, err := admin.GetAttendance(ctx, className, 0)
			return err == nil && len(report.Students) == 1 && !report.Students[0].FirstJoined.IsZero()
		})
		requireOutput(t, cluster, "replica backup floor-1 "+text+".backup", "")
	}
	askAndBackUp("earlier")
	waitUntil(t, "the student is erased", func() bool {
		page, err := admin.EraseStudent(ctx, "graduate", "", 0)
		return err == nil && len(page.Erased) == 1
	})
	askAndBackUp("later")

	for _, restored := range []string{"later", "earlier"} {
		restoreFloorNodes(ctx, t, cluster, restored+".backup", func() {})
		var text string
		waitUntil(t, "the questions are served", func() (isServed bool) {
			text, isServed = readReport("questions")
			return isServed
		})
		// Every gateway repeats the erasure meanwhile.
		time.Sleep(2 * time.Second)
		laterText, _ := readReport("questions")
		if strings.Contains(text+laterText, "earlier") || strings.Contains(laterText, "later") != (restored == "later") {
			t.Errorf("the backup with the %s question yields %s, and then %s", restored, text, laterText)
		}
	}
}
