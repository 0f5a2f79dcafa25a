package classtest

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/harness/knownbug"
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
			wire.NewStartAttestation(wire.Start{Epoch: epoch, Kind: wire.StartUnconditional, Session: teacher.identity.Session}),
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

func TestRelayCannotDisconnectAStudentOfAnotherRelay(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	// A relay cannot verify the proofs in this newer session's ticket.
	connectRaw(c.addClient(link.RoleStudent, student.identity.User, cleanLink), student.readStatus().Node)
	c.RunFor(time.Second)
	var err error
	if dismissal := student.readStatus().Dismissal; dismissal != 0 {
		err = fmt.Errorf("the student has the dismissal %d", dismissal)
	}
	knownbug.ExpectFailure(t, "K71", err)
}
