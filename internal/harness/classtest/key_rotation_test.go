package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestTeacherRestoresTheClassAfterAKeyRotation(t *testing.T) {
	for _, strokeCount := range []uint64{0, 30, 3000} {
		t.Run(fmt.Sprint(strokeCount, " strokes"), func(t *testing.T) {
			keyIDs := []uint64{1}
			t.Cleanup(func() { floorConfig.Sign = signMessage })
			floorConfig.Sign = func(message []byte) (signatures []uint64) {
				for _, keyID := range keyIDs {
					signatures = append(signatures, keyID<<56|signMessage(message)[0])
				}
				return signatures
			}
			c := startSerialCluster(t, clusterOptions{})
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			teacher.waitUntilPlaying()
			speaker, _ := startSpeaker(c, teacher)
			teacher.commitRequest(makeDraw(100, 1, 4))
			c.RunFor(3 * time.Second)
			viewer := c.joinStudents(1, cleanLink)[0]
			drawStrokes := func(firstID, count uint64) {
				for index := range count {
					if request := makeDraw(firstID+index, 2, 180); index%15 == 14 {
						teacher.commitRequest(request)
					} else {
						teacher.submitRequest(request)
					}
				}
			}
			drawStrokes(0, strokeCount)
			keyIDs = []uint64{2, 1}
			for _, core := range c.cores {
				c.gateway.Call(func(now timeline.Instant) { core.RenewAll(now) })
			}
			drawStrokes(strokeCount, min(strokeCount, 15))
			c.RunFor(5 * time.Second)
			keyIDs = []uint64{2}

			c.processes[floorNode].Kill()
			c.crashNodes(200*time.Millisecond, firstCore, secondCore, firstRelay, secondRelay)
			joiner := c.checkMediaResumes(teacher, speaker, viewer)
			if strokeCount > 30 {
				// The teacher has not loaded that board under the new key yet.
				c.RunFor(20 * time.Second)
				knownbug.ExpectFailure(t, "K22", checkZero(joiner.readStatus().MissingPageCount, "pages are missing"))
				return
			}
			joiner.failIf(!joiner.hasStateOf(teacher), "the board differs from the teacher's", joiner.state.Index)
		})
	}
}
