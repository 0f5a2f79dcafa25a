package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// throttledDisk writes throttledBytesPerSecond, as a disk that compactions share does.
type throttledDisk struct{ *kernel.Disk }

const throttledBytesPerSecond = 40 << 20

func (d throttledDisk) StartWrite(now timeline.Instant, mutations []link.Mutation) {
	size := 0
	for _, mutation := range mutations {
		size += len(mutation.Value)
	}
	d.SetSyncLatency(syncLatency + time.Duration(size)*time.Second/throttledBytesPerSecond)
	d.Disk.StartWrite(now, mutations)
}

func TestSnapshotOfAFullBoardDelaysNoOtherClass(t *testing.T) {
	t.Parallel()
	const strokeCount, pointCount, maxLatency = 50_000, 175, 500 * time.Millisecond
	c := newTestCluster(t, 39, 3, 0, func(c *testCluster) {
		c.wrapDisk = func(disk *kernel.Disk) link.Disk { return throttledDisk{disk} }
	})
	var state class.State
	for id := range uint64(strokeCount) {
		state.Board.Apply(&class.BoardOperation{Kind: class.BoardDraw, StrokeID: id + 1, Width: 2, Points: make([]class.Point, pointCount)})
	}
	data := class.AppendState(floor.EncodeBody(struct{}{}), &state)
	for _, node := range c.nodes {
		_, err := node.groups[0].machine.RestorePart(&floor.Part{ID: 100, Index: initialPosition.Index + 1, Data: data})
		requireSuccess(t, err)
		node.groups[0].snapshots.isRequired = true
	}
	c.kernel.RunFor(2 * tickInterval)
	hand := c.addPerson(link.RoleStudent, "student", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestRaiseHand})
	c.waitUntil(10*time.Second, "snapshot", func() bool { return c.getShardStatus(1).SnapshotIndex > initialPosition.Index })
	if hand.latency > maxLatency {
		t.Errorf("the hand took %v, expected at most %v", hand.latency, maxLatency)
	}
}
