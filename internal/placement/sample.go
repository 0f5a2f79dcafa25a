package placement

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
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
