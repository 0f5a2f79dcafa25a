package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// excludeThroughGateway submits a request of kind about the user "student".
func (c *cluster) excludeThroughGateway(kind class.RequestKind) {
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: kind, User: "student"}, func(err error) {
			if err != nil {
				c.t.Error(err)
			}
		})
	})
}

func (c *cluster) canStudentJoin() bool {
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(3 * time.Second)
	return student.phase == participant.PhaseAudience
}

func TestRemovalWithoutCoresEndsAfterItsMinute(t *testing.T) {
	for name, test := range map[string]struct {
		outage   time.Duration
		isBanned bool
	}{
		"long outage":  {outage: class.RemovalDuration},
		"short outage": {outage: class.RemovalDuration / 2},
		"later ban":    {outage: class.RemovalDuration / 2, isBanned: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withWallClock)
			c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
			endsAt := c.GetTime() + class.RemovalDuration
			c.excludeThroughGateway(class.RequestRemove)
			if c.RunFor(test.outage); test.isBanned {
				c.excludeThroughGateway(class.RequestBan)
			}
			c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
			c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
			if c.GetTime() < endsAt {
				if c.RunUntil(endsAt - 4*time.Second); c.canStudentJoin() {
					t.Error("the student is admitted within a minute of the removal")
				}
			}
			c.RunUntil(endsAt + 5*time.Second)
			if isAdmitted := c.canStudentJoin(); isAdmitted == test.isBanned {
				t.Errorf("over a minute after the removal, the student's admission is %v", isAdmitted)
			}
		})
	}
}

func TestRemovalOutlastsAPartitionBehindWhichItsStudentAttends(t *testing.T) {
	for name, hasTeacher := range map[string]bool{"unreported student": true, "waiting student": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withWallClock)
			if hasTeacher {
				c.join(link.RoleTeacher, "teacher", cleanLink)
				c.RunFor(2 * time.Second)
				c.setFloorCutOff(true)
			}
			student := c.join(link.RoleStudent, "student", cleanLink)
			c.RunFor(4 * time.Second)
			c.setFloorCutOff(true)
			c.excludeThroughGateway(class.RequestRemove)
			c.RunFor(class.RemovalDuration + 5*time.Second)
			c.setFloorCutOff(false)
			c.waitUntil("the student is dismissed", 5*time.Second, func() bool { return student.phase != participant.PhaseAudience })
		})
	}
}

func TestLateRemovalDismissesAStudentWhoHasStayedConnected(t *testing.T) {
	for name, restarted := range map[string][]link.NodeID{"dead cores": {firstCore, secondCore}, "one cut-off core": {secondCore}} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, withWallClock)
			student := c.join(link.RoleStudent, "student", cleanLink)
			c.RunFor(4 * time.Second)
			c.setFloorCutOff(true)
			for _, node := range restarted {
				c.processes[node].Kill()
			}
			c.excludeThroughGateway(class.RequestRemove)
			c.RunFor(class.RemovalDuration)
			c.restartNodes(restarted...)
			c.setFloorCutOff(false)
			if c.RunFor(15 * time.Second); student.phase == participant.PhaseAudience {
				t.Error("the student is not dismissed")
			}
			if c.canStudentJoin() {
				t.Error("the student is admitted 15 s after the stamp")
			}
		})
	}
}
