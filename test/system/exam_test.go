package system

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/quizzes"
)

func TestPreparedQuizzesAndANumericProblem(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	newClient := func(region string, role auth.Role, user class.UserID) *api.Client {
		token := requireValue(cluster.IssueToken(className, role, user, ""))
		return &api.Client{GatewayURL: cluster.GetGatewayURL(region), AdminToken: token}
	}
	author, moderator := newClient("north", auth.RoleTeacher, "teacher"), newClient("south", auth.RoleModerator, "moderator")
	// Each byte of these texts takes two in JSON.
	largestFile := strings.Repeat(strings.Repeat(`"`, class.MaxQuizSize-6)+`{=" ~" ~" ~" ~" ~"}`+"\n\n", quizzes.MaxCount)
	prepared := requireValue(author.SetQuizzes(ctx, className, 0, []byte(largestFile)))
	student := newClient("south", auth.RoleStudent, "wrong")
	_, readErr := student.GetQuizzes(ctx, className, 0)
	_, writeErr := moderator.SetQuizzes(ctx, className, 0, []byte("[]"))
	_, syntaxErr := author.SetQuizzes(ctx, className, 0, []byte("g? {#9.81"))
	for err, expected := range map[error]string{
		readErr: api.CodeForbidden, writeErr: api.CodeForbidden, syntaxErr: api.CodeInvalidRequest,
	} {
		if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Code != expected {
			t.Errorf("error = %v, expected code %s", err, expected)
		}
	}

	parseNumber := func(text string) client.Choice { return requireValue(client.ParseNumber(text)) }
	quiz := client.Quiz{Text: "g?", Marks: 4 * client.OneMark, Penalty: client.OneMark / 4}
	id := requireValue(teacher.OpenNumericQuiz(ctx, quiz, parseNumber("9.81"), parseNumber("0.01")))
	for user, text := range map[class.UserID]string{"right": "٩٫٨", "wrong": "9,83"} {
		answerer := joinClass(t, cluster, "north", auth.RoleStudent, user)
		answerer.waitForRecord(t, "sees the quiz", func() bool { return answerer.state.Prompts.Quiz.Quiz.Kind == client.QuizNumeric })
		requireRefusal(t, answerer.AnswerQuiz(ctx, id, 1), client.RefusalInvalid)
		requireSuccess(t, answerer.AnswerQuiz(ctx, id, parseNumber(text)))
	}
	requireSuccess(t, teacher.CloseQuiz(ctx, id))
	teacher.waitForRecord(t, "sees the totals", func() bool {
		return teacher.state.Prompts.Quiz.Results.GetTotals() == client.QuizTotals{AnswerCount: 2, CorrectCount: 1}
	})
	if ranking := requireValue(student.GetRanking(ctx, className, 0)); ranking.Own.Rank != 2 || ranking.Own.Marks != -0.25 ||
		len(ranking.Top) != 1 || ranking.Top[0].Marks != 4 {
		t.Errorf("ranking = %+v with %+v, expected rank 2 with -0.25 marks behind a student with 4", ranking, ranking.Own)
	}
	requireSuccess(t, cluster.GetAdminClient().EndClass(ctx, className))
	if read := requireValue(moderator.GetQuizzes(ctx, className, 0)); !reflect.DeepEqual(read, prepared) || len(read.Quizzes) != 200 {
		t.Errorf("the moderator reads %d quizzes with revision %d, expected the 200 prepared ones", len(read.Quizzes), read.Revision)
	}
}
