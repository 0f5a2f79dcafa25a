package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// RankReplicas returns the order in which replicas should lead a group. Consecutive groups have
// different first choices, and the groups of one node have different second choices.
func RankReplicas(id Group, replicas []link.NodeID) []link.NodeID {
	others := slices.Sorted(slices.Values(replicas))
	first := int(id) % len(others)
	ranking := []link.NodeID{others[first]}
	others = slices.Concat(others[first+1:], others[:first])
	for offset := range others {
		ranking = append(ranking, others[(int(id)/len(replicas)+offset)%len(others)])
	}
	return ranking
}
