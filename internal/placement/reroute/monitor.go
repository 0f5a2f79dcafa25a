package reroute

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// Interval is the period of a core's messages to every gateway, and of a gateway's to the nodes.
	Interval = 500 * time.Millisecond
	// A core is replaced after lossTimeout of silence, which outlasts a restart. If the class has no other, it is
	// replaced after outageTimeout.
	lossTimeout   = 20 * time.Second
	outageTimeout = 3 * time.Second
	// liveTimeout is the silence up to which a core can be a replacement.
	liveTimeout = 3 * Interval
	// refreshInterval keeps the entries of a Table from expiring.
	refreshInterval = entryLifetime / 60
	// endedLifetime is how long an ended class still gets cores, because people learn of the end only through one.
	endedLifetime = 15 * time.Minute
)

// Monitor is a gateway's client of the directory that also replaces lost cores. It implements link.Timer and
// link.MessageHandler.
type Monitor struct {
	*floorclient.Directory
	// SignChange returns link.CoreChange.Signature for the class of route. Without it, only the cores can pass a change on.
	SignChange func(route link.ClassRoute, change link.CoreChange) string

	mesh link.Mesh
	// getLayout returns the current topology, and the relays that report to this gateway.
	getLayout func() (*placement.Topology, []placement.Node)

	heardAt map[link.NodeID]timeline.Instant
	// records holds the running classes, as of the last list, and then those that it has ceased to name at endedAt.
	records []directory.ClassRecord
	endedAt map[class.ID]timeline.Instant
	// listedAt is the last successful list, and listedSince the first after a time without any. Silence counts
	// only from the latter, because a gateway that cannot reach floor control may be cut off from the cores too.
	listedAt, listedSince timeline.Instant
	// changedAt is when this gateway last saw a class's cores change. Gateways that hear different cores would
	// otherwise undo each other's changes at once.
	changedAt         map[class.ID]timeline.Instant
	sendAt, refreshAt timeline.Instant
}

// NewMonitor returns a Monitor that uses directory, and sends changes on mesh.
func NewMonitor(directory *floorclient.Directory, mesh link.Mesh, getLayout func() (*placement.Topology, []placement.Node)) *Monitor {
	return &Monitor{Directory: directory, mesh: mesh, getLayout: getLayout, heardAt: map[link.NodeID]timeline.Instant{}}
}

// ListClasses is Directory.ListClasses that also updates the Monitor. The gateway calls it about every second.
func (m *Monitor) ListClasses(now timeline.Instant, done func([]directory.ClassRecord, error)) {
	m.Directory.ListClasses(now, func(records []directory.ClassRecord, err error) {
		if err == nil {
			m.setRecords(now, slices.DeleteFunc(slices.Clone(records),
				func(record directory.ClassRecord) bool { return !record.IsPlaced() }))
		}
		done(records, err)
	})
}

func (m *Monitor) setRecords(now timeline.Instant, records []directory.ClassRecord) {
	if m.listedAt == 0 || now.Sub(m.listedAt) > outageTimeout {
		m.listedSince = now
	}
	generations, changedAt := map[class.ID]uint32{}, map[class.ID]timeline.Instant{}
	for _, record := range m.records {
		generations[record.Route.ID] = record.Generation
	}
	m.listedAt = now
	m.replaceRunningRecords(now, records)
	for _, record := range m.records {
		if id := record.Route.ID; record.Generation != generations[id] {
			changedAt[id], m.sendAt = now, now
		} else if record.Generation > 0 {
			changedAt[id] = m.changedAt[id]
		}
	}
	m.changedAt = changedAt
}

func (m *Monitor) replaceRunningRecords(now timeline.Instant, running []directory.ClassRecord) {
	records, endedAt := slices.Clone(running), map[class.ID]timeline.Instant{}
	for _, record := range m.records {
		endedAt[record.Route.ID] = cmp.Or(m.endedAt[record.Route.ID], now)
	}
	for _, record := range running {
		delete(endedAt, record.Route.ID)
	}
	for _, record := range m.records {
		if at, hasEnded := endedAt[record.Route.ID]; hasEnded && now.Sub(at) < endedLifetime {
			records = append(records, record)
		}
	}
	m.records, m.endedAt = records, endedAt
}

// NewAliveMessage returns what a core that is not draining sends to every gateway's Monitor.
func NewAliveMessage() []byte { return []byte{aliveMarker} }

// HandleMessage implements link.MessageHandler.
func (m *Monitor) HandleMessage(now timeline.Instant, from link.Address, message []byte) {
	if slices.Equal(message, NewAliveMessage()) {
		m.heardAt[from.Node] = now
	} else {
		m.Directory.HandleMessage(now, from, message)
	}
}

// Advance implements link.Timer.
func (m *Monitor) Advance(now timeline.Instant) timeline.Instant {
	if now >= m.sendAt {
		m.sendAt = now.Add(Interval)
		m.replaceLostCores(now)
		m.sendChanges(now)
		m.sendFirstCores(now)
	}
	return min(m.Directory.Advance(now), m.sendAt)
}

func (m *Monitor) replaceLostCores(now timeline.Instant) {
	if now.Sub(m.listedAt) > liveTimeout {
		return
	}
	isLive := func(core link.NodeID) bool { return m.heardAt[core] != 0 && now.Sub(m.heardAt[core]) <= liveTimeout }
	topology, _ := m.getLayout()
	var running []link.ClassRoute
	for _, record := range m.records {
		if m.endedAt[record.Route.ID] == 0 {
			running = append(running, record.Route)
		}
	}
	for index, record := range m.records {
		isSilentFor := func(core link.NodeID, timeout time.Duration) bool {
			return now.Sub(max(m.heardAt[core], m.listedSince, m.changedAt[record.Route.ID])) > timeout
		}
		nodes := record.Route.Cores.GetNodes()
		hasOutage := !slices.ContainsFunc(nodes, func(core link.NodeID) bool { return !isSilentFor(core, outageTimeout) })
		lost := slices.DeleteFunc(nodes, func(core link.NodeID) bool {
			return !hasOutage && !isSilentFor(core, lossTimeout)
		})
		cores := record.Route.Cores
		if len(lost) > 0 {
			cores = topology.ReplaceCores(cores, lost, isLive, running)
		}
		cores = topology.MaskRelays(cores)
		if index < len(running) {
			running[index].Cores = cores
		}
		if cores != record.Route.Cores {
			// After a failure or a conflict, the next list shows what to do.
			m.ChangeCores(now, record, cores, func(changed directory.ClassRecord, err error) {
				if err == nil {
					m.updateRecord(now, changed)
				}
			})
		}
	}
}

func (m *Monitor) updateRecord(now timeline.Instant, changed directory.ClassRecord) {
	for index, record := range m.records {
		if record.Route.ID == changed.Route.ID && record.Generation < changed.Generation {
			m.records[index], m.changedAt[changed.Route.ID], m.sendAt = changed, now, now
		}
	}
}

// sendChanges repeats every running class's change, for nodes that have restarted and for tickets from before it.
// A relay that reports the digest of this list gets it only at each refreshInterval.
func (m *Monitor) sendChanges(now timeline.Instant) {
	var message []byte
	topology, relays := m.getLayout()
	for _, record := range m.records {
		if record.Generation > 0 {
			change := link.CoreChange{
				Class: record.Route.ID, Generation: record.Generation, Cores: record.Route.Cores,
				ReplacedCores: topology.MaskRelays(record.ReplacedCores),
			}
			if m.SignChange != nil {
				change.Signature = m.SignChange(record.Route, change)
			}
			message = appendChange(message, change)
		}
	}
	if len(message) == 0 {
		return
	}
	for _, core := range topology.Cores {
		m.mesh.Send(link.Address{Node: core.ID}, slices.Clone(message))
	}
	digest, isRefreshDue := computeDigest(message), now >= m.refreshAt
	if isRefreshDue {
		m.refreshAt = now.Add(refreshInterval)
	}
	for _, relay := range relays {
		if relay.ChangeDigest == digest && !isRefreshDue {
			continue
		}
		for port := range max(relay.WorkerCount, 1) {
			m.mesh.Send(link.Address{Node: relay.ID, Port: uint8(port)}, slices.Clone(message))
		}
	}
}
