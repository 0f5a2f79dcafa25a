// Package scrape reads the debug pages and metrics of running nodes.
package scrape

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"zuhra.academy/classroom/internal/config"
)

// FetchDebugPage returns the page at path on the node's debug address.
func FetchDebugPage(ctx context.Context, node *config.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.DebugAddress.String()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// FormatBucketName returns the key under which ReadMetrics has the number of a histogram's samples up to upperBound.
func FormatBucketName(name string, upperBound float64) string {
	return fmt.Sprintf("%s_bucket{le=%g}", name, upperBound)
}

// ReadMetrics returns the node's counters, gauges and histogram buckets by name, each summed over its labels.
func ReadMetrics(ctx context.Context, node *config.Node) (map[string]float64, error) {
	page, err := FetchDebugPage(ctx, node, "/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
	values := make(map[string]float64)
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			for _, bucket := range metric.GetHistogram().GetBucket() {
				values[FormatBucketName(name, bucket.GetUpperBound())] += float64(bucket.GetCumulativeCount())
			}
		}
	}
	return values, err
}
