package placement

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestClassDropsADeletedCoreWithoutASpare(t *testing.T) {
	topology := &Topology{Cores: []Node{{ID: 7}, {ID: 8}}, Relays: []Node{{ID: 9}}}
	stored := topology.MaskRelays(link.Cores{7, 8, 9})
	cores := topology.ReplaceCores(stored, stored[2:], func(link.NodeID) bool { return true }, nil)
	if expected := (link.Cores{7, 8}); cores != expected {
		t.Errorf("cores = %v, expected %v", cores, expected)
	}
}

func TestClassThatHasDroppedCoresGetsALaterOneForItsLast(t *testing.T) {
	topology := &Topology{Cores: []Node{{ID: 7}, {ID: 10}}}
	cores := topology.ReplaceCores(link.Cores{7}, []link.NodeID{7}, func(core link.NodeID) bool { return core == 10 }, nil)
	if expected := (link.Cores{10}); cores != expected {
		t.Errorf("cores = %v, expected %v", cores, expected)
	}
}
