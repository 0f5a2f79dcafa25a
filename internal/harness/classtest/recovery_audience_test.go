package classtest

import (
	"testing"
	"time"
)

func TestAudienceCountsOnceWhileCoresRecoverFromARelay(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	const viewerCount = 3
	c.joinStudents(viewerCount, cleanLink)
	teacher.showPages(1, 0)
	for stroke := range uint64(7000) {
		if request := makeDraw(stroke, 1, 180); stroke%100 == 99 {
			teacher.commitRequest(request)
		} else {
			teacher.submitRequest(request)
		}
	}
	c.RunFor(2 * time.Second)
	c.SetRegionParams(0, 0, cleanLink)
	c.processes[floorNode].Kill()
	c.restartNodes(firstCore, secondCore)
	for range 100 {
		c.RunFor(100 * time.Millisecond)
		teacher.failIf(teacher.readStatus().ViewerCount > viewerCount, "too many viewers", teacher.readStatus().ViewerCount)
	}
}
