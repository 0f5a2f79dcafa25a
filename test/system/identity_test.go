package system

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
)

func TestLongestUserIDsAndNamesComeBackUnchanged(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	getPerson := func(index int) client.Hand {
		// The IDs differ only in their last byte.
		user := client.UserID(fmt.Sprint(strings.Repeat("a", class.MaxUserIDSize-9), "@b/c+d.e", index))
		return client.Hand{User: user, Name: strings.Repeat("Я", class.MaxNameSize/2-1) + string(rune('а'+index))}
	}
	join := func(role auth.Role, index int) *person {
		token := requireValue(cluster.IssueToken(className, role, getPerson(index).User, getPerson(index).Name))
		return joinClassWithToken(t, cluster.GetGatewayURL(""), token, nil)
	}
	teacher := join(auth.RoleTeacher, 9)
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	teacher.startPublishing(t, teacherAuthor, synth.GetReferenceMedia().StudentVideo)
	var students []*person
	var expected []client.Hand
	for index := range class.StudentSlotCount {
		students, expected = append(students, join(auth.RoleStudent, index)), append(expected, getPerson(index))
		requireSuccess(t, students[index].RaiseHand(ctx))
	}
	if hands, _, err := teacher.ListHands(ctx, 0); err != nil || !slices.Equal(hands, expected) {
		t.Errorf("hands = %v, error = %v", hands, err)
	}
	text := strings.Repeat("я", class.MaxQuestionSize/2)
	students[0].waitForAudio(t, teacherAuthor)
	requireSuccess(t, students[0].AskQuestion(ctx, text))
	question := requireValue(teacher.ListQuestions(ctx, 0)).Questions[0]
	requireSuccess(t, teacher.PublishQuestion(ctx, question.ID))
	for index, student := range students {
		requireSuccess(t, teacher.InviteStudent(ctx, expected[index].User))
		requireSuccess(t, student.WaitForPhase(ctx, client.PhaseInvited))
		requireSuccess(t, student.AcceptInvitation(ctx))
	}
	students[0].startPublishing(t, speakerAuthor, synth.GetReferenceMedia().StudentVideo)
	for _, student := range students {
		student.waitForAudio(t, teacherAuthor)
	}
	students[1].waitForAudio(t, speakerAuthor)

	// This student gets the stage from a snapshot, and the others have got it from events.
	late := join(auth.RoleStudent, 6)
	for _, student := range []*person{students[1], late} {
		student.waitForRecord(t, "has the stage and the question", func() bool {
			holdsSlot := func(slot class.SlotState, hand client.Hand) bool {
				return slot.User == hand.User && slot.Name == hand.Name
			}
			published := student.state.Prompts.Question
			return slices.EqualFunc(student.state.Stage[1:], expected, holdsSlot) && published.User == expected[0].User &&
				published.Text == text
		})
	}
	late.waitForAudio(t, teacherAuthor)
	admin := cluster.GetAdminClient()
	waitUntil(t, "the attendance has every student", func() bool {
		rows := requireValue(admin.GetAttendance(ctx, className, 0)).Students
		return slices.EqualFunc(rows, append(expected[:6:6], getPerson(6)), func(row api.StudentAttendance, hand client.Hand) bool {
			return row.User == hand.User && row.Name == hand.Name
		})
	})
	requireSuccess(t, teacher.BanStudent(ctx, getPerson(6).User))
	requireSuccess(t, late.WaitForPhase(ctx, client.PhaseEnded))
	if bans := requireValue(teacher.ListBans(ctx)); len(bans) != 1 || bans[0].User != getPerson(6).User {
		t.Errorf("bans = %v", bans)
	}
}
