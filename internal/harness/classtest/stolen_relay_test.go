package classtest

import (
	"encoding/binary"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// forEachRelayCredential runs test with each ticket that a relay can seal, at a core and at another relay.
func forEachRelayCredential(t *testing.T, test func(t *testing.T, connect func(*cluster) *rawClient)) {
	for name, target := range map[string]struct {
		role link.Role
		node link.NodeID
	}{
		"node at a core": {link.RoleNode, firstCore}, "node at a relay": {link.RoleNode, firstRelay},
		"student at a core": {link.RoleStudent, firstCore}, "student at a relay": {link.RoleStudent, firstRelay},
	} {
		t.Run(name, func(t *testing.T) {
			test(t, func(c *cluster) *rawClient {
				base := c.addClient(target.role, "intruder", cleanLink)
				if target.role == link.RoleNode {
					base.identity.Node = secondRelay
				}
				return connectRaw(base, target.node)
			})
		})
	}
}

// signWithRelayKey signs chunk with the key that all media nodes share.
func (c *cluster) signWithRelayKey(chunk []byte) string {
	prefix := codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{0}, c.route.ID), c.route.StartUnixSeconds), c.route.LogEpoch)
	return string(binary.BigEndian.AppendUint64(nil, signMessage(append(prefix, chunk...))[0]))
}

func (r *rawClient) sendControlChunk(chunk []byte) {
	r.host.Call(func(timeline.Instant) {
		r.source.Session.QueueChunk(stream.MessageQueue, chunk, stream.OriginControl)
		r.source.RequestFlush()
	})
}

func TestRelayCannotMuteOrUnmute(t *testing.T) {
	forEachRelayCredential(t, func(t *testing.T, connect func(*cluster) *rawClient) {
		c, teacher := startClass(t, clusterOptions{})
		audible, audibleID := startSpeaker(c, teacher)
		muted, mutedID := startSpeaker(c, teacher)
		viewer, intruder := c.joinStudents(1, cleanLink)[0], connect(c)
		teacher.setMuted(muted, true)
		c.RunFor(time.Second)
		var forged wire.SignedMutes
		for _, slot := range []class.Slot{audibleID.Slot, mutedID.Slot} {
			forged.Mutes[slot] = class.Mute{
				Invitation: teacher.state.Stage[slot].Invitation, IsMuted: slot == audibleID.Slot,
				Version: class.MaxStamp, TeacherStamp: class.MaxStamp,
			}
		}
		intruder.sendControlChunk(wire.AppendMutes(nil, &forged))
		forged.Signature = c.signWithRelayKey(wire.AppendMutes(nil, &forged))
		intruder.sendControlChunk(wire.AppendMutes(nil, &forged))
		c.RunFor(2 * time.Second)
		viewer.checkHears(teacher, audible)
		if !viewer.muted[mutedID.Slot] || teacher.state.Mutes[audibleID.Slot].IsMuted {
			t.Errorf("the viewer has the mutes %v and the log %v, expected only slot %d", viewer.muted, teacher.state.Mutes, mutedID.Slot)
		}
	})
}

func TestRelayCannotStartAClassOrSealAnEpoch(t *testing.T) {
	forEachRelayCredential(t, func(t *testing.T, connect func(*cluster) *rawClient) {
		c := startCluster(t, clusterOptions{})
		teacher, student := c.joinScheduledClass(link.RoleTeacher, "teacher"), c.joinScheduledClass(link.RoleStudent, "student")
		c.RunFor(3 * time.Second)
		intruder, observer, epoch := connect(c), c.addObserver(), teacher.state.Epoch.Index
		forgeries := []wire.Attestation{
			wire.NewStartAttestation(wire.Start{Epoch: epoch, HasStarted: true, Session: teacher.identity.Session}),
			wire.NewSealAttestation(&wire.Stamps{Watermark: wire.Watermark{Epoch: epoch}, Index: epoch, IsSealed: true}),
			wire.NewGapAttestation(0, timeline.ClassOrigin, c.route.Cores),
		}
		for _, forged := range forgeries {
			intruder.sendControlChunk(wire.AppendAttestation(nil, &forged))
			forged.Signature = c.signWithRelayKey(wire.AppendAttestation(nil, &forged))
			intruder.sendControlChunk(wire.AppendAttestation(nil, &forged))
		}
		c.RunFor(3 * time.Second)
		if teacher.state.Lifecycle.HasStarted || student.getClassState() == participant.ClassLive {
			t.Errorf("the class has the lifecycle %+v, expected no start", teacher.state.Lifecycle)
		}
		for _, forged := range forgeries {
			if observer.upstream.Attestations[forged.Kind].Version == forged.Version {
				t.Errorf("the observer has the forged attestation of kind %d", forged.Kind)
			}
		}
	})
}

func TestRelayCannotAttestAChangeOfCores(t *testing.T) {
	forEachRelayCredential(t, func(t *testing.T, connect func(*cluster) *rawClient) {
		c, teacher := startClass(t, clusterOptions{})
		viewer, intruder, observer := c.joinStudents(1, cleanLink)[0], connect(c), c.addObserver()
		forged := wire.NewCoresAttestation(link.CoreChange{Generation: 1, Cores: link.Cores{thirdCore}})
		intruder.sendControlChunk(wire.AppendAttestation(nil, &forged))
		forged.Signature = c.signWithRelayKey(wire.AppendAttestation(nil, &forged))
		intruder.sendControlChunk(wire.AppendAttestation(nil, &forged))
		c.RunFor(5 * time.Second)
		if observer.upstream.Attestations[wire.AttestationCores].Version != 0 {
			t.Error("the observer has the forged cores")
		}
		viewer.checkHears(teacher)
	})
}

// verifyingCore drops the announcements of forgedSession, as a core's process does for a session without a valid proof.
type verifyingCore struct {
	*core.Core
	forgedSession uint64
}

func (v verifyingCore) HandleMessage(now timeline.Instant, from link.Address, message []byte) {
	if presence.IsMessage(message) {
		message = presence.FilterAnnouncement(message, func(claim link.SessionClaim) bool { return claim.Session != v.forgedSession })
	}
	v.Core.HandleMessage(now, from, message)
}

func (c *cluster) refuseSession(forgedSession uint64) {
	for index, id := range c.route.Cores.GetNodes() {
		c.processes[id].GetHosts()[0].Start(verifyingCore{c.cores[index], forgedSession})
	}
}

func TestRelayCannotDisconnectAStudentOfAnotherRelay(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	node, forged := student.readStatus().Node, c.addClient(link.RoleStudent, student.identity.User, cleanLink)
	c.refuseSession(forged.identity.Session)
	connectRaw(forged, node)
	c.RunFor(time.Second)
	if dismissal := student.readStatus().Dismissal; dismissal != 0 {
		t.Fatalf("after a forged session, the student has the dismissal %d", dismissal)
	}
	connectRaw(c.addClient(link.RoleStudent, student.identity.User, cleanLink), node)
	c.RunFor(200 * time.Millisecond)
	if dismissal := student.readStatus().Dismissal; dismissal != wire.DismissalReplaced {
		t.Errorf("after a proven session, the student has the dismissal %d, expected DismissalReplaced", dismissal)
	}
}
