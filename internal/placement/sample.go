package placement

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// SampleRelays returns up to count relays for a viewer who has lost its own: half of them in region,
// and the rest elsewhere. It knows no load, so it spreads viewers evenly by their session. All viewers of
// class id get theirs from two pools of about standbyPoolSize, which bounds the relays that a search for the teacher probes.
func (t *Topology) SampleRelays(id class.ID, region string, session uint64, count int) []link.NodeID {
	var local, remote []link.NodeID
	for index := range t.Relays {
		if relay := &t.Relays[index]; relay.Region == region {
			local = append(local, relay.ID)
		} else {
			remote = append(remote, relay.ID)
		}
	}
	samplePool := func(pool []link.NodeID, count int) (sample []link.NodeID) {
		start := mixBits(uint64(id))>>1 + hashPair(session, uint64(len(pool)))%uint64(min(max(len(pool), 1), standbyPoolSize))
		for offset := range min(count, len(pool)) {
			sample = append(sample, pool[(start+uint64(offset))%uint64(len(pool))])
		}
		return sample
	}
	local = samplePool(local, max(count/2, count-len(remote)))
	return slices.Concat(local, samplePool(remote, count-len(local)))
}

// SampleLiveRelays returns up to count relays for a viewer who reaches none of its own: those that report and have room first. Different
// seeds yield different relays, so repeated requests find every one.
func (b *Balancer) SampleLiveRelays(now timeline.Instant, seed uint64, count int) (sample []link.NodeID) {
	getRank := func(relay *Node) int {
		switch load := b.loads[relay.ID]; {
		case !load.isLive(now) || load.IsDraining:
			return 2
		case b.isFull(rankedRelay{Node: relay, load: load}):
			return 1
		default:
			return 0
		}
	}
	relays := getPointers(b.topology.Relays)
	slices.SortFunc(relays, func(first, second *Node) int {
		return cmp.Compare(hashPair(seed, uint64(first.ID)), hashPair(seed, uint64(second.ID)))
	})
	// The gateway's own view can be wrong, so the first relay of the random order stays in the sample, whatever its rank.
	if len(relays) > count {
		slices.SortStableFunc(relays[1:], func(first, second *Node) int { return getRank(first) - getRank(second) })
		relays = relays[:count]
	}
	slices.SortStableFunc(relays, func(first, second *Node) int { return getRank(first) - getRank(second) })
	for _, relay := range relays {
		sample = append(sample, relay.ID)
	}
	return sample
}
