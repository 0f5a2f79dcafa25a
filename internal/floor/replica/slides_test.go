package replica

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const slideMarker = "secret slide "

func newSlideImage(page uint16) []byte {
	return bytes.Repeat(append([]byte(slideMarker), byte(page)), 7000)
}

// uploadSlide calls between before each chunk.
func (g *testGateway) uploadSlide(route link.ClassRoute, page uint16, between func()) {
	image := newSlideImage(page)
	write := floor.SlideWrite{Page: page, Image: board.SlideImage{Digest: sha256.Sum256(image), Size: len(image), Width: 16, Height: 9}}
	for write.Offset < len(image) {
		between()
		write.Data = image[write.Offset:min(write.Offset+floor.ChunkSize, len(image))]
		progress, err := runOperation(g, func(now timeline.Instant, done func(floor.SlideProgress, error)) {
			g.WriteSlide(now, route, write, done)
		})
		if err != nil {
			g.cluster.t.Fatalf("page %d at offset %d: %v", page, write.Offset, err)
		}
		write.Offset = progress.StoredSize
	}
}

func containsSlide(d *kernel.Disk) (isFound bool) {
	for _, value := range d.Pairs {
		isFound = isFound || bytes.Contains(value, []byte(slideMarker))
	}
	return isFound
}

func TestAcknowledgedSlidesSurviveTheLossOfEachDiskAndAreDeletedWithTheirClass(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 7, 3, 1)
	gateway, chunkCount := c.addGateway(100), 0
	const pageCount = 6
	for page := range uint16(pageCount) {
		gateway.uploadSlide(testRoute, page, func() {
			// The period is coprime to the three chunks of an image, so the leader dies at each point of an upload.
			if chunkCount++; chunkCount%4 == 0 {
				leader := c.findLeader()
				c.killNode(leader)
				c.disks[leader].Wipe()
				c.startNode(leader)
				c.requireEqualReplicas()
			}
		})
	}
	for id := range link.NodeID(3) {
		c.killNode(id + 1)
		c.disks[id+1].Wipe()
		c.startNode(id + 1)
		c.requireEqualReplicas()
	}
	for id := range link.NodeID(3) {
		c.killNode(id + 1)
		c.startNode(id + 1)
	}
	c.requireEqualReplicas()
	requireSlides := func() {
		for id, disk := range c.disks {
			for page := range uint16(pageCount) {
				file := floor.FileID(page + 1)
				if stored, _ := readFiles(disk, 0, testRoute.ID, file, file+1); !bytes.Equal(stored, newSlideImage(page)) {
					t.Errorf("node %d: page %d has %d bytes that differ from the upload", id, page, len(stored))
				}
			}
		}
	}
	requireSlides()
	submitRequest := func(kind class.RequestKind) {
		gateway.host.Call(func(now timeline.Instant) {
			gateway.SubmitRequest(now, testRoute, class.Request{Kind: kind}, func(error) {})
		})
	}
	submitRequest(class.RequestEnd)
	c.kernel.RunFor(EndedClassLifetime + 3*archivalCheckInterval)
	requireSlides()
	submitRequest(class.RequestDeleteAttendance)
	c.kernel.RunFor(time.Second)
	for id, disk := range c.disks {
		if parts := c.nodes[id].groups[0].machine.ListParts(0); len(parts) != 1 || containsSlide(disk) {
			t.Errorf("after the deletion node %d has the parts %x, and on its disk a slide=%t", id, parts, containsSlide(disk))
		}
	}
}

func TestFollowerThatIsBehindFetchesOnlyNewSlides(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 8, 3, 1)
	gateway := c.addGateway(100)
	follower := c.findLeader()%3 + 1
	const oldCount, pageCount = 20, 26
	for page := range uint16(pageCount) {
		if page == oldCount {
			c.killNode(follower)
		}
		gateway.uploadSlide(testRoute, page, func() {})
	}
	writtenSize := 0
	c.wrapDisk = func(disk *kernel.Disk) link.Disk { return sizeCountingDisk{disk, &writtenSize} }
	c.startNode(follower)
	c.requireEqualReplicas()
	if count := writtenSize / len(newSlideImage(0)); count < pageCount-oldCount || count >= oldCount {
		t.Errorf("the follower wrote %d slides, of which %d were new", count, pageCount-oldCount)
	}
}

type sizeCountingDisk struct {
	*kernel.Disk
	writtenSize *int
}

func (d sizeCountingDisk) StartWrite(now timeline.Instant, mutations []link.Mutation) {
	for mutation := range slices.Values(mutations) {
		*d.writtenSize += len(mutation.Value)
	}
	d.Disk.StartWrite(now, mutations)
}
