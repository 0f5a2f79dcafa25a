package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/dev/synth"
)

func TestStudentFindsARelayThatEnrolsAfterAllOthersHaveDied(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	teacher.startPublishing(t, teacherAuthor, synth.GetReferenceMedia().TeacherVideo)
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	student.waitForAudio(t, teacherAuthor)
	token, _ := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	killNodes(t, cluster, config.RoleRelay)
	relayID := waitForMember(t, cluster, startMember(t, cluster, config.RoleRelay, token)).ID
	waitUntil(t, "the student uses the enrolled relay", func() bool { return requireValue(student.GetStatus()).Node == relayID })
	student.waitForAudio(t, teacherAuthor)
}
