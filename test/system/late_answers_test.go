package system

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

// openQuiz opens a quiz whose first option is correct.
func (p *person) openQuiz(t *testing.T, duration time.Duration) client.EventIndex {
	return requireValue(p.OpenQuiz(t.Context(), client.Quiz{Text: "Which?", Options: []string{"a", "b"}, Duration: duration}, 1))
}

// revealQuiz closes the quiz id, and returns id once the person has its result.
func (p *person) revealQuiz(t *testing.T, id client.EventIndex) client.EventIndex {
	requireSuccess(t, p.CloseQuiz(t.Context(), id))
	p.waitForReveal(t, id)
	return id
}

func (p *person) waitForReveal(t *testing.T, id client.EventIndex) {
	p.waitForRecord(t, "sees the result", func() bool {
		return p.state.Prompts.Quiz.ID == id && p.state.Prompts.Quiz.Phase == client.QuizRevealed
	})
}

func TestLateAnswersAreAcceptedThroughTheDeathsOfLeaders(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	admin := cluster.GetAdminClient()
	shard := requireValue(admin.GetAttendance(ctx, className, 0)).Class.GetRoute().Shard
	// killLeader returns the function that restarts the leader, and waits until the shard has all its replicas again.
	killLeader := func() (restartLeader func()) {
		leader := requireValue(admin.GetStatus(ctx)).Groups[shard].Leader
		requireSuccess(t, cluster.KillNode(leader))
		return func() {
			requireSuccess(t, cluster.RestartNode(leader))
			waitUntil(t, "the cluster has no problem", func() bool {
				status, err := admin.GetStatus(ctx)
				return err == nil && len(status.Problems) == 0
			})
		}
	}
	students := map[client.UserID]*person{}
	for _, user := range []client.UserID{"right", "timely", "wrong"} {
		students[user] = joinClass(t, cluster, "north", auth.RoleStudent, user)
	}
	id := teacher.openQuiz(t, 0)
	restartLeader := killLeader()
	requireSuccess(t, students["timely"].AnswerQuiz(ctx, id, 1))
	teacher.revealQuiz(t, id)
	for user, choice := range map[client.UserID]client.Choice{"right": 1, "wrong": 2} {
		if err := students[user].AnswerQuiz(ctx, id, choice); !errors.Is(err, client.ErrLateAnswer) {
			t.Fatalf("the answer of %s has the error %v, expected ErrLateAnswer", user, err)
		}
	}
	restartLeader()

	gatewayURL, teacherToken := cluster.GetGatewayURL("south"), requireValue(cluster.IssueToken(className, auth.RoleTeacher, "teacher", ""))
	late := requireValue(client.GetLateAnswers(ctx, gatewayURL, teacherToken, className, 0, client.Options{})).Quizzes
	if len(late) != 1 || late[0].ID != id || late[0].AnswerCount != 2 || late[0].CorrectCount != 1 || !late[0].Answers[0].IsCorrect {
		t.Fatalf("the late answers are %+v, expected a right and a wrong one", late)
	}
	restartLeader = killLeader()
	acceptance := client.LateAnswerAcceptance{QuizID: id, User: "right"}
	waitUntil(t, "the answer is accepted", func() bool {
		return client.AcceptLateAnswers(ctx, gatewayURL, teacherToken, className, 0, acceptance, client.Options{}) == nil
	})
	students["wrong"].waitForRecord(t, "sees the recount", func() bool {
		return students["wrong"].state.Prompts.Quiz.Results.Counts == [6]uint32{2}
	})
	restartLeader()
	for _, node := range cluster.Config.GetNodes(config.RoleFloor) {
		requireSuccess(t, cluster.RestartNode(node.ID))
	}

	if choice, err := students["right"].GetQuizAnswer(ctx, id); choice != 1 || err != nil {
		t.Errorf("the accepted answer is choice %d with the error %v", choice, err)
	}
	report := requireValue(admin.GetAttendance(ctx, className, 0))
	if right, wrong := report.Students[0], report.Students[2]; right.Score != 1 || right.Rank != 1 || len(right.LateQuizzes) > 0 ||
		wrong.Answers[0] != 0 || !slices.Equal(wrong.LateTexts, []string{"B"}) {
		t.Errorf("the students are %+v, expected one accepted answer and one that stays late", report.Students)
	}
	requireBadAcceptancesAreRefused(t, gatewayURL, teacherToken)
	_, _, audit := sendEndpointRequest(t, http.MethodGet, gatewayURL+api.ClassesPath+"/"+className+"/audit", admin.AdminToken, "", "")
	if strings.Count(audit, "accept_late_answers") != 1 || strings.Contains(audit, "right") {
		t.Errorf("the audit records are %s, expected one acceptance that names no student", audit)
	}
}

func requireBadAcceptancesAreRefused(t *testing.T, gatewayURL, token string) {
	for body, expected := range map[string]int{
		`{"is_for_all": true}`: http.StatusBadRequest,
		`{"quiz_id": 999}`:     http.StatusBadRequest,
		`{"quiz_id": 999, "user": "wrong", "is_for_all": true}`: http.StatusBadRequest,
		`{"quiz_id": 999, "is_for_all": true}`:                  http.StatusNotFound,
		`{"quiz_id": 999, "user": "wrong"}`:                     http.StatusNotFound,
	} {
		url := gatewayURL + api.ClassesPath + "/" + className + "/late-answers"
		if status, _, reply := sendEndpointRequest(t, http.MethodPost, url, token, "application/json", body); status != expected {
			t.Errorf("%s has status %d, expected %d: %s", body, status, expected, reply)
		}
	}
}
