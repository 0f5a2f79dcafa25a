package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

func (p *person) requireSlot(user class.UserID, expected bool) {
	p.cluster.t.Helper()
	_, hasSlot := p.state.Stage.FindUser(user)
	p.failIf(hasSlot != expected, "unexpected slot of "+string(user), p.state.Stage)
}

func TestSilentSpeakerAtAnotherCoreKeepsTheSlot(t *testing.T) {
	for name, isCutOff := range map[string]bool{"core with a quorum": false, "core without a quorum": true} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			speaker := c.joinStudents(1, cleanLink)[0]
			teacher.promoteStudent(speaker)
			speaker.publishAt = timeline.Never
			c.setPartition(true, speaker.process, firstCore)
			c.setPartition(isCutOff, c.processes[floorNode], secondCore)
			c.RunFor(core.SpeakerGracePeriod + 5*time.Second)
			teacher.requireSlot(speaker.identity.User, true)
			speaker.process.Kill()
			c.RunFor(core.SpeakerGracePeriod + time.Second)
			teacher.requireSlot(speaker.identity.User, false)
		})
	}
}

func TestSpeakersOnBothSidesKeepTheirSlotsThroughAPartition(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speakers := c.joinStudents(2, cleanLink)
	for _, speaker := range speakers {
		teacher.promoteStudent(speaker)
		speaker.allowsEarlyStamps = true
	}
	for _, isBlocked := range []bool{true, false} {
		c.setPartition(isBlocked, c.processes[firstCore], floorNode, secondCore, firstRelay, secondRelay)
		c.setPartition(isBlocked, teacher.process, secondCore)
		c.setPartition(isBlocked, speakers[0].process, secondCore, firstRelay, secondRelay)
		c.setPartition(isBlocked, speakers[1].process, firstCore)
		c.RunFor(core.SpeakerGracePeriod + 3*time.Second)
	}
	for _, speaker := range speakers {
		teacher.requireSlot(speaker.identity.User, true)
	}
}

// startClassWithoutTeacher returns a class whose teacher has left, with a moderator and a student.
func startClassWithoutTeacher(t *testing.T) (c *cluster, moderator, student *person) {
	c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
	moderator, student = c.join(link.RoleModerator, "moderator", cleanLink), c.joinStudents(1, cleanLink)[0]
	teacher.host.Call(teacher.Close)
	c.RunFor(7 * time.Second)
	return c, moderator, student
}

func TestStageWorksWithTheTeacherAwayAndACoreDown(t *testing.T) {
	for name, deadCore := range map[string]link.NodeID{"first": firstCore, "third": thirdCore} {
		t.Run(name, func(t *testing.T) {
			c, moderator, student := startClassWithoutTeacher(t)
			c.processes[deadCore].Kill()
			c.RunFor(3 * time.Second)
			moderator.commitRequest(class.Request{Kind: class.RequestInvite, User: "absent"})
			invitedAt := c.GetTime()
			moderator.promoteStudent(student)
			moderator.commitRequest(class.Request{Kind: class.RequestDemote, User: student.identity.User})
			c.waitUntil("the student is in the audience", 8*time.Second, func() bool { return student.phase == participant.PhaseAudience })
			moderator.promoteStudent(student)
			student.process.Kill()
			c.RunFor(core.SpeakerGracePeriod + 2*time.Second)
			moderator.requireSlot(student.identity.User, false)
			c.RunUntil(invitedAt + core.InvitationTimeout + 3*time.Second)
			moderator.requireSlot("absent", false)
		})
	}
}

func TestModeratorsSpeakerOutlastsARestartOfEachCore(t *testing.T) {
	c, moderator, student := startClassWithoutTeacher(t)
	moderator.promoteStudent(student)
	for _, id := range c.route.Cores {
		c.crashNodes(2*time.Second, id)
		c.RunFor(4 * time.Second)
	}
	c.RunFor(core.TeacherGracePeriod + 2*time.Second)
	moderator.requireSlot(student.identity.User, true)
}

func (c *cluster) cutCoresFromFloor(duration time.Duration) {
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(duration)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
}

func TestShortOutagesDoNotRestartTheTeachersGracePeriod(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker := c.joinStudents(1, cleanLink)[0]
	teacher.promoteStudent(speaker)
	teacher.process.Kill()
	for range 4 {
		speaker.requireSlot(speaker.identity.User, true)
		c.cutCoresFromFloor(time.Second)
		c.RunFor(core.TeacherGracePeriod * 3 / 10)
	}
	speaker.requireSlot(speaker.identity.User, false)
}

func TestTeacherWhoReturnsInAnOutageAtTheEndOfTheGracePeriodKeepsTheStage(t *testing.T) {
	// The grace period starts about 2.3 s after the kill, so it runs out before the cores notice the outage of the last case.
	for _, delay := range []time.Duration{0, time.Second, 2100 * time.Millisecond} {
		absence := core.TeacherGracePeriod + delay
		t.Run(absence.String(), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			speaker := c.joinStudents(1, cleanLink)[0]
			teacher.promoteStudent(speaker)
			teacher.process.Kill()
			c.RunFor(absence)
			c.cutCoresFromFloor(time.Second)
			c.join(link.RoleTeacher, "teacher", cleanLink)
			c.cutCoresFromFloor(10 * time.Second)
			c.RunFor(10 * time.Second)
			speaker.requireSlot(speaker.identity.User, true)
		})
	}
}
