package placement

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestLiveSampleStartsWithALiveRelayAndReachesEveryRelay(t *testing.T) {
	const relayCount, live, now = 30, link.NodeID(7), timeline.Instant(100e6)
	topology := &Topology{}
	for id := range link.NodeID(relayCount) {
		topology.Relays = append(topology.Relays, Node{ID: id + 1})
	}
	balancer, sampled := NewBalancer(topology), map[link.NodeID]bool{}
	balancer.HandleReport(now, live, Load{})
	for seed := range uint64(200) {
		sample := balancer.SampleLiveRelays(now, seed, 6)
		if len(slices.Compact(slices.Sorted(slices.Values(sample)))) != 6 || sample[0] != live {
			t.Fatalf("seed %d: sample = %v, expected six relays, starting with %d", seed, sample, live)
		}
		for _, id := range sample {
			sampled[id] = true
		}
	}
	if len(sampled) != relayCount {
		t.Errorf("the samples have %d relays, expected %d", len(sampled), relayCount)
	}
}
