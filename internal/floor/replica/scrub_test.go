package replica

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func TestReplicaWhoseArchivedFileDiffersIsReported(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 52, 3, 1)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
	c.addGateway(100).commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	c.kernel.RunFor(EndedClassLifetime + time.Minute)
	listDifferences := func() (ids []class.ID) {
		c.kernel.RunFor(2 * scrubInterval)
		for _, node := range c.nodes {
			ids = append(ids, node.GetStatus()[0].DifferingClasses...)
		}
		return slices.Compact(ids)
	}
	for id, disk := range c.disks {
		for _, file := range []floor.FileID{floor.BoardFile, floor.FirstAttendanceFile, floor.FirstAuditFile} {
			if ids := listDifferences(); len(ids) > 0 {
				t.Fatalf("equal replicas report the classes %v", ids)
			}
			key := string(newChunkKey(0, testRoute.ID, file, 0))
			original := disk.Pairs[key]
			disk.Pairs[key] = slices.Clone(original)
			disk.Pairs[key][len(original)-chunkTrailerSize-1]++
			if ids := listDifferences(); !slices.Equal(ids, []class.ID{testRoute.ID}) {
				t.Errorf("with file %#x changed at node %d, the classes %v are reported, expected %d", file, id, ids, testRoute.ID)
			}
			disk.Pairs[key] = original
		}
	}
}
