package membership

import (
	"math/rand/v2"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestGatewayListsGiveTheSameGatewaysInAnyOrderOfArrival(t *testing.T) {
	const maxID = 5
	newGateway := func(id link.NodeID) ListedGateway {
		return ListedGateway{ID: id, Description: Description{Fingerprint: [32]byte{byte(id)}}, MinLastNodeID: id}
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all, merged GatewayLists
		for _, issueTime := range random.Perm(6) {
			list := &GatewayList{IssuedUnixNanoseconds: int64(issueTime), LastNodeID: link.NodeID(1 + random.IntN(maxID))}
			for id := link.NodeID(1); id <= list.LastNodeID; id++ {
				if random.IntN(6) > 0 {
					list.Gateways = append(list.Gateways, newGateway(id))
				}
			}
			all = append(all, list)
			merged, _ = merged.AddList(list)
		}
		for id := link.NodeID(1); id <= maxID; id++ {
			gateway := newGateway(id)
			isAdded := slices.ContainsFunc(all, func(l *GatewayList) bool { return l.LastNodeID >= id })
			isDeleted := slices.ContainsFunc(all, func(l *GatewayList) bool {
				return l.LastNodeID >= id && !HasGateway(l.Gateways, gateway)
			})
			if merged.IsDeleted(gateway) != isDeleted || HasGateway(merged.ListGateways(), gateway) != (isAdded && !isDeleted) {
				t.Fatalf("seed %d: gateway %d has isAdded %t and isDeleted %t, but the gateways are %+v", seed, id, isAdded, isDeleted,
					merged.ListGateways())
			}
		}
		for _, list := range all {
			if _, isChanged := merged.AddList(list); isChanged {
				t.Fatalf("seed %d: the repetition of list %d changes the result", seed, list.IssuedUnixNanoseconds)
			}
		}
	}
}
