package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// panicReporter ends a schedule with a panic, as a broken invariant of Raft does.
type panicReporter struct{}

func (panicReporter) Helper() {}

func (panicReporter) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

// lyingDisk reports each write as durable at once, and empties its volatile cache every 200 ms.
type lyingDisk struct{ *kernel.Disk }

func (d lyingDisk) StartWrite(now timeline.Instant, mutations []link.Mutation) {
	if now >= d.SyncedAt {
		d.CompleteWrite()
		d.SyncedAt = now.Add(200 * time.Millisecond)
	}
	d.Unsynced = append(d.Unsynced, mutations...)
}

// Scan reads through the cache.
func (d lyingDisk) Scan(start, end []byte, visit func(key, value []byte) error) error {
	cached := d.TakeCopy()
	cached.Unsynced = d.Unsynced
	cached.CompleteWrite()
	return cached.Scan(start, end, visit)
}

func (lyingDisk) PollWrite(timeline.Instant) (bool, timeline.Instant) { return true, timeline.Never }

// unfencedShard releases whoever holds the slot that a release names.
type unfencedShard struct{ *floor.Shard }

func (s unfencedShard) Apply(index uint64, origin link.Address, proposal []byte, output floor.Output) error {
	var batch floor.Batch
	conditions, err := cbor.UnmarshalFirst(proposal, &batch)
	if err != nil {
		return err
	}
	for i := range batch.Commands {
		if request := &batch.Commands[i].Request; request.Kind == class.RequestRelease {
			var stage class.Stage
			for _, event := range s.ReadUpdate(testRoute.ID, 1).Events {
				stage.Apply(&event.Event)
			}
			request.Fence = max(request.Fence, stage[request.Slot].GetFence())
		}
	}
	return s.Shard.Apply(index, origin, append(floor.EncodeBody(&batch), conditions...), output)
}

// TestPlantedBugsAreCaught requires the checks of the random schedules to report a safety violation for
// each bug, under the faults that can expose it. A timeout or a panic of the Raft library does not count.
func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	const maxScheduleCount = 200
	bugs := map[string]func(c *testCluster){
		"acknowledgement before fsync": func(c *testCluster) {
			c.faultKinds = []faultKind{faultRestartAll}
			c.wrapDisk = func(disk *kernel.Disk) link.Disk { return lyingDisk{disk} }
		},
		"stale replica votes": func(c *testCluster) {
			c.faultKinds = []faultKind{faultSplit}
			c.alterNode = func(node *Node) {
				for _, g := range node.groups {
					g.recovery.admitReplica(0, 0, logPosition{})
				}
			}
		},
		"missing fence": func(c *testCluster) {
			c.alterNode = func(node *Node) { node.groups[0].machine = unfencedShard{node.groups[0].machine.(*floor.Shard)} }
		},
	}
	for name, plantBug := range bugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Even seeds have three replicas, which run faster.
			for seed := range uint64(maxScheduleCount) {
				if failure := captureFailure(2*seed, plantBug); strings.HasPrefix(failure, "safety:") {
					t.Logf("seed %d: %.150s", 2*seed, failure)
					return
				}
			}
			t.Errorf("%d schedules found no safety violation", maxScheduleCount)
		})
	}
}

func captureFailure(seed uint64, plantBug func(*testCluster)) (failure string) {
	defer func() { failure = fmt.Sprint(recover()) }()
	runFaultSchedule(panicReporter{}, seed, 100, plantBug)
	return ""
}
