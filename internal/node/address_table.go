package node

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

// addressReportLifetime outlasts a gateway's restart. Afterwards the cluster file applies again.
const addressReportLifetime = 10 * time.Second

// mediaAddresses are those at which nodes and clients dial a core or relay.
type mediaAddresses struct {
	Internal netip.AddrPort `json:"internal"`
	Public   netip.AddrPort `json:"public"`
}

// addressReport says where a running core or relay serves media.
type addressReport struct {
	Node link.NodeID `json:"node"`
	// SentAt is in Unix nanoseconds, and orders the reports of one node.
	SentAt int64 `json:"sent_at"`
	// Digest is that of the node's cluster file, or empty while it overrides any address in that file.
	Digest         string           `json:"digest"`
	Addresses      mediaAddresses   `json:"addresses"`
	BoundAddresses []netip.AddrPort `json:"bound_addresses"`

	receivedAt time.Time
}

// addressTable holds each node's newest report. It is safe for concurrent use, and the zero value is empty.
type addressTable struct {
	mutex   sync.Mutex
	reports map[link.NodeID]addressReport
}

func (t *addressTable) addReports(now time.Time, reports ...addressReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reports == nil {
		t.reports = make(map[link.NodeID]addressReport)
	}
	for _, report := range reports {
		if report.SentAt > t.reports[report.Node].SentAt {
			report.receivedAt = now
			t.reports[report.Node] = report
		}
	}
}

// listReports deletes the expired reports, and returns the others.
func (t *addressTable) listReports(now time.Time) []addressReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.reports, func(_ link.NodeID, report addressReport) bool {
		return now.Sub(report.receivedAt) > addressReportLifetime
	})
	return slices.Collect(maps.Values(t.reports))
}

// listDifferingReports returns the reports whose Digest is not digest, or all if that is empty.
func (t *addressTable) listDifferingReports(digest string) (reports []addressReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, report := range t.reports {
		if digest == "" || report.Digest != digest {
			reports = append(reports, report)
		}
	}
	return reports
}

// takeReports deletes and returns all reports.
func (t *addressTable) takeReports() []addressReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer clear(t.reports)
	return slices.Collect(maps.Values(t.reports))
}

// findAddressOverrides returns the reported addresses of those of nodes that do not listen where the cluster file says. All copies
// of the file agree on public addresses, so the result is empty except during a change. A node that has bound the file's address
// has no override, because only a NAT's address may have changed.
func findAddressOverrides(nodes map[link.NodeID]*config.Node, reports []addressReport) map[link.NodeID]mediaAddresses {
	overrides := make(map[link.NodeID]mediaAddresses)
	for _, report := range reports {
		node := nodes[report.Node]
		if node != nil && node.MediaAddress.IsValid() && node.GetPublicMediaAddress() != report.Addresses.Public &&
			!slices.Contains(report.BoundAddresses, node.GetMediaListenAddress()) {
			overrides[node.ID] = report.Addresses
		}
	}
	return overrides
}

// applyAddressOverride returns node with the media addresses at which it serves.
func (s *settings) applyAddressOverride(node *config.Node) *config.Node {
	if addresses, exists := s.addressOverrides[node.ID]; exists {
		node = new(*node)
		node.MediaAddress, node.PublicMediaAddress = addresses.Internal, addresses.Public
	}
	return node
}

// getEffectiveCluster returns the cluster file with all overrides applied.
func (s *settings) getEffectiveCluster() *config.Cluster {
	cluster := s.cluster.Clone()
	for index := range cluster.Nodes {
		cluster.Nodes[index] = *s.applyAddressOverride(&cluster.Nodes[index])
	}
	return cluster
}
