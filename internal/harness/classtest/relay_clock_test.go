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
	"zuhra.academy/classroom/internal/wire"
)

// getClassOffset returns the class time of r less the time of the simulation.
func (r *rawClient) getClassOffset() time.Duration {
	return r.upstream.Clock.GetClassTime(r.host.GetInstant()).Sub(0) - r.cluster.GetTime()
}

func TestRelayStepsNoParentsClockWithoutACoresSignature(t *testing.T) {
	for name, parent := range map[string]link.NodeID{"first core": firstCore, "second core": secondCore, "relay": firstRelay} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, clusterOptions{})
			viewer, observer, intruder := c.joinAt("viewer", firstRelay), c.addObserver(), c.startIntruder(link.RoleNode, c.route, parent)
			viewer.waitUntilPlaying()
			c.RunFor(2 * time.Second)
			offset := observer.getClassOffset()
			for index, lead := range []time.Duration{time.Second, 10 * time.Second, time.Hour} {
				claimed := timeline.ClassTime(0).Add(c.GetTime() + offset + lead)
				forged := wire.NewClockAttestation(claimed)
				forged.Signature = c.signWithRelayKey(wire.AppendAttestation(nil, &forged))
				intruder.sendControlChunk(wire.AppendAttestation(nil, &forged))
				subscription := wire.Subscription{Version: uint32(100 + index), Active: true, Clock: claimed}
				intruder.sendControlChunk(wire.AppendSubscription(nil, &subscription))
				c.RunFor(time.Second)
				if step := observer.getClassOffset() - offset; step.Abs() > 20*time.Millisecond {
					t.Fatalf("a claim of %v has moved the class clock by %v", lead, step)
				}
			}
			viewer.checkNoTeacherAudioLost()
		})
	}
}

func TestRelayCannotStepTheClockOfATeacherWhoSearchesForCores(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	observer := connectRaw(c.addClient(link.RoleStudent, "observer", cleanLink), secondRelay)
	c.joinAt("viewer", firstRelay)
	c.RunFor(2 * time.Second)
	offset := observer.getClassOffset()
	c.setPartition(true, c.processes[firstRelay], firstCore, secondCore, secondRelay)
	c.processes[firstRelay].StepClock(time.Hour)
	c.setPartition(true, teacher.process, firstCore, secondCore)
	c.RunFor(8 * time.Second)
	c.setPartition(false, teacher.process, firstCore, secondCore)
	c.RunFor(5 * time.Second)
	if step := observer.getClassOffset() - offset; step.Abs() > timeline.StepThreshold {
		t.Errorf("the class clock has stepped by %v", step)
	}
}

func TestJumpOfARelaysClockReachesNeitherTheOtherRelayNorTheAttendance(t *testing.T) {
	for _, step := range []time.Duration{700 * time.Millisecond, 4 * time.Second, time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			c, teacher := startClass(t, withWallClock)
			joinedAt := c.GetTime()
			own, other := c.joinAt("own", firstRelay), c.joinAt("other", secondRelay)
			own.allowsEarlyStamps = true
			c.RunFor(30 * time.Second)
			c.processes[firstRelay].StepClock(step)
			c.RunFor(3 * time.Second)
			own.checkHears(teacher)
			c.RunFor(30 * time.Second)
			other.checkNoTeacherAudioLost()
			duration := c.GetTime() - joinedAt
			c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"own": duration, "other": duration})
		})
	}
}

func TestRelayDatesAnAnswerOnlyAfterItsClockHasSteppedBack(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinAt("student", firstRelay)
	student.waitUntilPlaying()
	teacher.openQuiz(5 * time.Second)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.RunFor(2 * time.Second)
	c.setPartition(true, c.processes[firstRelay], firstCore, secondCore, secondRelay)
	c.processes[firstRelay].StepClock(5800 * time.Millisecond)
	sequence := student.tapOption(correctChoice)
	c.RunFor(500 * time.Millisecond)
	c.setPartition(false, c.processes[firstRelay], firstCore, secondCore, secondRelay)
	student.requireOutcome(sequence, 0)
}

func TestLateRelayProvesAnEarlierTimelineToRestartedCores(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{age: time.Hour})
	viewer := c.joinAt("viewer", firstRelay)
	// The stamp of the last event is then no useful bound.
	c.RunFor(20 * time.Second)
	lastCapture := viewer.played[len(viewer.played)-1].Capture
	teacher.process.Kill()
	c.wallClockStep = -10 * time.Minute
	setRelaysCutOff := func(isCutOff bool) {
		c.setPartition(isCutOff, c.processes[firstRelay], firstCore, secondCore)
		c.setPartition(isCutOff, c.processes[secondRelay], firstCore, secondCore)
	}
	c.restartNodes(firstCore, secondCore)
	c.setFloorCutOff(true)
	setRelaysCutOff(true)
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	setRelaysCutOff(false)
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher)
	if capture := viewer.played[len(viewer.played)-1].Capture; capture <= lastCapture {
		t.Errorf("the lesson goes on %v before its last frame", lastCapture.Sub(capture))
	}
}

func TestRelayCannotStartTheClockOfRestartedCoresAhead(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	observer := c.addObserver()
	c.RunFor(2 * time.Second)
	offset := observer.getClassOffset()
	teacher.process.Kill()
	c.processes[secondCore].Kill()
	c.restartNodes(firstCore)
	intruder := c.startIntruder(link.RoleNode, c.route, firstCore)
	intruder.upstream.IsClockSource = true
	intruder.host.Call(func(now timeline.Instant) {
		intruder.upstream.Clock.Adjust(now, c.GetTime()+offset+time.Hour-now.Sub(0))
	})
	c.RunFor(10 * time.Second)
	step := observer.getClassOffset() - offset
	if step > time.Minute+time.Second {
		t.Errorf("the class clock has stepped by %v, expected at most a minute", step)
	}
	var err error
	if step > timeline.StepThreshold {
		err = fmt.Errorf("the class clock has stepped by %v", step)
	}
	knownbug.ExpectFailure(t, "K115", err)
}

func TestRequestsAfterARelaysPauseCountAlthoughTheClassEndsBeforeItsNextHeartbeat(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinAt("student", firstRelay)
	student.waitUntilPlaying()
	teacher.openQuiz(time.Minute)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.RunFor(2 * time.Second)
	relays := []link.NodeID{firstRelay, secondRelay}
	for _, relay := range relays {
		c.setPartition(true, c.processes[relay], firstCore, secondCore)
		c.processes[relay].Pause()
	}
	c.RunFor(700 * time.Millisecond)
	for _, relay := range relays {
		c.processes[relay].Resume()
	}
	c.RunFor(500 * time.Millisecond)
	answer, question := student.tapOption(correctChoice), student.submitRequest(class.Request{Kind: class.RequestAskQuestion, Text: "Why?"})
	c.RunFor(500 * time.Millisecond)
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
	})
	c.RunFor(5 * time.Second)
	student.requireOutcome(answer, 0)
	student.requireOutcome(question, 0)
}
