package classtest

import (
	"fmt"
	"math"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// The protocol has no keyframe request, so joiners must start from the relay's cache.
func TestJoinersGetVideoWithoutReachingTheTeacher(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.keyframeInterval = 100
	c.joinStudents(1, cleanLink)
	c.waitUntil("the second keyframe is a second old", 6*time.Second, func() bool { return teacher.tickCount >= 2*125 })
	measureDownlink := func(action func()) float64 {
		size, end := teacher.link.Down.GetStats().SentBytes, c.GetTime()+2*time.Second
		action()
		c.RunUntil(end)
		return float64(teacher.link.Down.GetStats().SentBytes - size)
	}
	var joiners []*person
	waveSize := measureDownlink(func() { joiners = c.joinStudents(20, cleanLink) })
	for _, joiner := range joiners {
		if len(joiner.shown) < 20 {
			t.Errorf("%s showed %d frames before the next keyframe", joiner.identity.User, len(joiner.shown))
		}
		joiner.process.Kill()
	}
	if quietSize := measureDownlink(func() {}); waveSize > 1.1*quietSize {
		t.Errorf("the teacher received %.0f bytes during the joins and %.0f afterwards", waveSize, quietSize)
	}
}

func TestHundredLayerSwitchesLoseNoFrameAndAddNoDelay(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.layerCount, teacher.keyframeInterval = wire.LayerCount, 4
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	firstDelay, first := viewer.GetStatus(viewer.host.GetInstant()).Delay, len(viewer.shown)
	for index := range 105 {
		viewer.host.Call(func(now timeline.Instant) {
			viewer.SetVideoPreference(now, participant.VideoPreference{LayerCount: 1 + index%wire.LayerCount})
		})
		c.RunFor(410 * time.Millisecond)
	}
	switchCount := 0
	for index := first; index < len(viewer.shown); index++ {
		previous, frame := viewer.shown[index-1], viewer.shown[index]
		if gap := frame.Capture.Sub(previous.Capture); gap > 60*time.Millisecond {
			t.Fatalf("gap of %v between %+v and %+v", gap, previous, frame)
		}
		if frame.Stream != previous.Stream {
			switchCount++
		}
	}
	if delay := viewer.GetStatus(viewer.host.GetInstant()).Delay; switchCount < 100 || delay > firstDelay+30*time.Millisecond {
		t.Errorf("after %d switches the delay is %v, from %v", switchCount, delay, firstDelay)
	}
}

// Packet and block numbers wrap in the tests of package stream, and SRTP's in those of transport.
func TestSequenceWrapAt40PercentLoss(t *testing.T) {
	const frameCount, countedCount = 600, 300
	c := startCluster(t, clusterOptions{})
	teacher := connectRaw(c.addClient(link.RoleTeacher, "teacher", cleanLink), firstCore)
	viewer := c.join(link.RoleStudent, "student", badLink)
	viewer.waitUntilPhase(participant.PhaseAudience)
	for index := range uint32(frameCount) {
		// The first claim opens epoch 1, and the watermarks keep it.
		teacher.host.Call(func(now timeline.Instant) {
			watermark := wire.Watermark{Epoch: 1, Time: teacher.upstream.Clock.GetClassTime(now)}
			stamps := wire.Stamps{Watermark: watermark, Recent: []wire.Stamp{{Index: 1, Time: 1}}}
			state := wire.StampingState{Stamps: stamps, Claim: wire.Stamp{Time: 1}}
			teacher.source.SendStampingState(now, false, &state)
		})
		frame := wire.Frame{EventIndex: 1, Sequence: index + math.MaxUint32 - (frameCount - countedCount/2)}
		teacher.sendFrame(frame, permittedMarker, 40)
		frame.Stream.Track, frame.ReferenceDistance = wire.GetVideoTrack(0), uint16(min(index%100, 1))
		teacher.sendFrame(frame, permittedMarker, 200)
		c.RunFor(wire.AudioFrameDuration)
	}
	c.RunFor(time.Second)
	countNearWrap := func(frames []wire.Frame) (count int) {
		for _, frame := range frames {
			if int32(frame.Sequence) >= -countedCount/2-1 {
				count++
			}
		}
		return count
	}
	if audioCount, videoCount := countNearWrap(viewer.played), countNearWrap(viewer.shown); audioCount < countedCount*99/100 ||
		videoCount < countedCount*9/10 {
		t.Errorf("of %d frames around the wrap, %d audio and %d video frames played", countedCount, audioCount, videoCount)
	}
}

// checkLesson draws for two seconds, and checks that viewer has the strokes, the audio and the video.
// The viewer itself checks their order.
func checkLesson(teacher, viewer *person) {
	c := teacher.cluster
	c.t.Helper()
	shownCount := len(viewer.shown)
	for end := c.GetTime() + 2*time.Second; c.GetTime() < end; {
		teacher.commitRequest(makeDraw(uint64(c.GetTime()), 0, 180))
		c.RunFor(100 * time.Millisecond)
	}
	viewer.checkHears(teacher)
	if !viewer.hasStateOf(teacher) || len(viewer.shown)-shownCount < 60 {
		c.t.Errorf("the viewer has event %d of %d and showed %d of 75 frames", viewer.state.Index, teacher.state.Index,
			len(viewer.shown)-shownCount)
	}
}

func TestOrderHoldsWhenTimesPass32Bits(t *testing.T) {
	for _, unit := range []time.Duration{time.Microsecond, time.Second / 48000, time.Millisecond} {
		t.Run(fmt.Sprint(unit), func(t *testing.T) {
			// Local clocks cross the boundary 4 s into the run, and so does class time, which starts at 10 s.
			boundary := unit << 32
			c, teacher := startClass(t, clusterOptions{
				age: boundary - 14*time.Second, clockOffset: boundary - kernel.Origin.Sub(0) - 4*time.Second,
			})
			viewer := c.joinStudents(1, cleanLink)[0]
			c.RunUntil(3 * time.Second)
			checkLesson(teacher, viewer)
			if first, last := viewer.played[0].Capture.Sub(0), viewer.played[len(viewer.played)-1].Capture.Sub(0); first > boundary ||
				last < boundary {
				t.Errorf("capture times %v to %v do not cross %v", first, last, boundary)
			}
		})
	}
}

func TestOrderHoldsAfterHoursOfPause(t *testing.T) {
	// After two minutes without clients the nodes have dropped the class and its clock.
	for _, nodeLead := range []time.Duration{0, 2 * time.Minute} {
		t.Run(fmt.Sprint(nodeLead), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			viewer := c.joinStudents(1, cleanLink)[0]
			c.RunFor(time.Second)
			checkLesson(teacher, viewer)
			processes := []*kernel.Process{teacher.process, viewer.process}
			teacher.process.Pause()
			viewer.process.Pause()
			c.RunFor(nodeLead)
			for id := floorNode; id <= secondRelay; id++ {
				processes = append(processes, c.GetNode(id))
				c.GetNode(id).Pause()
			}
			c.RunFor(3 * time.Hour)
			for _, process := range processes {
				process.Resume()
			}
			c.RunFor(10 * time.Second)
			checkLesson(teacher, viewer)
		})
	}
}

// The kernel has no addresses, so a change of network is an outage: one that the connections survive,
// as they do when package transport migrates them, and one after which they are dialed again.
func TestAudioResumesAndHandAndSlotAreKeptAfterANetworkChange(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			speaker, id := startSpeaker(c, teacher)
			viewer := c.joinStudents(1, cleanLink)[0]
			viewer.commitRequest(class.Request{Kind: class.RequestRaiseHand})
			next := netem.Params{Delay: 40 * time.Millisecond}
			for _, p := range []*person{speaker, viewer} {
				p.link.SetProfile(c.GetTime(), netem.Profile{Up: netem.Params{Outage: true}, Down: netem.Params{Outage: true}})
				p.link.SetProfile(c.GetTime()+outage, netem.Profile{Up: next, Down: next})
			}
			c.RunFor(outage)
			counts := [...]int{len(teacher.played), len(speaker.played), len(viewer.played)}
			c.waitUntil("all three hear again", time.Second, func() bool {
				return len(teacher.played) > counts[0] && len(speaker.played) > counts[1] && len(viewer.played) > counts[2]
			})
			c.RunFor(time.Second)
			viewer.checkHears(teacher, speaker)
			hands := teacher.commitRequest(class.Request{Kind: class.RequestListHands}).Hands
			if len(hands) != 1 || hands[0].User != viewer.identity.User || teacher.state.Stage[id.Slot].Grant != id.Grant {
				t.Errorf("hands = %v, slot = %+v", hands, teacher.state.Stage[id.Slot])
			}
		})
	}
}

func TestEverythingWorksAtAnMTUOf1280(t *testing.T) {
	// The link model counts an IPv4 header, which is 20 bytes shorter than IPv6's.
	params := cleanLink
	params.MTU = 1280 - 20
	c := startCluster(t, clusterOptions{mtu: params.MTU})
	teacher := c.join(link.RoleTeacher, "teacher", params)
	teacher.videoSize = 2*wire.MaxShardSize - 14
	students := c.joinStudents(1, params)
	teacher.promoteStudent(students[0])
	checkLesson(teacher, students[0])
	late := c.joinStudents(1, params)[0]
	c.RunFor(time.Second)
	checkLesson(teacher, late)
	late.checkHears(students[0])
}
