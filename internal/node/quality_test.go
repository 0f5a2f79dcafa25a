package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor/directory"
)

func TestQualityRequestsGetClearErrors(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		const path = "GET /v1/classes/lesson-1"
		for target, expected := range map[string]string{
			path + "/quality?by=planet":                        "expected one of [carrier city browser relay]",
			path + "/quality?limit=201":                        "expected 1 to 200",
			path + "/quality?from=19:00":                       "expected a time such as",
			path + "/people/student-0/quality?at=":             "expected a time such as",
			"GET /v1/classes/other/quality":                    "no class has had the name",
			"GET /v1/quality?from=2020-01-01T00:00:00Z":        "expected at most 168h",
			"GET /v1/quality?from=9999-01-01T00:00:00Z":        "expected a time before",
			"GET /v1/usage":                                    "is required",
			"GET /v1/usage?from=9999-01-01T00:00:00Z":          "expected a time before",
			"GET /v1/usage?from=0000-01-01T00:00:00Z":          `"classes":[]`,
			path + "/quality?from=2020-01-01T00:00:00Z":        `"group_count":1`,
			path + "/quality?until=2020-01-01T00:00:00Z":       `"groups":[]`,
			path + "/people/u/quality?at=9999-01-01T00:00:00Z": "There is no record",
		} {
			if body := m.gateway.sendRequest(m.ctx, "", target, nil).Body.String(); !strings.Contains(body, expected) {
				t.Errorf("%s has the reply %s, expected %q", target, body, expected)
			}
		}
		token := m.signToken(auth.Claims{Role: auth.RoleStudent, Class: lesson.Name})
		var statusCodes []int
		for range 30 {
			response := m.gateway.sendRequest(m.ctx, token, "POST /v1/classes/lesson-1/quality", strings.NewReader("{}"))
			statusCodes = append(statusCodes, response.Code)
		}
		if statusCodes[0] != http.StatusBadRequest || statusCodes[len(statusCodes)-1] != http.StatusTooManyRequests {
			t.Errorf("repeated empty reports have the statuses %v, expected 400 and then 429", statusCodes)
		}
	})
}

func TestStudentsRecordsAreFoundByTheTimeOfAnEarlierLesson(t *testing.T) {
	runHistoryScript(t, func(m *historyModel, lesson *directory.ClassRecord) {
		earlier := time.Now().Add(-5 * time.Minute)
		body := fmt.Sprintf(`{"sent_at": %d, "minutes": [{"minute": %d, "duration_ms": 60000, "silence_ms": 15000}]}`,
			time.Now().Unix(), earlier.Unix()/60)
		token := m.signToken(auth.Claims{Role: auth.RoleStudent, Class: lesson.Name})
		m.endLesson(lesson)
		if response := m.gateway.sendRequest(m.ctx, token, formatClassTarget("POST", lesson, "/quality"),
			strings.NewReader(body)); response.Code != http.StatusOK {
			t.Fatalf("a report just after the end has the reply %s", response.Body)
		}
		m.requireRequest("POST "+api.ClassesPath, `{"name": "lesson-1"}`, nil)
		var quality api.StudentQuality
		m.requireRequest("GET /v1/classes/lesson-1/people/u1/quality?at="+earlier.UTC().Format(time.RFC3339), "", &quality)
		if !strings.Contains(quality.Diagnosis, "missed 15.0 s of audio in that minute") || quality.Records[0].Class != lesson.Route.ID {
			t.Errorf("the reply is %+v, expected the outage in the earlier lesson", quality)
		}
	})
}
