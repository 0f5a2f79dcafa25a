package reroute

import (
	"testing"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/timeline"
)

// tableMesh delivers every message to its Table.
type tableMesh struct{ Table }

func (m *tableMesh) Send(_ link.Address, message []byte) {
	m.HandleMessage(1, message, func(timeline.Instant, link.CoreChange) {})
}

func TestNodesKeepTheReplacedCoresAfterAGatewaysRestart(t *testing.T) {
	mesh := &tableMesh{}
	getLayout := func() (*placement.Topology, []placement.Node) {
		return &placement.Topology{Cores: []placement.Node{{ID: 3}}}, nil
	}
	sendRecord := func(monitor *Monitor, generation uint32, cores, replacedCores link.Cores) {
		record := directory.ClassRecord{Route: link.ClassRoute{ID: 7, Cores: cores}, Generation: generation, ReplacedCores: replacedCores}
		monitor.setRecords(1, []directory.ClassRecord{record})
		monitor.sendChanges(1)
	}
	expected := link.CoreChange{Class: 7, Generation: 1, Cores: link.Cores{1, 3}, ReplacedCores: link.Cores{0, 2}}
	monitor := NewMonitor(nil, mesh, getLayout)
	sendRecord(monitor, 0, link.Cores{1, 2}, link.Cores{})
	sendRecord(monitor, 1, expected.Cores, expected.ReplacedCores)
	sendRecord(NewMonitor(nil, mesh, getLayout), 1, expected.Cores, link.Cores{})
	if change := mesh.GetChange(7); change != expected {
		t.Errorf("change = %+v, expected %+v", change, expected)
	}
	mesh.Table = Table{}
	sendRecord(NewMonitor(nil, mesh, getLayout), 1, expected.Cores, expected.ReplacedCores)
	if change := mesh.GetChange(7); change != expected {
		t.Errorf("after the node's restart too, change = %+v, expected %+v", change, expected)
	}
}
