package system

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestQuizQuestionAndAttendance(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	joinedAt := time.Now()
	moderator := joinClass(t, cluster, "north", auth.RoleModerator, "moderator")
	right, wrong := joinClass(t, cluster, "north", auth.RoleStudent, "right"), joinClass(t, cluster, "south", auth.RoleStudent, "wrong")
	right.waitForAudio(t, teacherAuthor)
	playingAt := time.Now()

	id := requireValue(teacher.OpenQuiz(ctx, client.Quiz{Text: "Ускорение?", Options: []string{"0", "g", "2g"}}, 2))
	for choice, student := range map[client.Choice]*person{2: right, 3: wrong} {
		student.waitForRecord(t, "sees the quiz", func() bool { return student.state.Prompts.Quiz.ID == id })
		requireSuccess(t, student.AnswerQuiz(ctx, id, choice))
	}
	_, err := right.GetQuizResults(ctx, id)
	requireRefusal(t, err, client.RefusalForbidden)
	expected := client.QuizResults{Correct: 2, Counts: [6]uint32{0, 1, 1}}
	if results := requireValue(moderator.GetQuizResults(ctx, id)); results != expected {
		t.Errorf("live results = %+v, expected %+v", results, expected)
	}
	wrong = joinClass(t, cluster, "north", auth.RoleStudent, "wrong")
	wrong.waitForRecord(t, "sees the quiz on a second device", func() bool { return wrong.state.Prompts.Quiz.Quiz.Text == "Ускорение?" })
	requireRefusal(t, wrong.AnswerQuiz(ctx, id, 2), client.RefusalAlreadyAnswered)
	if choice := requireValue(wrong.GetQuizAnswer(ctx, id)); choice != 3 {
		t.Errorf("recorded answer = %d, expected 3", choice)
	}
	teacherToken := requireValue(cluster.IssueToken(className, auth.RoleTeacher, "teacher", ""))
	getAttendance := func(id client.ClassID) (client.Attendance, error) {
		return client.GetAttendance(ctx, cluster.GetGatewayURL("south"), teacherToken, className, id, client.Options{})
	}
	if report := requireValue(getAttendance(0)); len(report.Quizzes) > 0 || len(report.Students) != 2 || report.Students[0].Score > 0 {
		t.Errorf("report while the quiz is open = %+v, expected two students and no score", report)
	}
	requireSuccess(t, teacher.CloseQuiz(ctx, id))

	requireSuccess(t, wrong.AskQuestion(ctx, "Why <b>g</b>?"))
	requireRefusal(t, wrong.AskQuestion(ctx, "Why?"), client.RefusalTooManyQuestions)
	requireSuccess(t, right.AskQuestion(ctx, "When is the break?"))
	_, err = right.ListQuestions(ctx, 0)
	requireRefusal(t, err, client.RefusalForbidden)
	questions := requireValue(moderator.ListQuestions(ctx, 0)).Questions
	requireSuccess(t, moderator.DismissQuestion(ctx, questions[1].ID))
	requireSuccess(t, teacher.PublishQuestion(ctx, questions[0].ID))
	right.waitForRecord(t, "sees the question", func() bool { return right.state.Prompts.Question.Text == "Why <b>g</b>?" })
	requireSuccess(t, teacher.InviteStudent(ctx, questions[0].User))
	requireSuccess(t, wrong.WaitForPhase(ctx, client.PhaseInvited))
	requireSuccess(t, teacher.HideQuestion(ctx))
	right.waitForRecord(t, "sees the results and no question", func() bool {
		return right.state.Prompts.Quiz.Results == expected && right.state.Prompts.Question.ID == 0
	})
	if page := requireValue(teacher.ListQuestions(ctx, 0)); page.WaitingCount != 0 {
		t.Errorf("questions = %+v, expected none", page)
	}

	admin, endingAt := cluster.GetAdminClient(), time.Now()
	requireSuccess(t, admin.EndClass(ctx, className))
	report := requireValue(getAttendance(0))
	student, least, most := report.Students[0], endingAt.Sub(playingAt)-time.Second, time.Since(joinedAt)+time.Second
	if attended := time.Duration(student.AttendedSeconds) * time.Second; attended < least || attended > most ||
		student.FirstJoined.Before(joinedAt.Add(-2*time.Second)) {
		t.Errorf("attendance = %+v, expected %v to %v from %v", student, least, most, joinedAt)
	}
	if other := report.Students[1]; len(report.Students) != 2 || !report.HasEnded || student.Score != 1 || other.Score != 0 ||
		!slices.Equal(other.Answers, []int{3}) {
		t.Errorf("report = %+v, expected one right and one wrong answer", report)
	}

	file, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "class attendance --semicolon "+className)
	if err != nil || !strings.HasSuffix(file, ";1;0;1;C") {
		t.Errorf("the command printed %q and returned %v, expected a last row with one question and the answer C", file, err)
	}

	requireReportOutlivesItsName(t, admin, report.Class.ID, getAttendance)
}

func requireReportOutlivesItsName(
	t *testing.T, admin *api.Client, id client.ClassID, getAttendance func(client.ClassID) (client.Attendance, error),
) {
	ctx := t.Context()
	requireValue(admin.CreateClass(ctx, api.CreateClassRequest{Name: className}))
	if newest, earlier := requireValue(getAttendance(0)), requireValue(getAttendance(id)); len(newest.Students) != 0 ||
		len(earlier.Students) != 2 {
		t.Errorf("after the name is used again, the reports have %d and %d students, expected 0 and 2", len(newest.Students),
			len(earlier.Students))
	}
	requireValue(admin.DeleteAttendance(ctx, className, id))
	_, err := getAttendance(id)
	_, deletionErr := admin.DeleteAttendance(ctx, className, 0)
	for code, err := range map[string]error{api.CodeNotFound: err, api.CodeRefused: deletionErr} {
		if refusal, isRefusal := errors.AsType[*client.GatewayError](err); !isRefusal || refusal.Code != code {
			t.Errorf("error = %v, expected code %s", err, code)
		}
	}
}
