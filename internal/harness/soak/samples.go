package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/scrape"
)

const (
	mebibyte = 1 << 20
	// blockSize is the unit of Stat_t.Blocks.
	blockSize = 512
	// growthTolerance is the share by which a peak may exceed the previous one, beyond Resource.Slack.
	growthTolerance = 0.1
	scrapeTimeout   = 30 * time.Second
)

// Resource is something that a node could leak.
type Resource struct {
	Name string
	// Slack is the growth that noise explains on a node that uses little of the resource.
	Slack float64
	// metric is the Prometheus gauge, which is divided by unit. It is empty for the disk.
	metric string
	unit   float64
}

var resources = []Resource{
	{"live_heap_mib", 2, "go_memstats_heap_alloc_bytes", mebibyte},
	{"resident_mib", 8, "process_resident_memory_bytes", mebibyte},
	{"goroutines", 10, "go_goroutines", 1},
	{"descriptors", 10, "process_open_fds", 1},
	{"disk_mib", 4, "", mebibyte},
}

// Trend is one node's use of one resource.
type Trend struct {
	Node     string
	Resource Resource
	// Peaks and Minimums hold the extremes of each third of the run. The first third is the warm-up.
	Peaks, Minimums [3]float64
}

func newTrend(node string, resource Resource, samples []float64) Trend {
	trend := Trend{Node: node, Resource: resource}
	for third := range trend.Peaks {
		part := samples[len(samples)*third/3 : len(samples)*(third+1)/3]
		trend.Peaks[third], trend.Minimums[third] = slices.Max(part), slices.Min(part)
	}
	return trend
}

// IsFlat is false if both the peak and the minimum grow, as in a leak. A cycle of compaction can be longer than a third of
// the run, and then raises one of them.
func (t Trend) IsFlat() bool {
	hasGrown := func(values [3]float64) bool { return values[2] > values[1]*(1+growthTolerance)+t.Resource.Slack }
	return !hasGrown(t.Peaks) || !hasGrown(t.Minimums)
}

// recorder keeps every sample, and writes it to a CSV file.
type recorder struct {
	cluster *localcluster.Cluster
	file    io.Writer
	// samples is indexed by node, resource and time.
	samples [][][]float64
}

func newRecorder(cluster *localcluster.Cluster, file io.Writer) *recorder {
	r := &recorder{cluster: cluster, file: file}
	for range cluster.Config.Nodes {
		r.samples = append(r.samples, make([][]float64, len(resources)))
	}
	fmt.Fprintln(file, "seconds,node,resource,value")
	return r
}

// sampleNodes returns each resource's sum over the nodes.
func (r *recorder) sampleNodes(ctx context.Context, elapsed time.Duration) (map[string]int, error) {
	totals := make(map[string]int)
	for nodeIndex := range r.cluster.Config.Nodes {
		node := &r.cluster.Config.Nodes[nodeIndex]
		values, err := r.readResources(ctx, node)
		if err != nil {
			return nil, fmt.Errorf("sample node %s: %w", node.Name, err)
		}
		for index, value := range values {
			r.samples[nodeIndex][index] = append(r.samples[nodeIndex][index], value)
			totals[resources[index].Name] += int(value)
			if _, err := fmt.Fprintf(r.file, "%.0f,%s,%s,%.2f\n", elapsed.Seconds(), node.Name, resources[index].Name, value); err != nil {
				return nil, err
			}
		}
	}
	return totals, nil
}

func (r *recorder) readResources(ctx context.Context, node *config.Node) ([]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	// The collection that this request forces leaves only live objects on the heap.
	if _, err := scrape.FetchDebugPage(ctx, node, "/debug/pprof/heap?gc=1"); err != nil {
		return nil, err
	}
	diskSize, err := measureDirectory(r.cluster.Config.GetDataDirectory(node))
	if err != nil {
		return nil, err
	}
	metrics, err := scrape.ReadMetrics(ctx, node)
	if err != nil {
		return nil, err
	}
	var values []float64
	for _, resource := range resources {
		value, isFound := metrics[resource.metric]
		if resource.metric == "" {
			value = float64(diskSize)
		} else if !isFound {
			return nil, fmt.Errorf("metric %s is missing", resource.metric)
		}
		values = append(values, value/resource.unit)
	}
	return values, nil
}

// measureDirectory skips files that are deleted while it runs, and returns 0 for a missing directory.
func measureDirectory(directory string) (size int64, err error) {
	err = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err == nil {
			// Preallocated blocks count, although the file's length does not show them.
			size += info.Sys().(*syscall.Stat_t).Blocks * blockSize
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
	return size, err
}

func (r *recorder) getTrends() []Trend {
	var trends []Trend
	for nodeIndex, node := range r.cluster.Config.Nodes {
		for index, resource := range resources {
			trends = append(trends, newTrend(node.Name, resource, r.samples[nodeIndex][index]))
		}
	}
	return trends
}
