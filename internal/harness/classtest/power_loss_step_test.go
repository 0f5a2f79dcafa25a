package classtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// stepClocksInPowerLoss ends people's sessions, and restarts every node with its wall clock moved by step.
func (c *cluster) stepClocksInPowerLoss(step time.Duration, people ...*person) {
	for _, p := range people {
		p.process.Kill()
	}
	c.wallClockStep, c.floorClockStep = step, step
	c.restartNodes(floorNode, firstCore, secondCore, firstRelay, secondRelay)
}

func TestQuizKeepsItsDurationThroughAStepInAPowerLoss(t *testing.T) {
	const duration = 45 * time.Second
	for _, step := range []time.Duration{50 * time.Second, 10 * time.Minute} {
		for _, floorDelay := range []time.Duration{0, 8 * time.Second} {
			for _, hasCoreDisks := range []bool{false, true} {
				t.Run(fmt.Sprint(step, " ", floorDelay, " ", hasCoreDisks), func(t *testing.T) {
					options := withWallClock
					options.hasCoreDisks = hasCoreDisks
					c, teacher := startClass(t, options)
					student := c.joinStudents(1, cleanLink)[0]
					teacher.openQuiz(duration)
					closeTime := c.GetTime() + duration
					c.RunFor(4 * time.Second)
					c.stepClocksInPowerLoss(step, teacher, student)
					c.setFloorCutOff(true)
					c.join(link.RoleTeacher, "teacher", cleanLink)
					student = c.join(link.RoleStudent, student.identity.User, cleanLink)
					c.RunFor(floorDelay)
					c.setFloorCutOff(false)
					c.RunUntil(closeTime - time.Second)
					student.requireOutcome(student.tapOption(correctChoice), 0)
					c.waitUntil("the reveal", 30*time.Second, func() bool { return student.state.Prompts.Quiz.Phase == class.QuizRevealed })
				})
			}
		}
	}
}

// removeStudent returns a class with core disks, whose teacher has just removed the student.
func removeStudent(t *testing.T) (c *cluster, teacher, student *person) {
	c, teacher = startClass(t, clusterOptions{startUnixSeconds: withWallClock.startUnixSeconds, hasCoreDisks: true})
	student = c.joinStudents(1, cleanLink)[0]
	teacher.commitRequest(class.Request{Kind: class.RequestRemove, User: student.identity.User})
	student.waitUntilDismissed(wire.DismissalRemoved)
	return c, teacher, student
}

func TestRemovalKeepsItsMinuteThroughAStepOfTheClassClock(t *testing.T) {
	for name, stepClock := range map[string]func(c *cluster, teacher *person){
		"a core":  func(c *cluster, _ *person) { c.processes[secondCore].StepClock(40 * time.Second) },
		"a relay": func(c *cluster, _ *person) { c.processes[firstRelay].StepClock(time.Hour) },
		"a power loss": func(c *cluster, teacher *person) {
			c.stepClocksInPowerLoss(10*time.Minute, teacher)
			c.join(link.RoleTeacher, "teacher", cleanLink)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher, student := removeStudent(t)
			stepClock(c, teacher)
			c.RunFor(50 * time.Second)
			c.join(link.RoleStudent, student.identity.User, cleanLink).waitUntilDismissed(wire.DismissalRemoved)
			c.RunFor(20 * time.Second)
			c.join(link.RoleStudent, student.identity.User, cleanLink).waitUntilPlaying()
		})
	}
}

func TestRemovalIsNotRepeatedAfterTheClassWasIdle(t *testing.T) {
	c, teacher, student := removeStudent(t)
	teacher.process.Kill()
	c.RunFor(3 * time.Minute)
	c.restartNodes(firstCore, secondCore)
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(5 * time.Second)
	student = c.join(link.RoleStudent, student.identity.User, cleanLink)
	student.waitUntilPlaying()
	student.checkHears(teacher)
}

func TestRemovalKeepsItsMinuteThroughAStepWhileTheClassIsIdle(t *testing.T) {
	for name, test := range map[string]struct {
		// The wall clocks step by step after stepDelay, or before the removal if that is negative. The teacher returns after absence.
		step, stepDelay, absence time.Duration
		isAdmitted               bool
	}{
		"in the minute":         {10 * time.Minute, 40 * time.Second, 45 * time.Second, false},
		"before the removal":    {10 * time.Minute, -1, 45 * time.Second, false},
		"a minute before":       {10 * time.Minute, 40 * time.Second, 2 * time.Minute, true},
		"no step in the minute": {0, 0, 45 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{startUnixSeconds: withWallClock.startUnixSeconds, hasCoreDisks: true})
			if test.stepDelay < 0 {
				c.wallClockStep, c.floorClockStep = test.step, test.step
			}
			c.RunFor(15 * time.Second)
			teacher.commitRequest(class.Request{Kind: class.RequestRemove, User: "student"})
			removedAt := c.GetTime()
			teacher.host.Call(teacher.Close)
			c.RunUntil(removedAt + max(test.stepDelay, 0))
			c.wallClockStep, c.floorClockStep = test.step, test.step
			c.RunUntil(removedAt + test.absence)
			c.join(link.RoleTeacher, "teacher", cleanLink)
			c.RunFor(3 * time.Second)
			student := c.join(link.RoleStudent, "student", cleanLink)
			if c.RunFor(5 * time.Second); (len(student.played) > 0) != test.isAdmitted {
				t.Errorf("the student has played %d frames, with isAdmitted = %t", len(student.played), test.isAdmitted)
			}
			if c.RunFor(10 * time.Second); test.step == 0 {
				c.join(link.RoleStudent, "student", cleanLink).waitUntilPlaying()
			}
		})
	}
}

func TestRemovalIsNotRepeatedByACoreThatWasDownDuringABreak(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{startUnixSeconds: withWallClock.startUnixSeconds, hasCoreDisks: true})
	c.RunFor(3 * time.Second)
	c.processes[firstCore].Kill()
	c.RunFor(10 * time.Second)
	teacher.commitRequest(class.Request{Kind: class.RequestRemove, User: "student"})
	teacher.process.Kill()
	c.RunFor(90 * time.Second)
	c.restartNodes(firstCore)
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(5 * time.Second)
	student := c.join(link.RoleStudent, "student", cleanLink)
	student.waitUntilPlaying()
	student.checkHears(teacher)
}

// checkRemovalWithoutAQuorum returns an error if the removed student gets media early after stepClock.
func checkRemovalWithoutAQuorum(t *testing.T, stepClock func(c *cluster)) (err error) {
	c, _, student := removeStudent(t)
	removedAt := c.GetTime()
	c.setFloorCutOff(true)
	stepClock(c)
	c.setFloorCutOff(true)
	c.RunFor(5 * time.Second)
	student = c.join(link.RoleStudent, student.identity.User, cleanLink)
	if c.RunUntil(removedAt + class.RemovalDuration - time.Second); len(student.played)+len(student.shown) > 0 {
		err = errors.New("the student attends within the removal's minute")
	}
	c.setFloorCutOff(false)
	c.RunFor(10 * time.Second)
	c.join(link.RoleStudent, student.identity.User, cleanLink).waitUntilPlaying()
	return err
}

func (c *cluster) stepOnlyCore() {
	c.processes[secondCore].Kill()
	c.processes[firstCore].StepClock(10 * time.Minute)
}

func TestRemovalKeepsItsMinuteThroughAStepWithoutAQuorum(t *testing.T) {
	stepCore := func(c *cluster) { c.processes[secondCore].StepClock(10 * time.Minute) }
	for name, stepClock := range map[string]func(c *cluster){
		"no step": func(*cluster) {},
		"a core":  stepCore,
		"a relay": func(c *cluster) { c.processes[firstRelay].StepClock(time.Hour) },
		"the only core, with an audience": func(c *cluster) {
			c.joinStudents(2, cleanLink)
			c.RunFor(3 * time.Second)
			c.stepOnlyCore()
		},
		"two steps": func(c *cluster) {
			stepCore(c)
			c.RunFor(2 * time.Second)
			c.processes[firstCore].StepClock(10 * time.Minute)
		},
		"a core, before the relays restart": func(c *cluster) {
			stepCore(c)
			c.restartNodes(firstRelay, secondRelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := checkRemovalWithoutAQuorum(t, stepClock); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNewRelayKeepsARemovalThroughAStepOfTheOnlyCore(t *testing.T) {
	if err := checkRemovalWithoutAQuorum(t, func(c *cluster) {
		c.stepOnlyCore()
		c.restartNodes(firstRelay, secondRelay)
	}); err != nil {
		t.Error(err)
	}
}

func TestAttendanceKeepsOneClockThroughAStepBackInAPowerLoss(t *testing.T) {
	c, teacher := startClass(t, withWallClock)
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(attendance.MaxReportDelay)
	c.stepClocksInPowerLoss(-10*time.Minute, teacher, student)
	c.join(link.RoleTeacher, "teacher", cleanLink)
	student = c.join(link.RoleStudent, student.identity.User, cleanLink)
	c.RunFor(time.Minute)
	student.host.Call(student.Close)
	expected := c.GetTime()
	c.RunFor(attendance.MaxReportDelay)
	// The class clock continues after a checkpoint, so it can lead by that interval.
	row := c.readAttendancePage().Students[0]
	if span := row.LeftAt.Sub(row.JoinedAt); (span - expected).Abs() > attendance.VisitCheckpointInterval+attendanceTolerance {
		t.Errorf("the student was last seen %v after the first join, expected %v", span, expected)
	}
}
