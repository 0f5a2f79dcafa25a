package node

import (
	"encoding/json"
	"net/http"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway"
)

// scrapeTarget is an element of Prometheus's HTTP service discovery.
type scrapeTarget struct {
	Targets []netip.AddrPort  `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// listScrapeTargets omits a node whose debug address only its own machine can reach, unless the whole node is on loopback.
func listScrapeTargets(cluster *config.Cluster) []scrapeTarget {
	targets := []scrapeTarget{}
	for _, node := range cluster.Nodes {
		address := node.DebugAddress
		if address.Addr().IsUnspecified() {
			address = netip.AddrPortFrom(node.ControlAddress.Addr(), address.Port())
		}
		if address.IsValid() && (!address.Addr().IsLoopback() || node.ControlAddress.Addr().IsLoopback()) {
			labels := map[string]string{"instance": node.Name, "role": string(node.Role), "node_region": node.Region,
				"machine": node.Machine}
			targets = append(targets, scrapeTarget{[]netip.AddrPort{address}, labels})
		}
	}
	return targets
}

func (p *process) serveScrapeTargets(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	// Writing fails only if the client has gone.
	_ = json.NewEncoder(w).Encode(listScrapeTargets(p.getCluster()))
}

// getCapacityMetrics returns nothing until the gateway knows the classes, so that no autoscaler acts on a plan of zero.
func getCapacityMetrics(server *gateway.Gateway) (metrics []prometheus.Metric) {
	if !server.Store.IsReady() {
		return nil
	}
	for _, region := range server.Cluster.GetCapacity(api.DefaultPlanningHorizon).Regions {
		addMetric := func(name, help string, value int) {
			description := prometheus.NewDesc("classroom_capacity_"+name, help, []string{"region"}, nil)
			metrics = append(metrics, prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), region.Region))
		}
		addMetric("worker_count", "Relay workers that take viewers.", region.WorkerCount)
		addMetric("needed_worker_count", "Relay workers that the present viewers need.", region.NeededWorkerCount)
		addMetric("planned_worker_count", "Relay workers that the classes of the next hour need.", region.PlannedWorkerCount)
	}
	return metrics
}
