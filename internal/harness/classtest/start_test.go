package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/testpoints"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func (c *cluster) joinScheduledClass(role link.Role, user class.UserID) *person {
	config := participant.Config{IsScheduled: true}
	if role == link.RoleStudent {
		config.Relays = []link.NodeID{firstRelay, secondRelay}
	}
	return c.joinWithConfig(role, user, cleanLink, config)
}

func TestTeacherWhoStartsAfterTheLossOfTheQuorumIsHeard(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	teacher, student := c.joinScheduledClass(link.RoleTeacher, "teacher"), c.joinScheduledClass(link.RoleStudent, "student")
	c.RunFor(3 * time.Second)
	c.setFloorCutOff(true)
	teacher.submitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(4 * time.Second)
	student.checkHears(teacher)
}

func TestStartWithoutAQuorumNeverPrecedesAnEarlierPageTurn(t *testing.T) {
	for name, test := range map[string]struct{ reloads, restartsCores bool }{
		"same session": {}, "reload": {reloads: true}, "reload and restart": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			c.setFloorCutOff(true)
			teacher, student := c.joinScheduledClass(link.RoleTeacher, "teacher"), c.joinScheduledClass(link.RoleStudent, "student")
			teacher.submitRequest(class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: 1}})
			teacher.submitRequest(class.Request{Kind: class.RequestStart})
			c.RunFor(4 * time.Second)
			if student.checkHears(teacher); test.reloads {
				teacher.process.Kill()
				if test.restartsCores {
					c.restartNodes(firstCore, secondCore)
				}
				teacher = c.joinScheduledClass(link.RoleTeacher, "teacher")
			}
			c.setFloorCutOff(false)
			for range 500 {
				c.RunFor(10 * time.Millisecond)
				student.failIf(student.state.Lifecycle.HasStarted && student.state.Board.CurrentPage != 1, "the start came first", nil)
			}
			status := teacher.GetStatus(teacher.host.GetInstant()).Lifecycle
			teacher.failIf(status.NeedsStart || !student.state.Lifecycle.HasStarted, "unexpected lifecycle", status)
		})
	}
}

func TestReplacedSessionStartsNoClass(t *testing.T) {
	for name, hasCore := range map[string]bool{"offline": false, "at a cut-off core": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			replaced := c.joinScheduledClass(link.RoleTeacher, "teacher")
			c.RunFor(3 * time.Second)
			c.setFirstRegionCutOff(true, replaced)
			c.setPartition(!hasCore, replaced.process, firstCore, firstRelay)
			teacher := c.joinScheduledClass(link.RoleTeacher, "teacher")
			c.setPartition(true, teacher.process, firstCore, firstRelay)
			c.RunFor(4 * time.Second)
			replaced.submitRequest(class.Request{Kind: class.RequestStart})
			c.RunFor(time.Second)
			c.setFirstRegionCutOff(false, replaced)
			c.setPartition(false, replaced.process, firstCore, firstRelay)
			c.RunFor(5 * time.Second)
			status := teacher.GetStatus(teacher.host.GetInstant()).Lifecycle
			teacher.failIf(!status.NeedsStart, "the class has started", status)
		})
	}
}

func TestStartAfterABoardChangeWithoutAQuorumSurvivesAReload(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	teacher, student := c.joinScheduledClass(link.RoleTeacher, "teacher"), c.joinScheduledClass(link.RoleStudent, "student")
	c.RunFor(3 * time.Second)
	c.setFloorCutOff(true)
	stroke := class.BoardOperation{Kind: class.BoardDraw, StrokeID: 1, Points: testpoints.MakeIncompressible(1)}
	teacher.submitRequest(class.Request{Kind: class.RequestBoard, Board: stroke})
	teacher.submitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(3 * time.Second)
	teacher.process.Kill()
	teacher = c.joinScheduledClass(link.RoleTeacher, "teacher")
	c.RunFor(11 * time.Second)
	student.checkHears(teacher)
	c.setFloorCutOff(false)
	c.waitUntil("the log has the start", 5*time.Second, func() bool { return student.state.IsLive() })
}

func TestSecondStartLetsNoCoreOvertakeThePageTurn(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	teacher, student := c.joinScheduledClass(link.RoleTeacher, "teacher"), c.joinScheduledClass(link.RoleStudent, "student")
	c.RunFor(3 * time.Second)
	c.setFloorCutOff(true)
	teacher.submitRequest(class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: 1}})
	for index := range 2 {
		if index > 0 {
			teacher = c.joinScheduledClass(link.RoleTeacher, "teacher")
		}
		teacher.submitRequest(class.Request{Kind: class.RequestStart})
		c.RunFor(4 * time.Second)
		student.checkHears(teacher)
		teacher.process.Kill()
	}
	// The cores discard the sessions' requests.
	c.RunFor(11 * time.Second)
	c.setFloorCutOff(false)
	c.RunFor(5 * time.Second)
	student.failIf(student.state.Lifecycle.HasStarted && student.state.Board.CurrentPage != 1, "the start came first", nil)
}

func TestDrawDoesNotOvertakeAStartThatACoreCommits(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	teacher, student := c.joinScheduledClass(link.RoleTeacher, "teacher"), c.joinScheduledClass(link.RoleStudent, "student")
	tablet := c.joinScheduledClass(link.RoleTablet, "teacher")
	c.RunFor(3 * time.Second)
	c.setFloorCutOff(true)
	teacher.submitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(4 * time.Second)
	teacher.process.Kill()
	tablet.submitRequest(makeDraw(1, 0, 4))
	c.joinScheduledClass(link.RoleTeacher, "teacher")
	c.RunFor(11 * time.Second)
	c.setFloorCutOff(false)
	c.waitUntil("the student has the stroke", 8*time.Second, func() bool { return student.state.Board.FindVisibleStroke(0, 1) != nil })
}

func TestRejoinedTeachersDrawDoesNotOvertakeAStartThatACoreCommits(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	teacher, student := c.joinScheduledClass(link.RoleTeacher, "teacher"), c.joinScheduledClass(link.RoleStudent, "student")
	c.RunFor(3 * time.Second)
	c.setFloorCutOff(true)
	teacher.submitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(3 * time.Second)
	teacher.process.Kill()
	teacher = c.joinScheduledClass(link.RoleTeacher, "teacher")
	c.RunFor(11 * time.Second)
	teacher.submitRequest(makeDraw(1, 0, 4))
	c.RunFor(time.Second)
	c.setFloorCutOff(false)
	c.waitUntil("the student has the stroke", 8*time.Second, func() bool { return student.state.Board.FindVisibleStroke(0, 1) != nil })
}
