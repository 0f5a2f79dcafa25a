package classtest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// screenKeyframeSizes are those of a screen full of code, as Chromium encodes it.
var screenKeyframeSizes = [wire.LayerCount]int{47_000, 49_000, 58_000}

// screen publishes as the teacher's page does. The bytes of a frame are the number of its picture.
type screen struct {
	picture    byte
	publishAt  timeline.Instant
	keyframeAt timeline.Instant
	// publishedPicture is the picture of the last frame with a payload.
	publishedPicture byte
}

func (s *screen) publishFrames(now timeline.Instant, teacher *participant.Participant) {
	if now < s.publishAt {
		return
	}
	s.publishAt = now.Add(200 * time.Millisecond)
	isKeyframe := s.keyframeAt == 0 || now.Sub(s.keyframeAt) >= 3*time.Second
	for layer, size := range screenKeyframeSizes {
		if !isKeyframe && s.picture == s.publishedPicture {
			size = 0
		}
		teacher.PublishScreen(now, participant.VideoInput{
			Capture: now, Layer: layer, Keyframe: isKeyframe, Payload: bytes.Repeat([]byte{s.picture}, size),
		})
	}
	s.publishedPicture = s.picture
	if isKeyframe {
		s.keyframeAt = now
	}
}

// screenView is what a person's decoders and display hold of a screen.
type screenView struct {
	decoded      [wire.LayerCount]byte
	picture      byte
	layer        int
	receivedSize int
}

func (p *person) playScreen(frame *wire.Frame, display bool) {
	view, layer := &p.screenView, frame.Stream.Track.GetLayer()
	p.failIf(!p.seen[frameID{frame.Stream, frame.Sequence - uint32(frame.ReferenceDistance)}] &&
		!frame.IsKeyframe(), "frame without its reference", frame.Sequence)
	p.seen[frameID{frame.Stream, frame.Sequence}] = true
	view.receivedSize += len(frame.Payload)
	if len(frame.Payload) > 0 {
		view.decoded[layer] = frame.Payload[0]
	}
	if display {
		p.failIf(frame.EventIndex > p.state.Index ||
			p.state.Board.IsPageMissing(p.state.Board.CurrentPage), "screen shown before its event or page", frame.EventIndex)
		p.checkOrder(frame)
		view.picture, view.layer = view.decoded[layer], layer
	}
}

// waitUntilScreenOf returns the time until p shows the picture that teacher shares.
func (p *person) waitUntilScreenOf(teacher *person, timeout time.Duration) time.Duration {
	p.cluster.t.Helper()
	start := p.cluster.GetTime()
	p.cluster.waitUntil(string(p.identity.User)+" shows the screen", timeout, func() bool {
		return p.screenView.picture == teacher.screen.picture
	})
	return p.cluster.GetTime() - start
}

func startScreenShare(t *testing.T) (*cluster, *person) {
	c, teacher := startClass(t, clusterOptions{})
	c.joinStudents(1, cleanLink)
	teacher.screen = &screen{picture: 100}
	c.RunFor(7 * time.Second)
	return c, teacher
}

func TestStillScreenReachesAJoinerAtOnceAndThenCostsAlmostNothing(t *testing.T) {
	for name, limits := range map[string]struct {
		link netem.Params
		// timeout applies to a joiner from its first audio, and to a change from its capture.
		timeout  time.Duration
		minLayer int
	}{
		"clean":                    {cleanLink, time.Second, 2},
		"40% loss":                 {badLink, 3 * time.Second, 0},
		"25% loss with 400 kbit/s": {narrowLink, 5 * time.Second, 0},
		"40% loss with 400 kbit/s": {worstLink, 8 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startScreenShare(t)
			var students []*person
			var joinDelays, changeDelays []time.Duration
			for range 5 {
				students = append(students, c.joinStudents(1, limits.link)[0])
				joinDelays = append(joinDelays, students[len(students)-1].waitUntilScreenOf(teacher, limits.timeout))
				c.RunFor(700 * time.Millisecond)
			}
			c.RunFor(20 * time.Second)
			student := students[0]
			receivedSize, firstFrame := student.screenView.receivedSize, len(student.played)
			c.RunFor(time.Minute)
			kbps := (student.screenView.receivedSize - receivedSize) * 8 / 60_000
			if kbps > 25 || student.screenView.layer < limits.minLayer {
				t.Errorf("a still screen takes %d kbit/s on layer %d, expected at most 25 on layer %d or above", kbps,
					student.screenView.layer, limits.minLayer)
			}
			for range 5 {
				teacher.screen.picture++
				teacher.commitRequest(makeDraw(uint64(teacher.screen.picture), 0, 3))
				changeDelays = append(changeDelays, student.waitUntilScreenOf(teacher, limits.timeout))
				c.RunFor(10300 * time.Millisecond)
			}
			played := student.played[firstFrame:]
			if missedCount := countMissedFrames(played); int(missedCount) > len(played)/1000 {
				t.Errorf("%d of %d audio frames are missed", missedCount, len(played))
			}
			t.Logf("joiners wait %v; a still screen takes %d kbit/s; a new picture takes %v", joinDelays, kbps, changeDelays)
		})
	}
}

func TestStillScreenOutlastsFailuresAndHandoffs(t *testing.T) {
	for name, interrupt := range map[string]func(c *cluster, teacher, student *person){
		"relay dies": func(c *cluster, _, _ *person) { c.processes[firstRelay].Kill() },
		"core dies":  func(c *cluster, _, _ *person) { c.processes[firstCore].Kill() },
		"outage":     func(_ *cluster, _, student *person) { student.cutLink(2 * time.Second) },
		"promotion":  func(_ *cluster, teacher, student *person) { teacher.promoteStudent(student) },
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startScreenShare(t)
			student := c.joinStudents(1, cleanLink)[0]
			student.waitUntilScreenOf(teacher, time.Second)
			// The only change is captured just before the interruption.
			teacher.screen.picture++
			interrupt(c, teacher, student)
			student.waitUntilScreenOf(teacher, 6*time.Second)
			c.RunFor(7 * time.Second)
			c.joinStudents(1, cleanLink)[0].waitUntilScreenOf(teacher, time.Second)
		})
	}
}

func TestAudioTellsAViewerWithoutVideoOfAShare(t *testing.T) {
	c, teacher := startScreenShare(t)
	student := c.join(link.RoleStudent, "saver", cleanLink)
	student.host.Call(func(now timeline.Instant) { student.SetVideoPreference(now, participant.VideoPreference{}) })
	student.waitUntilPlaying()
	isShared := func() bool { return student.played[len(student.played)-1].IsScreen }
	if !isShared() || student.screenView.receivedSize > 0 {
		t.Errorf("shared=%t with %d bytes of video, expected true and 0", isShared(), student.screenView.receivedSize)
	}
	teacher.screen = nil
	c.waitUntil("the camera ends the share", time.Second, func() bool { return !isShared() })
	teacher.screen, teacher.layerCount = &screen{picture: 101}, 0
	c.waitUntil("the share starts again", time.Second, isShared)
	teacher.screen = nil
	c.waitUntil("the share ends without a camera", 3*time.Second, func() bool { return !isShared() })

	teacher.promoteStudent(student)
	student.screen = &screen{picture: 102}
	c.RunFor(2 * time.Second)
	if teacher.screenView.receivedSize > 0 || slices.ContainsFunc(teacher.played, func(frame wire.Frame) bool {
		return frame.IsScreen && frame.Stream.Slot != class.TeacherSlot
	}) {
		t.Error("a student has shared a screen")
	}
}
