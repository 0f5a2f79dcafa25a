// Package fleet is a gateway's knowledge of the other nodes: the cluster file, the load of the relays, and queries for the nodes' reports.
package fleet

import (
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/timeline"
)

// Config describes the gateway's own node and how it reaches the others.
type Config struct {
	Self      *config.Node
	QueryNode QueryNode
	// HasQueryRoute, if set, reports whether QueryNode reaches a node without a handshake.
	HasQueryRoute func(link.NodeID) bool
}

// Fleet is safe for concurrent use.
type Fleet struct {
	Config
	startedAt time.Time
	layout    atomic.Pointer[layout]

	mutex    sync.Mutex
	balancer *placement.Balancer
}

// New returns the fleet of cluster. No relay has reported its load yet.
func New(fleetConfig Config, cluster *config.Cluster) *Fleet {
	f := &Fleet{Config: fleetConfig, startedAt: time.Now(), balancer: placement.NewBalancer(cluster.GetTopology())}
	f.SetCluster(cluster)
	return f
}

// layout is what a gateway derives from the cluster file. It is never modified.
type layout struct {
	cluster     *config.Cluster
	topology    *placement.Topology
	endpoints   map[link.NodeID]api.Endpoint
	regions     []string
	turnServers []turnServer
	// publicNodes holds the nodes that have a PublicURL, so that a join searches no others.
	publicNodes []config.Node
}

// SetCluster replaces the cluster file. Relays that stay in it keep their reported load.
func (f *Fleet) SetCluster(cluster *config.Cluster) {
	next := &layout{cluster: cluster, topology: cluster.GetTopology(), endpoints: make(map[link.NodeID]api.Endpoint)}
	next.turnServers = listTURNServers(cluster)
	domains := next.topology.GetDomains()
	for _, node := range cluster.Nodes {
		if node.MediaAddress.IsValid() {
			address := node.GetPublicMediaAddress()
			next.endpoints[node.ID] = api.Endpoint{
				Node: node.ID, Region: node.Region, Domain: domains[node.ID], Address: address, TCPAddress: address,
				SecondAddress: node.SecondMediaAddress,
				Fingerprint:   node.Fingerprint,
			}
		}
		if node.PublicURL != "" {
			next.publicNodes = append(next.publicNodes, node)
		}
		if !slices.Contains(next.regions, node.Region) {
			next.regions = append(next.regions, node.Region)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.layout.Store(next)
	f.balancer = f.balancer.WithTopology(next.topology)
}

// HandleLoadReports records a relay's own report, or another gateway's summary.
func (f *Fleet) HandleLoadReports(sender link.NodeID, reports ...placement.Report) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(reports) == 1 && reports[0].Relay == sender {
		f.balancer.HandleReport(f.ReadClock(), sender, reports[0].Load)
	} else {
		f.balancer.HandleSummary(f.ReadClock(), reports)
	}
}

// PlanMoves is placement.Balancer.PlanMoves.
func (f *Fleet) PlanMoves(relay link.NodeID) []link.NodeID {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.balancer.PlanMoves(f.ReadClock(), relay)
}

// TakeLoadSummary returns the new loads of the relays that report to this gateway.
func (f *Fleet) TakeLoadSummary() []placement.Report {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.balancer.TakeSummary(f.ReadClock())
}

// GetLayout returns the topology, and the relays that report to this gateway.
func (f *Fleet) GetLayout() (*placement.Topology, []placement.Node) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.balancer.GetLayout(f.ReadClock())
}

// ReadClock returns the time on the monotonic clock that started with New.
func (f *Fleet) ReadClock() timeline.Instant {
	return timeline.Instant(1).Add(time.Since(f.startedAt))
}

// FindMediaAddress returns zero for a node that the cluster file lacks.
func (f *Fleet) FindMediaAddress(id link.NodeID) netip.AddrPort {
	if node := f.GetCluster().GetNode(id); node != nil {
		return node.MediaAddress
	}
	return netip.AddrPort{}
}

// GetEndpoints returns what a client needs to dial nodes. It omits a node without a media address.
func (f *Fleet) GetEndpoints(nodes []link.NodeID) []api.Endpoint {
	endpoints := make([]api.Endpoint, 0, len(nodes))
	for _, node := range nodes {
		if endpoint, exists := f.layout.Load().endpoints[node]; exists {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

// ValidateRegion returns a 400 error unless region is empty or in the cluster file.
func (f *Fleet) ValidateRegion(region string) error {
	if region != "" && !slices.Contains(f.layout.Load().regions, region) {
		return httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `field "region" is %q, expected one of %v`, region,
			f.layout.Load().regions)
	}
	return nil
}

// GetCluster returns the current cluster file with the enrolled nodes. The caller must not modify it.
func (f *Fleet) GetCluster() *config.Cluster { return f.layout.Load().cluster }

// GetTopology returns the topology of GetCluster. The caller must not modify it.
func (f *Fleet) GetTopology() *placement.Topology { return f.layout.Load().topology }

// AssignRelays returns the relays of a new session, and counts the session as load on the first.
func (f *Fleet) AssignRelays(id class.ID, region string, session uint64) []link.NodeID {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.balancer.AssignRelays(f.ReadClock(), id, region, session)
}

// SampleLiveRelays returns up to count relays that report their load.
func (f *Fleet) SampleLiveRelays(seed uint64, count int) []link.NodeID {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.balancer.SampleLiveRelays(f.ReadClock(), seed, count)
}

// GetRegionLoads returns the viewers and the relay workers of each region.
func (f *Fleet) GetRegionLoads() []placement.RegionLoad {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.balancer.GetRegionLoads(f.ReadClock())
}

// CountLiveRelays returns the number of relays that report their load.
func (f *Fleet) CountLiveRelays() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.balancer.GetLiveRelayCount(f.ReadClock())
}

// ListPublicURLs starts with the gateways of this region, which assign the same relays as this one.
func (f *Fleet) ListPublicURLs() []string {
	var local, remote []string
	for _, node := range f.layout.Load().publicNodes {
		if node.Region == f.Self.Region {
			local = append(local, node.PublicURL)
		} else {
			remote = append(remote, node.PublicURL)
		}
	}
	return append(local, remote...)
}
