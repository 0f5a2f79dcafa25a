package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func (p *person) findMediaDuringRemoval() error {
	if count := len(p.played) + len(p.shown); count > 0 {
		return fmt.Errorf("%s has got %d frames within the removal's minute", p.identity.User, count)
	}
	return nil
}

func TestRemovalKeepsItsMinuteThroughAStepInAPowerLossWithoutAClockFile(t *testing.T) {
	for name, hasQuorum := range map[string]bool{"with a quorum": true, "without a quorum": false} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, withWallClock)
			teacher.commitRequest(class.Request{Kind: class.RequestRemove, User: "student"})
			c.RunFor(4 * time.Second)
			c.stepClocksInPowerLoss(10*time.Minute, teacher)
			c.setFloorCutOff(!hasQuorum)
			c.join(link.RoleTeacher, "teacher", cleanLink)
			c.RunFor(10 * time.Second)
			c.setFloorCutOff(false)
			c.RunFor(5 * time.Second)
			student := c.join(link.RoleStudent, "student", cleanLink)
			c.RunFor(10 * time.Second)
			if err := student.findMediaDuringRemoval(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestWaitingStudentStaysRemovedThroughAJumpOfTheRelaysClock(t *testing.T) {
	for _, outage := range []time.Duration{0, 500 * time.Millisecond, 5 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			c, _, removed := removeStudent(t)
			removedAt := c.GetTime()
			c.joinAt("classmate", firstRelay).waitUntilPlaying()
			c.setFloorCutOff(true)
			c.RunFor(3 * time.Second)
			student := c.joinAt(removed.identity.User, firstRelay)
			c.RunFor(3 * time.Second)
			c.setPartition(outage > 0, c.processes[firstRelay], firstCore, secondCore, secondRelay)
			c.processes[firstRelay].StepClock(time.Hour)
			c.RunFor(outage)
			c.setPartition(false, c.processes[firstRelay], firstCore, secondCore, secondRelay)
			c.RunUntil(removedAt + class.RemovalDuration - time.Second)
			if err := student.findMediaDuringRemoval(); err != nil {
				t.Error(err)
			}
			student.failIf(student.state.Index != 0, "has the class's state within the removal's minute", student.state.Index)
			c.setFloorCutOff(false)
			c.RunFor(10 * time.Second)
			c.joinAt(removed.identity.User, firstRelay).waitUntilPlaying()
		})
	}
}

func TestTimelyAnswerCountsAlthoughTheClockOfACutOffRelayJumps(t *testing.T) {
	for name, test := range map[string]struct {
		step, outage time.Duration
		endsClass    bool
	}{
		"no jump":                  {outage: 5 * time.Second},
		"outage within the quiz":   {step: time.Minute, outage: 5 * time.Second},
		"outage beyond the reveal": {step: time.Minute, outage: 27 * time.Second},
		"outage over the timeout":  {step: time.Hour, outage: 70 * time.Second},
		"end of the class":         {step: time.Minute, outage: 15 * time.Second, endsClass: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			student := c.joinAt("student", firstRelay)
			student.waitUntilPlaying()
			teacher.openQuiz(20 * time.Second)
			student.waitUntilQuizPhase(class.QuizOpen)
			c.RunFor(2 * time.Second)
			c.setPartition(true, c.processes[firstRelay], firstCore, secondCore, secondRelay)
			c.processes[firstRelay].StepClock(test.step)
			sequence := student.tapOption(correctChoice)
			if c.RunFor(time.Second); test.endsClass {
				c.gateway.Call(func(now timeline.Instant) {
					c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
				})
			}
			c.RunFor(test.outage)
			c.setPartition(false, c.processes[firstRelay], firstCore, secondCore, secondRelay)
			c.RunFor(20 * time.Second)
			student.requireOutcome(sequence, 0)
		})
	}
}

// A step of a minute also ends the relay's connections, so the student who stays starts a visit while the clock is wrong.
func TestVisitKeepsItsDatesAlthoughTheClockOfACutOffRelayJumps(t *testing.T) {
	for _, step := range []time.Duration{0, 5 * time.Second, time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			c, _ := startClass(t, withWallClock)
			joinedAt := c.GetTime()
			c.joinAt("stayer", firstRelay)
			leaver := c.joinAt("leaver", firstRelay)
			c.RunFor(10 * time.Second)
			c.setPartition(true, c.processes[firstRelay], firstCore, secondCore, secondRelay)
			c.processes[firstRelay].StepClock(step)
			c.RunFor(time.Second)
			leaver.host.Call(leaver.Close)
			expected := map[class.UserID]time.Duration{"leaver": c.GetTime() - joinedAt}
			c.RunFor(5 * time.Second)
			c.setPartition(false, c.processes[firstRelay], firstCore, secondCore, secondRelay)
			c.RunFor(20 * time.Second)
			expected["stayer"] = c.GetTime() - joinedAt
			c.gateway.Call(func(now timeline.Instant) {
				c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
			})
			c.RunFor(10 * time.Second)
			page := c.readAttendancePage()
			if len(page.Students) != len(expected) || (len(page.Gaps) > 0) != (step > 0) {
				t.Fatalf("the students are %+v and the gaps %v, expected 2 and a gap only after a step", page.Students, page.Gaps)
			}
			for _, student := range page.Students {
				var err error
				if (student.Attended - expected[student.User]).Abs() > 3*attendanceTolerance {
					err = fmt.Errorf("%s has attended %v, expected %v", student.User, student.Attended, expected[student.User])
				}
				if student.User == "leaver" && step == 5*time.Second {
					knownbug.ExpectFailure(t, "K317", err)
				} else if err != nil {
					t.Error(err)
				}
			}
		})
	}
}

// idleRemoval is a removal after which the teacher leaves. Its times count from the removal.
type idleRemoval struct {
	// The wall clocks step by step at stepDelay, and the teacher returns at absence.
	step, stepDelay, absence time.Duration
	// hasOutage restarts the cores at the teacher's return, and cuts floor control off for 6 s.
	hasOutage bool
}

// joinAfterIdleRemoval returns the removed student, who has joined 9 s after the teacher's return.
func joinAfterIdleRemoval(t *testing.T, test idleRemoval) (student *person, removedAt time.Duration) {
	c, teacher := startClass(t, clusterOptions{startUnixSeconds: withWallClock.startUnixSeconds, hasCoreDisks: true})
	c.RunFor(15 * time.Second)
	teacher.commitRequest(class.Request{Kind: class.RequestRemove, User: "student"})
	removedAt = c.GetTime()
	teacher.host.Call(teacher.Close)
	c.RunUntil(removedAt + test.stepDelay)
	c.wallClockStep, c.floorClockStep = test.step, test.step
	c.RunUntil(removedAt + test.absence)
	if test.hasOutage {
		c.restartNodes(firstCore, secondCore)
	}
	c.setFloorCutOff(test.hasOutage)
	c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(6 * time.Second)
	c.setFloorCutOff(false)
	c.RunFor(3 * time.Second)
	return c.join(link.RoleStudent, "student", cleanLink), removedAt
}

func TestRemovalKeepsItsMinuteThroughAStepInAnIdleClassWithoutAQuorum(t *testing.T) {
	student, removedAt := joinAfterIdleRemoval(t,
		idleRemoval{step: 10 * time.Minute, stepDelay: 39 * time.Second, absence: 40 * time.Second, hasOutage: true})
	student.cluster.RunUntil(removedAt + class.RemovalDuration - time.Second)
	if err := student.findMediaDuringRemoval(); err != nil {
		t.Error(err)
	}
	student.cluster.RunFor(class.RemovalDuration)
	student.cluster.join(link.RoleStudent, "student", cleanLink).waitUntilPlaying()
}

func TestRemovalKeepsItsMinuteThroughASmallStepInAnIdleClass(t *testing.T) {
	for _, step := range []time.Duration{0, time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			student, removedAt := joinAfterIdleRemoval(t, idleRemoval{step: step, stepDelay: 39 * time.Second, absence: 40 * time.Second})
			c := student.cluster
			c.RunUntil(removedAt + class.RemovalDuration - 2*time.Second)
			student = c.join(link.RoleStudent, "student", cleanLink)
			c.RunUntil(removedAt + class.RemovalDuration - 200*time.Millisecond)
			if err := student.findMediaDuringRemoval(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestRemovalKeepsItsMinuteThroughAStepBeforeAnybodyHasAttended(t *testing.T) {
	const step = 10 * time.Minute
	c := startCluster(t, withWallClock)
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestRemove, User: "student"}, func(error) {})
	})
	c.pollUntilSettled(5 * time.Second)
	c.RunFor(35 * time.Second)
	c.wallClockStep, c.floorClockStep = step, step
	c.RunFor(5 * time.Second)
	c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(5 * time.Second)
	if err := student.findMediaDuringRemoval(); err != nil {
		t.Error(err)
	}
}

func TestRemovalIsNotRepeatedAfterABreakThatEndsInAnOutage(t *testing.T) {
	for _, hasOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("hasOutage ", hasOutage), func(t *testing.T) {
			student, _ := joinAfterIdleRemoval(t, idleRemoval{absence: 2 * time.Minute, hasOutage: hasOutage})
			student.cluster.RunFor(5 * time.Second)
			if len(student.played) == 0 {
				t.Error("the student hears nothing over two minutes after the removal")
			}
		})
	}
}

func TestRemovalIsNotRepeatedByACoreThatStoppedAsTheTeacherLeft(t *testing.T) {
	c, teacher, student := removeStudent(t)
	c.RunFor(2 * time.Second)
	teacher.process.Kill()
	c.processes[firstCore].Kill()
	c.RunFor(2 * time.Minute)
	c.restartNodes(firstCore)
	c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(5 * time.Second)
	student = c.join(link.RoleStudent, student.identity.User, cleanLink)
	if c.RunFor(5 * time.Second); len(student.played) == 0 {
		t.Error("the student hears nothing over two minutes after the removal")
	}
}

func TestRemovalKeepsItsMinuteThroughAStepWhileAnInterruptedCoreIsDown(t *testing.T) {
	for _, step := range []time.Duration{time.Second, 10 * time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			c, teacher, student := removeStudent(t)
			removedAt := c.GetTime()
			c.RunFor(2 * time.Second)
			teacher.process.Kill()
			c.processes[firstCore].Kill()
			c.RunFor(10 * time.Second)
			c.wallClockStep, c.floorClockStep = step, step
			c.RunUntil(removedAt + 50*time.Second)
			c.restartNodes(firstCore)
			c.join(link.RoleTeacher, "teacher", cleanLink)
			c.RunUntil(removedAt + class.RemovalDuration - 2*time.Second)
			student = c.join(link.RoleStudent, student.identity.User, cleanLink)
			c.RunUntil(removedAt + class.RemovalDuration - 200*time.Millisecond)
			if err := student.findMediaDuringRemoval(); err != nil {
				t.Error(err)
			}
		})
	}
}
