package load

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/recorder"
	"zuhra.academy/classroom/internal/recorder/archive"
	"zuhra.academy/classroom/internal/recording"
)

// auditRecordings adds T26 from the disks of this machine's recorders that no fault has killed. It adds nothing if the machine has none.
// Call it before Summary.AddAudit.
func (c *coordinator) auditRecordings(ctx context.Context, summary *check.Summary, records classRecords) error {
	nodes := slices.DeleteFunc(c.cluster.GetNodes(config.RoleRecorder), func(node *config.Node) bool {
		return c.owned == nil || !c.isOwnNode(node.ID) || slices.Contains(c.owned.killedNodes, node.ID)
	})
	if len(nodes) == 0 {
		return nil
	}
	sleepUntil(ctx, c.processes.Start.Add(c.plan.Scenario.Duration+recorder.MaxStoreDelay))
	for classIndex, route := range c.routes {
		var stored []check.StoredObject
		for _, node := range nodes {
			directory := c.cluster.GetDataDirectory(node)
			objects, err := archive.ReadClass(ctx, archive.DirectoryStore(directory), route.ID)
			if err != nil {
				return err
			}
			for _, object := range objects {
				stored = append(stored, check.StoredObject{Object: object, StoredAt: c.findFirstWrite(object.Path)})
			}
		}
		summary.AddRecordingAudit(records[classIndex], stored)
		// A recorder subscribes at once, so a core can take the epoch before any client could see that event.
		records[classIndex].AddCommittedEvents(listEvents(stored))
	}
	return nil
}

// findFirstWrite returns the scenario's time at which any recorder, also a killed one, first had the object at path.
func (c *coordinator) findFirstWrite(path string) time.Duration {
	first := time.Since(c.processes.Start)
	for _, node := range c.cluster.GetNodes(config.RoleRecorder) {
		if info, err := os.Stat(filepath.Join(c.cluster.GetDataDirectory(node), path)); err == nil {
			first = min(first, info.ModTime().Sub(c.processes.Start))
		}
	}
	return first
}

func listEvents(objects []check.StoredObject) (events []class.Event) {
	for _, object := range objects {
		// Summary.AddRecordingAudit reports an invalid object.
		if key, _ := recording.ParsePath(object.Path); key.Track != recording.TrackEvents {
			continue
		}
		entries, _ := recording.DecodeEntries(object.Data)
		for _, entry := range entries {
			if entry.Event != nil {
				events = append(events, *entry.Event)
			}
		}
	}
	return events
}
