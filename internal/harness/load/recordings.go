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

// recordedEvents is keyed like classRecords.
type recordedEvents map[int][]class.Event

// auditRecordings adds T26 for this machine's recorders, and adds the events of every machine's recorders to records. Each machine that
// audits must call it, and the first before Summary.AddAudit.
func (c *coordinator) auditRecordings(ctx context.Context, summary *check.Summary, records classRecords) error {
	own, err := c.auditOwnRecordings(ctx, summary, records)
	if err != nil {
		return err
	}
	r := round{name: "recorded-events", machineCount: c.layout.countAuditingMachines(c.plan)}
	_, err = combineValues(ctx, c.exchange, r, own, func(all []recordedEvents) (bool, error) {
		// A recorder subscribes at once, so a core can take the epoch before any client could see that event.
		for _, recorded := range all {
			for classIndex, events := range recorded {
				records[classIndex].AddCommittedEvents(events)
			}
		}
		return true, nil
	})
	return err
}

// auditOwnRecordings reads the disks of this machine's recorders that no fault has killed. Together they must hold every class.
func (c *coordinator) auditOwnRecordings(ctx context.Context, summary *check.Summary, records classRecords) (recordedEvents, error) {
	events := recordedEvents{}
	nodes := slices.DeleteFunc(c.cluster.GetNodes(config.RoleRecorder), func(node *config.Node) bool {
		return c.owned == nil || !c.isOwnNode(node.ID) || c.layout.stoppedNodes[node.ID]
	})
	if len(nodes) == 0 {
		return events, nil
	}
	sleepUntil(ctx, c.processes.Start.Add(c.plan.Scenario.Duration+recorder.MaxStoreDelay))
	for classIndex, route := range c.routes {
		var stored []check.StoredObject
		for _, node := range nodes {
			directory := c.cluster.GetDataDirectory(node)
			objects, err := archive.ReadClass(ctx, archive.NewDirectoryStore(directory), route.ID)
			if err != nil {
				return nil, err
			}
			for _, object := range objects {
				stored = append(stored, check.StoredObject{Object: object, StoredAt: c.findFirstWrite(object.Path)})
			}
		}
		summary.AddRecordingAudit(records[classIndex], stored)
		events[classIndex] = listEvents(stored)
	}
	return events, nil
}

// findFirstWrite returns the scenario's time at which any recorder of this machine, also a killed one, first had the object at path.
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
