package placement

import (
	"hash/crc32"
	"math"

	"zuhra.academy/classroom/internal/link"
)

// GetDomains returns each relay's failure domain: its region or, in a cluster of one region, its machine. The
// number depends only on that name, so a client can compare relays from before and after a change of the cluster.
func (t *Topology) GetDomains() map[link.NodeID]link.Domain {
	domains, hasRegions := make(map[link.NodeID]link.Domain, len(t.Relays)), len(t.GetRegions()) > 1
	for _, relay := range t.Relays {
		name := relay.Machine
		if hasRegions {
			name = relay.Region
		}
		domains[relay.ID] = GetDomain(name)
	}
	return domains
}

// GetDomain returns the failure domain of the region or machine with name.
func GetDomain(name string) link.Domain {
	return link.Domain(1 + crc32.ChecksumIEEE([]byte(name))%math.MaxUint16)
}
