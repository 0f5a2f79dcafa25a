package classtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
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
			if err := student.findMediaDuringRemoval(); !hasQuorum {
				knownbug.ExpectFailure(t, "K269", err)
			} else if err != nil {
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
			c.RunFor(10 * time.Second)
			student.waitUntilPlaying()
		})
	}
}

// The relay holds the answer for 3 s, and then dates it by its own clock.
func TestTimelyAnswerCountsAlthoughTheClockOfACutOffRelayJumps(t *testing.T) {
	for _, step := range []time.Duration{0, time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			student := c.joinAt("student", firstRelay)
			student.waitUntilPlaying()
			teacher.openQuiz(20 * time.Second)
			student.waitUntilQuizPhase(class.QuizOpen)
			c.RunFor(2 * time.Second)
			c.setPartition(true, c.processes[firstRelay], firstCore, secondCore, secondRelay)
			c.processes[firstRelay].StepClock(step)
			sequence := student.tapOption(correctChoice)
			c.RunFor(5 * time.Second)
			c.setPartition(false, c.processes[firstRelay], firstCore, secondCore, secondRelay)
			c.RunFor(20 * time.Second)
			var err error
			if answer := student.answers[sequence]; answer.Refusal == class.RefusalQuizClosed {
				err = errors.New("an answer 2 s into a quiz of 20 s is refused as late")
			} else if answer.Outcome != class.OutcomeAccepted {
				t.Fatalf("the answer has the outcome %d and the refusal %d", answer.Outcome, answer.Refusal)
			}
			if step != 0 {
				knownbug.ExpectFailure(t, "K317", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}
