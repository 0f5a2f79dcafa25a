package reroute

import (
	"maps"
	"testing"

	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

type firstCoresMesh struct{ received FirstCores }

func (m *firstCoresMesh) Send(_ link.Address, message []byte) { m.received = DecodeFirstCores(message) }

func TestCoresGetTheUnchangedCoresOnlyFromACurrentList(t *testing.T) {
	mesh := &firstCoresMesh{}
	monitor := NewMonitor(nil, mesh, func() (*placement.Topology, []placement.Node) {
		return &placement.Topology{Cores: []placement.Node{{ID: 3}}}, nil
	})
	monitor.setRecords(1, []directory.ClassRecord{
		{Route: link.ClassRoute{ID: 7, Cores: link.Cores{1, 2}}}, {Route: link.ClassRoute{ID: 8, Cores: link.Cores{3}}, Generation: 1},
	})
	if monitor.sendFirstCores(monitor.listedAt.Add(2 * liveTimeout)); mesh.received != nil {
		t.Errorf("an outdated list was sent: %v", mesh.received)
	}
	if monitor.sendFirstCores(1); !maps.Equal(mesh.received, FirstCores{7: {1, 2}}) {
		t.Errorf("received = %v, expected only class 7", mesh.received)
	}
}

func FuzzDecodeFirstCores(f *testing.F) {
	message := FirstCores{1: {1, 2, 3}, 1 << 31: {1 << 15}}.EncodeMessage()
	for size := range len(message) + 1 {
		f.Add(message[:size])
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		if first := DecodeFirstCores(message); !maps.Equal(DecodeFirstCores(first.EncodeMessage()), first) {
			t.Errorf("%v does not survive a round trip", first)
		}
	})
}
