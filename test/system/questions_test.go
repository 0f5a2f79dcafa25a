package system

import (
	"strings"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

func TestLongestQuestionAndReplyReachOnlyTheirReaders(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	user, text := client.UserID(strings.Repeat("u", class.MaxUserIDSize)), strings.Repeat("क", class.MaxQuestionSize/3)
	token := requireValue(cluster.IssueToken(className, auth.RoleStudent, user, ""))
	student := joinClassWithToken(t, cluster.GetGatewayURL("south"), token, nil)
	moderator := joinClass(t, cluster, "north", auth.RoleModerator, "moderator")
	requireSuccess(t, student.AskQuestion(ctx, text))
	requireSuccess(t, moderator.ClaimQuestions(ctx))
	batch := requireValue(moderator.ListQuestionGroups(ctx, client.QuestionQuery{View: client.ViewBatch})).Entries
	if len(batch) != 1 || batch[0].Question.Text != text {
		t.Fatalf("the batch is %+v, expected the question", batch)
	}
	requireSuccess(t, moderator.ReplyToGroup(ctx, batch[0].Question.ID, text))
	requireRefusal(t, teacher.ReplyToQuestion(ctx, batch[0].Question.ID, "again"), client.RefusalQuestionTaken)
	if own := requireValue(student.ListOwnQuestions(ctx, 0)).Entries; len(own) != 1 || own[0].Reply != text {
		t.Errorf("the student's questions are %+v, expected one with the reply", own)
	}
	requireSuccess(t, moderator.SetAnnouncement(ctx, text))
	student.waitForRecord(t, "sees the announcement", func() bool { return student.state.Prompts.Settings.Announcement == text })

	requireSuccess(t, cluster.GetAdminClient().EndClass(ctx, className))
	for token, expectedCount := range map[string]int{token: 1,
		requireValue(cluster.IssueToken(className, auth.RoleStudent, "other", "")): 0} {
		records := requireValue(client.GetQuestions(ctx, cluster.GetGatewayURL("north"), token, className, 0, client.Options{}))
		if len(records) != expectedCount || expectedCount > 0 && (records[0].Text != text || records[0].Reply != text) {
			t.Errorf("a student reads %+v, expected %d whole questions", records, expectedCount)
		}
	}
}
