package node

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/link"
)

// restartPollInterval is the period at which a gateway asks a drained node whether it runs again.
const restartPollInterval = 2 * time.Second

// drainedNodes is a gateway's set of the nodes that an operator has stopped on purpose, so that their silence is no outage.
type drainedNodes struct {
	ids sync.Map
}

func (d *drainedNodes) listIDs() (ids []link.NodeID) {
	for id := range d.ids.Range {
		ids = append(ids, id.(link.NodeID))
	}
	return ids
}

// recordDrain keeps id in the set until that node has started again or has left the cluster file.
func (p *process) recordDrain(ctx context.Context, id link.NodeID) {
	if _, isKnown := p.queries.drained.ids.LoadOrStore(id, nil); isKnown {
		return
	}
	go func() {
		defer p.queries.drained.ids.Delete(id)
		for drainedAt := time.Now(); ctx.Err() == nil && p.settings.Load().nodes[id] != nil; {
			pollContext, cancel := context.WithTimeout(ctx, restartPollInterval)
			report, err := p.queryNode(pollContext, id, status.Query{})
			// A node accepts a drain queryRetryInterval before it reports one.
			isRunning := err == nil && !report.IsDraining && time.Since(drainedAt) > 2*queryRetryInterval
			if !isRunning {
				<-pollContext.Done()
			}
			if cancel(); isRunning {
				return
			}
		}
	}()
}

// getNodeMetrics names this node and the drained ones, so that an alert rule can match the two.
func (p *process) getNodeMetrics() []prometheus.Metric {
	newMetric := func(name, help, node string) prometheus.Metric {
		return prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, []string{"node"}, nil), prometheus.GaugeValue, 1, node)
	}
	metrics := []prometheus.Metric{newMetric("classroom_node_info", "The node that exports these metrics.", p.self.Name)}
	for _, id := range p.queries.drained.listIDs() {
		if node := p.settings.Load().nodes[id]; node != nil {
			metrics = append(metrics, newMetric("classroom_node_drained", "A node that an operator has drained.", node.Name))
		}
	}
	return append(metrics, p.getRecordingMetrics()...)
}
