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
