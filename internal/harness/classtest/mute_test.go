package classtest

import (
	"errors"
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

func (p *person) setMuted(student *person, isMuted bool) {
	p.host.Call(func(now timeline.Instant) {
		err := p.SetMuted(now, student.identity.User, isMuted)
		p.failIf(err != nil, "SetMuted failed", err)
	})
}

func (p *person) readStatus() participant.Status { return p.GetStatus(p.host.GetInstant()) }

func (p *person) cutLink(duration time.Duration) {
	now, outage := p.cluster.GetTime(), netem.Params{Outage: true}
	p.link.SetProfile(now, netem.Profile{Up: outage, Down: outage})
	p.link.SetProfile(now+duration, netem.Profile{Up: cleanLink, Down: cleanLink})
	p.cluster.RunFor(duration)
}

func TestMuteIsImmediateAndNeedsNoFloorControl(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, id := startSpeaker(c, teacher)
	other, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.processes[floorNode].Kill()
	c.RunFor(time.Second)
	teacher.setMuted(speaker, true)
	// The viewer's buffer holds about 400 ms more of the speaker.
	c.RunFor(120 * time.Millisecond)
	shownCount := len(viewer.shown)
	for _, p := range []*person{viewer, teacher, other} {
		if count := p.countHeard(time.Second, speaker)[0]; count != 0 || !p.muted[id.Slot] {
			t.Errorf("%s heard %d frames, with mutes %v", p.identity.User, count, p.muted)
		}
	}
	if !speaker.readStatus().IsMuted || other.readStatus().IsMuted {
		t.Error("Status.IsMuted is not set for the muted speaker alone")
	}
	if !slices.ContainsFunc(viewer.shown[shownCount+60:], func(frame wire.Frame) bool { return frame.Stream.Slot == id.Slot }) {
		t.Error("the mute stopped the speaker's video")
	}
	viewer.checkHears(teacher, other)
	teacher.setMuted(speaker, false)
	c.RunFor(time.Second)
	viewer.checkHears(teacher, other, speaker)
}

func TestCoresEnforceAMuteOnAClientThatIgnoresIt(t *testing.T) {
	for name, node := range map[string]link.NodeID{"stamping core": firstCore, "other core": secondCore} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			speaker, id := startSpeaker(c, teacher)
			observer, raw := c.addObserver(), connectRaw(speaker.client, node)
			teacher.setMuted(speaker, true)
			c.RunFor(100 * time.Millisecond)
			// A student's own newer version must not count.
			raw.host.Call(func(timeline.Instant) {
				raw.upstream.Merger.AddMutes(&class.Mutes{1: {Invitation: teacher.state.Stage[id.Slot].Invitation,
					Version: class.MaxStamp}})
				mutes, _ := raw.upstream.Merger.GetMutes()
				raw.upstream.OfferMutes(&wire.SignedMutes{Mutes: *mutes})
			})
			raw.publishAs(id, 200)
			c.RunFor(time.Second)
			hasAudio := slices.ContainsFunc(observer.frames, func(frame wire.Frame) bool {
				return frame.IsAudio() && frame.Payload[0] == 200
			})
			if hasAudio || observer.countFrames(200) == 0 {
				t.Errorf("forwarded audio: %t, among %d frames; expected only video", hasAudio, observer.countFrames(200))
			}
		})
	}
}

func TestMuteBelongsToOneInvitation(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	now := teacher.host.GetInstant()
	if first, second := teacher.SetMuted(now, viewer.identity.User, true),
		viewer.SetMuted(now, speaker.identity.User, true); !errors.Is(first, participant.ErrNotOnStage) ||
		!errors.Is(second, participant.ErrNotTeacher) {
		t.Errorf("errors = %v, %v", first, second)
	}
	teacher.setMuted(speaker, true)
	c.RunFor(time.Second)
	speaker.commitRequest(class.Request{Kind: class.RequestLeave})
	teacher.promoteStudent(viewer)
	c.RunFor(time.Second)
	teacher.checkHears(viewer)
}

// muteScene is a class with a muted speaker. A reconnect path may replace its people.
type muteScene struct {
	*cluster
	teacher, speaker, viewer *person
}

func (s *muteScene) reloadTeacher() { s.teacher = s.teacher.reloadPage() }

func (s *muteScene) reloadSpeaker() {
	s.speaker.process.Kill()
	s.speaker = s.join(link.RoleStudent, s.speaker.identity.User, cleanLink)
	s.speaker.waitUntilPhase(participant.PhaseInvited)
	s.speaker.host.Call(s.speaker.Accept)
}

func TestEveryReconnectPathKeepsAMute(t *testing.T) {
	for _, path := range []struct {
		name      string
		hasQuorum bool
		reconnect func(s *muteScene)
	}{
		{"speaker's short outage", false, func(s *muteScene) { s.speaker.cutLink(2 * time.Second) }},
		{"speaker's new connections", false, func(s *muteScene) { s.speaker.cutLink(8 * time.Second) }},
		{"speaker's reload", false, (*muteScene).reloadSpeaker},
		{"teacher's new connections", false, func(s *muteScene) { s.teacher.cutLink(8 * time.Second) }},
		{"teacher's reload", false, (*muteScene).reloadTeacher},
		{"viewer's reload", false, func(s *muteScene) { s.viewer = s.join(link.RoleStudent, s.viewer.identity.User, cleanLink) }},
		{"relay failover", false, func(s *muteScene) { s.processes[firstRelay].Kill() }},
		{"core failover", false, func(s *muteScene) { s.processes[firstCore].Kill() }},
		{"restart of one core after the other", false, func(s *muteScene) {
			s.restartNodes(firstCore)
			s.RunFor(8 * time.Second)
			s.restartNodes(secondCore)
		}},
		{"restart of everything but floor control", true, func(s *muteScene) {
			for _, p := range []*person{s.teacher, s.speaker, s.viewer} {
				p.process.Kill()
			}
			s.restartNodes(firstCore, secondCore, firstRelay, secondRelay)
			s.reloadTeacher()
			s.viewer = s.join(link.RoleStudent, s.viewer.identity.User, cleanLink)
			s.reloadSpeaker()
		}},
	} {
		t.Run(path.name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			speaker, id := startSpeaker(c, teacher)
			s := &muteScene{c, teacher, speaker, c.joinStudents(1, cleanLink)[0]}
			if !path.hasQuorum {
				c.processes[floorNode].Kill()
			}
			teacher.setMuted(speaker, true)
			c.RunFor(time.Second)
			mutedAt := s.viewer.played[len(s.viewer.played)-1].Capture
			path.reconnect(s)
			c.RunFor(8 * time.Second)
			for _, p := range []*person{s.teacher, s.viewer} {
				if slices.ContainsFunc(p.played, func(frame wire.Frame) bool {
					return frame.Stream.Slot == id.Slot && frame.Capture > mutedAt
				}) || !p.muted[id.Slot] {
					t.Errorf("%s heard the speaker, or has the mutes %v", p.identity.User, p.muted)
				}
			}
			if status := s.speaker.readStatus(); !status.IsMuted || status.Phase != participant.PhaseOnStage {
				t.Errorf("speaker's status = %+v", status)
			}
			s.teacher.setMuted(s.speaker, false)
			c.RunFor(1500 * time.Millisecond)
			s.viewer.checkHears(s.teacher, s.speaker)
		})
	}
}
