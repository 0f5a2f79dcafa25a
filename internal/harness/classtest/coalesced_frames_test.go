package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func (c *cluster) joinCoalescingStudent(user class.UserID) *person {
	student := c.joinWithConfig(link.RoleStudent, user, cleanLink,
		participant.Config{Relays: []link.NodeID{firstRelay, secondRelay}, CoalescesFrames: true})
	student.waitUntilPlaying()
	return student
}

// recordOutputTimes returns the map in which p records when it plays or shows each frame from now on.
func (p *person) recordOutputTimes() map[frameID]time.Duration {
	times := map[frameID]time.Duration{}
	p.observeFrame = func(frame *wire.Frame) { times[frameID{frame.Stream, frame.Sequence}] = p.cluster.GetTime() }
	return times
}

func TestCoalescingViewerPlaysEveryFrameAtMostOneAudioFrameLater(t *testing.T) {
	const duration, clockTolerance = 4 * time.Second, 3 * time.Millisecond
	c, teacher := startClass(t, clusterOptions{})
	startSpeaker(c, teacher)
	exact, coalescing := c.joinStudents(1, cleanLink)[0], c.joinCoalescingStudent("coalescing")
	c.RunFor(5 * time.Second)
	exactTimes, coalescedTimes := exact.recordOutputTimes(), coalescing.recordOutputTimes()
	c.RunFor(100 * time.Millisecond)
	clear(exactTimes)
	c.RunFor(duration)
	exact.observeFrame = nil
	c.RunFor(100 * time.Millisecond)

	distinctTimes := map[time.Duration]bool{}
	for id, exactTime := range exactTimes {
		maxLateness := wire.AudioFrameDuration + clockTolerance
		if id.stream.Slot == class.TeacherSlot && id.stream.Track == wire.TrackAudio {
			maxLateness = clockTolerance
		}
		if lateness := coalescedTimes[id] - exactTime; lateness < -clockTolerance || lateness > maxLateness {
			t.Fatalf("frame %+v played %v later than without CoalescesFrames, expected at most %v", id, lateness, maxLateness)
		}
		distinctTimes[coalescedTimes[id]] = true
	}
	if frameCount := int(duration / wire.AudioFrameDuration); len(exactTimes) < 3*frameCount-3 || len(distinctTimes) > frameCount*5/4 {
		t.Errorf("%d frames played at %d times, expected %d at about %d", len(exactTimes), len(distinctTimes), 3*frameCount, frameCount)
	}
}

// The load generator's audience sets CoalescesFrames.
func TestGeneratorsViewerPlaysWhenARealOneDoes(t *testing.T) {
	const clockTolerance = 3 * time.Millisecond
	c, teacher := startClass(t, clusterOptions{})
	startSpeaker(c, teacher)
	exact, coalescing := c.joinStudents(1, cleanLink)[0], c.joinCoalescingStudent("coalescing")
	c.RunFor(5 * time.Second)
	exactTimes, coalescedTimes := exact.recordOutputTimes(), coalescing.recordOutputTimes()
	if c.RunFor(time.Second); len(exactTimes) == 0 || len(coalescedTimes) == 0 {
		t.Fatalf("%d and %d frames played, expected some at both viewers", len(exactTimes), len(coalescedTimes))
	}
	var err error
	for id, coalescedTime := range coalescedTimes {
		if exactTime, isPlayed := exactTimes[id]; isPlayed && coalescedTime-exactTime > clockTolerance {
			err = fmt.Errorf("frame %+v played %v late, expected at most %v", id, coalescedTime-exactTime, clockTolerance)
		}
	}
	knownbug.ExpectFailure(t, "K60", err)
}

func TestCoalescingViewerFailsOverAsSoonAsAnyOther(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	exact, coalescing := c.joinStudents(1, cleanLink)[0], c.joinCoalescingStudent("coalescing")
	c.RunFor(8 * time.Second)
	if deadline := coalescing.GetNetworkDeadline(); deadline == 0 || deadline == timeline.Never {
		t.Fatalf("GetNetworkDeadline() = %d, expected the end of a steady period", deadline)
	}
	c.processes[firstRelay].Kill()
	c.waitUntil("the exact viewer has moved", time.Second, func() bool { return exact.getNode() == secondRelay })
	// The last heartbeats of the two are up to one tick apart.
	c.waitUntil("the coalescing viewer has moved", wire.LongTick, func() bool { return coalescing.getNode() == secondRelay })
	coalescing.checkHears(teacher)
	coalescing.checkNoTeacherAudioLost()
	teacher.promoteStudent(coalescing)
	teacher.checkHears(coalescing)
}
