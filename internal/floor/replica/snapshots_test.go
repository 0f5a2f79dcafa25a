package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func TestSnapshotWaitsForTheEndOfAStorm(t *testing.T) {
	t.Parallel()
	const snapshotLogSize, handInterval = 128 << 10, 200 * time.Microsecond
	for _, test := range []struct {
		name             string
		logSize          int
		expectsPostponed bool
	}{
		{"twice the threshold", 2 * snapshotLogSize, true},
		{"four times the threshold", 4 * snapshotLogSize, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, snapshotLogSize)
			leader := c.nodes[c.findLeader()].groups[0]
			hasSnapshot := func() bool { return leader.snapshots.metadata.GetIndex() > initialPosition.Index }
			for i := 0; leader.snapshots.appliedSize < test.logSize && !hasSnapshot(); i++ {
				c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student", i)),
					c.cores[0]).submitRequest(class.Request{Kind: class.RequestRaiseHand})
				c.kernel.RunFor(handInterval)
			}
			if isPostponed := !hasSnapshot(); isPostponed != test.expectsPostponed {
				t.Fatalf("isPostponed is %t during the storm, expected %t", isPostponed, test.expectsPostponed)
			}
			c.waitUntil(time.Second, "snapshot after the storm", hasSnapshot)
		})
	}
}

// BenchmarkStrokesDuringSnapshot measures strokes while three replicas each write a snapshot of boards
// of 50,000 strokes. Run it with -benchtime 1x.
func BenchmarkStrokesDuringSnapshot(b *testing.B) {
	b.Run("30 boards of 8 MB", func(b *testing.B) { measureStrokesDuringSnapshot(b, 30, 30) })
	b.Run("3 full boards", func(b *testing.B) { measureStrokesDuringSnapshot(b, 3, 175) })
}

func measureStrokesDuringSnapshot(b *testing.B, classCount floor.PartID, pointCount int) {
	const strokeCount = 50_000
	var state class.State
	for id := range uint64(strokeCount) {
		state.Board.Apply(&class.BoardOperation{Kind: class.BoardDraw, StrokeID: id + 1, Width: 2, Points: make([]class.Point, pointCount)})
	}
	// A class's part is a CBOR map, which may be empty, and its state.
	data := class.AppendState(floor.EncodeBody(struct{}{}), &state)
	for b.Loop() {
		c := newServerCluster(b, 0)
		c.alterNode = func(node *Node) {
			for id := range classCount {
				// A part from after the snapshot's index counts as changed.
				if _, err := node.groups[0].machine.RestorePart(&floor.Part{
					ID: 100 + id, Index: initialPosition.Index + 1, Data: data,
				}); err != nil {
					b.Fatal(err)
				}
			}
			node.groups[0].snapshots.appliedSize = defaultSnapshotLogSize - 100_000
		}
		c.startServers(1, 2, 3)
		c.drawStroke(1)
		firstTerm, start := c.servers[1].GetStatus()[0].Term, time.Now()
		var latencies []time.Duration
		isWriting := func(id link.NodeID) bool { return c.servers[id].GetStatus()[0].SnapshotIndex == initialPosition.Index }
		for sequence := uint32(2); slices.ContainsFunc(c.config.Shards[0], isWriting); sequence++ {
			sent := time.Now()
			c.drawStroke(sequence)
			latencies = append(latencies, time.Since(sent))
		}
		slices.Sort(latencies)
		b.ReportMetric(time.Since(start).Seconds(), "snapshot-s")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
		b.ReportMetric(float64(c.servers[1].GetStatus()[0].Term-firstTerm), "elections")
		c.stopServers()
	}
}
