package reroute

import (
	"testing"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/timeline"
)

// countingMesh delivers every message to one Table.
type countingMesh struct {
	table        Table
	messageCount int
}

func (m *countingMesh) Send(_ link.Address, message []byte) {
	m.messageCount++
	m.table.HandleMessage(1, message, func(timeline.Instant, link.CoreChange) {})
}

func TestRelayGetsTheChangesOnlyWhileItLacksThem(t *testing.T) {
	mesh, now := &countingMesh{}, timeline.Instant(1)
	balancer := placement.NewBalancer(&placement.Topology{Relays: []placement.Node{{ID: 1}}})
	monitor := NewMonitor(nil, mesh, func() (*placement.Topology, []placement.Node) { return balancer.GetLayout(now) })
	monitor.records = []directory.ClassRecord{{Route: link.ClassRoute{ID: 7}}}
	changeCores, restartRelay := func() { monitor.records[0].Generation++ }, func() { mesh.table = Table{} }
	for index, causeMessage := range []func(){changeCores, changeCores, restartRelay, func() { now = now.Add(refreshInterval) }} {
		causeMessage()
		for range 10 {
			now = now.Add(Interval)
			reports, _ := placement.DecodeReports(placement.AppendReports(nil,
				placement.Report{Relay: 1, Load: placement.Load{ChangeDigest: mesh.table.Digest}}))
			balancer.HandleReport(now, 1, reports[0].Load)
			monitor.sendChanges(now)
		}
		if mesh.messageCount != index+1 || mesh.table.GetChange(7).Generation != monitor.records[0].Generation {
			t.Fatalf("step %d: the relay has %+v after %d messages, expected one in each step", index, mesh.table.GetChange(7),
				mesh.messageCount)
		}
	}
}
