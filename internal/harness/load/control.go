package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/harness/scrape"
	"zuhra.academy/classroom/internal/link"
)

const (
	scrapeTimeout     = 2 * time.Second
	scrapeConcurrency = 16
)

// ControlUsage is a node's use of the control mesh during a run.
type ControlUsage struct {
	// BytesPerSecond is the TCP payload in both directions.
	BytesPerSecond float64 `json:"bytes_per_second"`
	// ConnectionCount is the number at the end.
	ConnectionCount int `json:"connections"`
	// IsIdle marks a core or a relay that sent no media.
	IsIdle bool `json:"idle,omitempty"`
}

// controlSample holds a process's counters.
type controlSample struct {
	pid                       int
	takenAt                   time.Time
	byteCount, mediaByteCount float64
	connectionCount           int
	metrics                   map[string]float64
}

// sampleControl omits the nodes that do not answer.
func (c *ownedCluster) sampleControl(ctx context.Context) []controlSample {
	samples := make([]controlSample, len(c.Config.Nodes))
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for _, node := range c.GetOwnNodes() {
		if pid := c.GetPID(node.ID); pid != 0 {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
				defer cancel()
				if metrics, err := scrape.ReadMetrics(ctx, &node); err == nil {
					samples[node.ID-1] = controlSample{
						pid: pid, takenAt: time.Now(), metrics: metrics, connectionCount: int(metrics["classroom_mesh_connection_count"]),
						byteCount:      metrics["classroom_mesh_sent_bytes_total"] + metrics["classroom_mesh_received_bytes_total"],
						mediaByteCount: metrics["classroom_"+string(node.Role)+"_sent_bytes_total"],
					}
				}
				return nil
			})
		}
	}
	_ = group.Wait()
	return samples
}

// watchControl samples the nodes now, and returns the function that samples them again and records the difference.
func (c *ownedCluster) watchControl(ctx context.Context) (record func()) {
	started := make(chan []controlSample, 1)
	go func() { started <- c.sampleControl(ctx) }()
	return func() {
		firstSamples := <-started
		for index, last := range c.sampleControl(ctx) {
			// A node that has restarted is left out, because its counters include its start.
			if first := firstSamples[index]; last.pid != 0 && last.pid == first.pid {
				c.usages[index].Control = &ControlUsage{
					BytesPerSecond:  (last.byteCount - first.byteCount) / last.takenAt.Sub(first.takenAt).Seconds(),
					ConnectionCount: last.connectionCount,
					IsIdle: c.Config.GetNode(link.NodeID(index+1)).MediaAddress.IsValid() &&
						last.mediaByteCount == first.mediaByteCount,
				}
			}
		}
	}
}

// printControl writes the cost of a node of each role, if there are too many nodes to list.
func (r *Report) printControl(table io.Writer) {
	groups := make(map[string][]Usage)
	for _, usage := range r.Processes.Servers {
		if role, _, _ := strings.Cut(usage.Name, "-"); usage.Control != nil {
			if usage.Control.IsIdle {
				role += ", idle"
			}
			groups[role] = append(groups[role], usage)
		}
	}
	if len(groups) == 0 || len(r.Processes.Servers) <= maxListedCount {
		return
	}
	fmt.Fprintln(table, "\nThe median / the largest value among the nodes that ran throughout:")
	fmt.Fprintln(table, "NODES\tROLE\tCONTROL BYTES/S\tCONTROL CONNECTIONS\tMILLICORES\tPEAK MB")
	for _, role := range slices.Sorted(maps.Keys(groups)) {
		fmt.Fprintf(table, "%d\t%s", len(groups[role]), role)
		for _, getValue := range []func(Usage) float64{
			func(u Usage) float64 { return u.Control.BytesPerSecond },
			func(u Usage) float64 { return float64(u.Control.ConnectionCount) },
			func(u Usage) float64 { return 1000 * u.CPUSeconds / r.Seconds },
			func(u Usage) float64 { return float64(u.PeakMemoryBytes) / 1e6 },
		} {
			sorted := slices.SortedFunc(slices.Values(groups[role]), func(a, b Usage) int { return cmp.Compare(getValue(a), getValue(b)) })
			fmt.Fprintf(table, "\t%.1f / %.1f", getValue(sorted[len(sorted)/2]), getValue(sorted[len(sorted)-1]))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
}
