package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func (p *person) waitUntilAudience(viewerCount, onTimeCount uint32) {
	p.cluster.t.Helper()
	p.cluster.waitUntil(fmt.Sprintf("%d of %d viewers hear on time", onTimeCount, viewerCount), 15*time.Second, func() bool {
		status := p.readStatus()
		return status.ViewerCount == viewerCount && status.OnTimeCount == onTimeCount
	})
}

func TestTeacherSeesEveryViewerOnce(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	students := c.joinStudents(4, cleanLink)
	c.joinWithConfig(link.RoleStudent, "other relay", cleanLink, participant.Config{Relays: []link.NodeID{secondRelay, firstRelay}})
	teacher.promoteStudent(students[0])
	c.RunFor(10 * time.Second)
	teacher.waitUntilAudience(5, 5)

	// This link is narrower than the audio.
	students[1].link.SetProfile(c.GetTime(),
		netem.Profile{
			Up: cleanLink, Down: netem.Params{Delay: 15 * time.Millisecond, BitsPerSecond: 12_000, QueueDepth: 100 * time.Millisecond},
		})
	teacher.waitUntilAudience(5, 4)
	students[1].process.Kill()
	teacher.waitUntilAudience(4, 4)

	c.processes[firstRelay].Kill()
	c.processes[firstCore].Kill()
	c.RunFor(10 * time.Second)
	teacher.waitUntilAudience(4, 4)
	if status := students[2].readStatus(); status.ViewerCount != 0 {
		t.Errorf("a student was sent the count %d", status.ViewerCount)
	}
}

func TestStudentIsOnTimeOnlyIfTheRelaysPathLetsAudioPlay(t *testing.T) {
	for name, test := range map[string]struct {
		delay, audioLag                      time.Duration
		isTeacherSilent, isOnTime, isOpenBug bool
	}{
		"playable delay":     {delay: 850 * time.Millisecond, isOnTime: true},
		"silent teacher":     {delay: 850 * time.Millisecond, isTeacherSilent: true, isOnTime: true},
		"only audio is late": {delay: 850 * time.Millisecond, audioLag: 135 * time.Millisecond, isOpenBug: true},
		"heartbeats too":     {delay: 1200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			teacher.audioLag = test.audioLag
			student := c.joinAt("student", firstRelay)
			c.RunFor(5 * time.Second)
			teacher.isAudioPaused = test.isTeacherSilent
			for _, node := range []link.NodeID{firstCore, secondCore, secondRelay} {
				c.GetNodePath(node, firstRelay).SetParams(c.GetTime(), netem.Params{Delay: test.delay})
			}
			c.RunFor(20 * time.Second)
			playedCount := len(student.played)
			c.RunFor(4 * time.Second)
			status := teacher.readStatus()
			hasHeard := len(student.played) > playedCount
			if hasHeard != (test.isOnTime && !test.isTeacherSilent) || status.ViewerCount != 1 {
				t.Fatalf("hasHeard = %v and ViewerCount = %d", hasHeard, status.ViewerCount)
			}
			var err error
			if (status.OnTimeCount == 1) != test.isOnTime {
				err = fmt.Errorf("OnTimeCount = %d, but isOnTime = %v", status.OnTimeCount, test.isOnTime)
			}
			if test.isOpenBug {
				knownbug.ExpectFailure(t, "K358", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAbsentTeacherMakesNoStudentLate(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.joinAt("student", firstRelay)
	c.RunFor(5 * time.Second)
	teacher.process.Kill()
	c.RunFor(20 * time.Second)
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	for range 100 {
		c.RunFor(100 * time.Millisecond)
		if status := teacher.readStatus(); status.OnTimeCount != status.ViewerCount {
			t.Fatalf("at %v, OnTimeCount = %d and ViewerCount = %d", c.GetTime(), status.OnTimeCount, status.ViewerCount)
		}
	}
	teacher.waitUntilAudience(1, 1)
}

func TestAudienceCountIsExactWhileViewersFailOver(t *testing.T) {
	for name, failNode := range map[string]func(c *cluster){
		"relay dies":          func(c *cluster) { c.processes[firstRelay].Kill() },
		"relay hears nobody":  func(c *cluster) { c.processes[firstRelay].SetClientLoss(0, 1) },
		"teacher's core dies": func(c *cluster) { c.processes[firstCore].Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			c.joinStudents(4, cleanLink)
			c.RunFor(5 * time.Second)
			failNode(c)
			for range 400 {
				if c.RunFor(20 * time.Millisecond); teacher.readStatus().ViewerCount != 4 {
					t.Fatalf("at %v the teacher counts %d of 4 viewers", c.GetTime(), teacher.readStatus().ViewerCount)
				}
			}
		})
	}
}

func TestClassWideChangesCauseNoReconnect(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	viewers := c.joinStudents(4, cleanLink)
	other, _ := startSpeaker(c, teacher)
	c.RunFor(time.Second)
	dialCounts, playedCounts := make([]int, len(viewers)), make([]int, len(viewers))
	for _, viewer := range viewers {
		viewer.commitRequest(class.Request{Kind: class.RequestRaiseHand})
	}
	// The raised hands make the students dial the cores, one after another, and each also dials a standby.
	c.RunFor(5 * time.Second)
	for index, viewer := range viewers {
		dialCounts[index], playedCounts[index] = viewer.network.dialCount, len(viewer.played)
	}
	teacher.setMuted(speaker, true)
	teacher.setMuted(other, true)
	for _, request := range []class.Request{
		makeDraw(1, 0, 5),
		{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardClear}},
		{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: 7}},
		{Kind: class.RequestLowerAllHands},
		{Kind: class.RequestDemote, User: speaker.identity.User},
		{Kind: class.RequestBan, User: other.identity.User},
	} {
		teacher.commitRequest(request)
	}
	// The camera goes off and comes back with more layers, and the tickets are renewed meanwhile.
	teacher.layerCount = 0
	c.RunFor(5 * time.Second)
	teacher.layerCount = wire.LayerCount
	c.RunFor(60 * time.Second)
	for index, viewer := range viewers {
		if count := viewer.network.dialCount; count != dialCounts[index] || count == 0 || viewer.state.Index != teacher.state.Index {
			t.Errorf("%s dialed %d times, %d before the changes, and is at event %d of %d", viewer.identity.User, count, dialCounts[index],
				viewer.state.Index, teacher.state.Index)
		}
		var previous uint32
		for _, frame := range viewer.played[playedCounts[index]:] {
			if frame.Stream.Slot == class.TeacherSlot {
				viewer.failIf(previous != 0 && frame.Sequence != previous+1, "gap in the teacher's audio", frame)
				previous = frame.Sequence
			}
		}
	}
}

// measureViewerTraffic returns the bytes to and from one viewer while a class of viewerCount joins and
// raises its hands. A node below the viewer's relay stands for the subtree that holds the others, and
// their hands enter floor control as that subtree's relays would send them.
func measureViewerTraffic(t *testing.T, viewerCount int) (downSize, upSize uint64) {
	c := startSerialCluster(t, clusterOptions{})
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	teacher.layerCount = 0
	teacher.waitUntilPlaying()
	viewer := c.joinStudents(1, cleanLink)[0]
	subtree, floorClient := c.connectSubtree(firstRelay)
	c.RunFor(2 * time.Second)
	down, up := viewer.link.Down.GetStats().SentBytes, viewer.link.Up.GetStats().SentBytes
	const stepCount = 100
	for step := range stepCount {
		count := uint32((viewerCount - 1) * (step + 1) / stepCount)
		subtree.host.Call(func(timeline.Instant) {
			subtree.upstream.ReportState(subtree.source, wire.Audience{ViewerCount: count, OnTimeCount: count}, false)
		})
		floorClient.raiseHands((viewerCount-1)*step/stepCount, int(count))
		c.RunFor(50 * time.Millisecond)
	}
	viewer.commitRequest(class.Request{Kind: class.RequestRaiseHand})
	c.RunFor(2 * time.Second)
	if hands, viewers := viewer.readStatus().HandCount, teacher.readStatus().ViewerCount; int(hands) != viewerCount ||
		int(viewers) != viewerCount {
		t.Errorf("%d hands and %d viewers were counted, expected %d", hands, viewers, viewerCount)
	}
	return viewer.link.Down.GetStats().SentBytes - down, viewer.link.Up.GetStats().SentBytes - up
}

func TestPerViewerTrafficIsFlatFrom300To30000Viewers(t *testing.T) {
	t.Parallel()
	smallDown, smallUp := measureViewerTraffic(t, 300)
	largeDown, largeUp := measureViewerTraffic(t, 30_000)
	t.Logf("bytes to and from a viewer: %d and %d among 300, %d and %d among 30,000", smallDown, smallUp, largeDown, largeUp)
	// The hand count in each heartbeat takes one more byte.
	if largeDown > smallDown+smallDown/100 || largeUp > smallUp+smallUp/100 {
		t.Error("the traffic grew by more than 1%")
	}
}
