package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// installSigningKeys returns the IDs of the keys that nodes accept, the signing key's first. t must not be parallel.
func installSigningKeys(t *testing.T) *[]uint64 {
	t.Cleanup(func() { floorConfig.Sign, coreKeys.KeyIDs = signMessage, []uint64{1} })
	floorConfig.Sign = func(message []byte) (signatures []uint64) {
		for _, keyID := range coreKeys.KeyIDs {
			signatures = append(signatures, keyID<<56|signMessage(append([]byte{byte(keyID)}, message...))[0])
		}
		return signatures
	}
	return &coreKeys.KeyIDs
}

func (c *cluster) reloadNodes() {
	c.gateway.Call(func(now timeline.Instant) {
		for _, core := range c.cores {
			core.RenewAll(now)
		}
		for _, relay := range c.relays {
			relay.RenewAll(now)
		}
	})
}

func TestStudentsRestoreAMuteAndASealAfterAKeyRotation(t *testing.T) {
	keyIDs := installSigningKeys(t)
	c := startSerialCluster(t, clusterOptions{})
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	teacher.waitUntilPlaying()
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	teacher.setMuted(speaker, true)
	c.RunFor(time.Second)
	teacher.host.Call(teacher.Close)
	c.RunFor(time.Second)
	*keyIDs = []uint64{2, 1}
	c.reloadNodes()
	c.RunFor(3 * time.Second)
	*keyIDs = []uint64{2}

	c.restartNodes(firstCore, secondCore, firstRelay, secondRelay)
	c.RunFor(5 * time.Second)
	observer := c.addObserver()
	c.RunFor(3 * time.Second)
	slot, _ := viewer.state.Stage.FindUser(speaker.identity.User)
	if mutes, _ := observer.upstream.Merger.GetMutes(); !mutes[slot].IsMuted {
		t.Errorf("the restarted nodes lack the mute of slot %d", slot)
	}
	if observer.upstream.Attestations[wire.AttestationSeal].Version == 0 {
		t.Error("the restarted nodes lack the seal")
	}
}

func TestKeyRotationCostsATeacherOnANarrowLinkNoVideo(t *testing.T) {
	keyIDs := installSigningKeys(t)
	c := startSerialCluster(t, clusterOptions{})
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	teacher.waitUntilPlaying()
	for stroke := range uint64(1000) {
		if request := makeDraw(stroke, 0, 180); stroke%50 == 49 {
			teacher.commitRequest(request)
		} else {
			teacher.submitRequest(request)
		}
	}
	speaker, _ := startSpeaker(c, teacher)
	speaker.videoSize = 2000
	cappedLink := cleanLink
	cappedLink.BitsPerSecond, cappedLink.QueueDepth = 1_000_000, 200*time.Millisecond
	teacher.setLink(cappedLink)
	c.RunFor(15 * time.Second)
	*keyIDs = []uint64{2, 1}
	c.reloadNodes()
	earlierCount := len(teacher.shown)
	c.RunFor(12 * time.Second)
	if shownCount := len(teacher.shown) - earlierCount; shownCount < 285 {
		t.Errorf("the teacher showed %d of the speaker's 300 frames", shownCount)
	}
}

func TestTeacherRestoresTheClassAfterAKeyRotation(t *testing.T) {
	for _, strokeCount := range []uint64{0, 30, 3000} {
		t.Run(fmt.Sprint(strokeCount, " strokes"), func(t *testing.T) {
			keyIDs := installSigningKeys(t)
			c := startSerialCluster(t, clusterOptions{})
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			teacher.waitUntilPlaying()
			speaker, _ := startSpeaker(c, teacher)
			teacher.showPages(1, 2, 0)
			teacher.commitRequest(makeDraw(100, 1, 4))
			c.RunFor(3 * time.Second)
			viewer := c.joinStudents(1, cleanLink)[0]
			drawStrokes := func(firstID, count uint64) {
				for index := range count {
					switch request := makeDraw(firstID+index, 2, 180); {
					case strokeCount <= 30:
						teacher.commitRequest(makeDraw(firstID+index, 0, 4))
					case index%15 == 14:
						teacher.commitRequest(request)
					default:
						teacher.submitRequest(request)
					}
				}
			}
			drawStrokes(0, strokeCount)
			*keyIDs = []uint64{2, 1}
			for _, core := range c.cores {
				c.gateway.Call(func(now timeline.Instant) { core.RenewAll(now) })
			}
			drawStrokes(strokeCount, min(strokeCount, 15))
			c.RunFor(5 * time.Second)
			*keyIDs = []uint64{2}

			c.processes[floorNode].Kill()
			c.crashNodes(200*time.Millisecond, firstCore, secondCore, firstRelay, secondRelay)
			joiner := c.checkMediaResumes(teacher, speaker, viewer)
			if strokeCount > 30 {
				// The teacher has not loaded that board under the new key yet.
				c.RunFor(20 * time.Second)
				joiner.failIf(joiner.readStatus().MissingPageCount > 0, "lacks pages", joiner.readStatus())
			}
			joiner.failIf(!joiner.hasStateOf(teacher), "the board differs from the teacher's", joiner.state.Index)
		})
	}
}
