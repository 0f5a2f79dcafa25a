package placement

import (
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestRenewalsOfOneClassListABoundedSetOfRelays(t *testing.T) {
	const sampleSize = 6
	topology := &Topology{}
	for id := range link.NodeID(900) {
		topology.Relays = append(topology.Relays, Node{ID: id + 1, Region: []string{"west", "east", "north"}[id%3]})
	}
	listed := map[link.NodeID]bool{}
	for session := range uint64(5000) {
		for _, relay := range topology.SampleRelays(7, "west", session, sampleSize) {
			listed[relay] = true
		}
	}
	if len(listed) < 2*standbyPoolSize || len(listed) > 2*standbyPoolSize+sampleSize {
		t.Errorf("the renewals list %d relays, expected two pools of about %d", len(listed), standbyPoolSize)
	}
}
