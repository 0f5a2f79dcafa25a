package node

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/http/pprof"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"zuhra.academy/classroom/internal/transport"
)

// statsTimeout bounds the wait for an event loop to copy its counters.
const statsTimeout = 5 * time.Second

func (p *process) newDebugHandler(started role) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		statsCollector(started.getStats),
		statsCollector(func(context.Context) (map[string]any, error) {
			return map[string]any{
				"mesh": p.mesh.GetStats(), "config": p.getConfigStats(), "node": p.getNodeMetrics(), "kernel": readKernelDrops(),
			}, nil
		}),
	)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /scrape-targets", p.serveScrapeTargets)
	mux.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		if p.queries.isDraining.Load() {
			http.Error(w, "the node is draining", http.StatusServiceUnavailable)
		} else if !started.isReady() {
			http.Error(w, "floor control has no reachable leader", http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, request *http.Request) {
		status, err := started.getStatus(request.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		// Writing fails only if the client has gone.
		_ = json.NewEncoder(w).Encode(map[string]any{string(p.self.Role): status})
	})
	if started.floorCommands != nil {
		mux.Handle("/floor/", started.floorCommands)
	}
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

// statsCollector exports the fields of stats structs as classroom_PREFIX_FIELD, so that state machines
// count in plain integers and import no metrics library. An unsigned field is a counter, and any other
// number a gauge. A slice holds one struct per worker, and its values are summed. A
// []prometheus.Metric is exported as it is.
type statsCollector func(ctx context.Context) (map[string]any, error)

// Describe sends nothing, which makes the collector unchecked.
func (statsCollector) Describe(chan<- *prometheus.Desc) {}

func (getStats statsCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statsTimeout)
	defer cancel()
	stats, err := getStats(ctx)
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	for prefix, value := range stats {
		if labeled, isLabeled := value.([]prometheus.Metric); isLabeled {
			for _, metric := range labeled {
				metrics <- metric
			}
			continue
		}
		for name, number := range flattenStats(value) {
			valueType := prometheus.GaugeValue
			if strings.HasSuffix(name, counterSuffix) {
				valueType = prometheus.CounterValue
			}
			description := prometheus.NewDesc("classroom_"+prefix+"_"+name, "See the Stats type of package "+prefix+".", nil, nil)
			metrics <- prometheus.MustNewConstMetric(description, valueType, number)
		}
	}
}

// getTransportMetrics returns the arrays of stats, which need labels.
func getTransportMetrics(stats *transport.Stats) []prometheus.Metric {
	var metrics []prometheus.Metric
	drops := prometheus.NewDesc("classroom_transport_drops_total", "Packets and tasks dropped.", []string{"reason"}, nil)
	for reason, count := range stats.Drops {
		metrics = append(metrics, prometheus.MustNewConstMetric(drops, prometheus.CounterValue, float64(count),
			transport.DropReason(reason).String()))
	}
	buckets := make(map[float64]uint64)
	var total uint64
	for index, count := range stats.LagCounts {
		// The last bucket has no upper bound.
		if total += count; index < len(stats.LagCounts)-1 {
			buckets[transport.GetLagBound(index).Seconds()] = total
		}
	}
	lag := prometheus.NewDesc("classroom_transport_lag_seconds", "Delay of timers after their deadline. The sum is not recorded.", nil, nil)
	return append(metrics, prometheus.MustNewConstHistogram(lag, total, math.NaN(), buckets))
}

const counterSuffix = "_total"

// flattenStats returns the numeric fields of stats by their snake-case path.
func flattenStats(stats any) map[string]float64 {
	numbers := make(map[string]float64)
	addNumbers(numbers, "", reflect.ValueOf(stats))
	return numbers
}

func addNumbers(numbers map[string]float64, path string, value reflect.Value) {
	name := strings.TrimPrefix(path, "_")
	switch {
	case value.Type() == reflect.TypeFor[time.Duration]():
		numbers[name+"_seconds"] += time.Duration(value.Int()).Seconds()
	case value.CanUint():
		numbers[name+counterSuffix] += float64(value.Uint())
	case value.CanInt():
		numbers[name] += float64(value.Int())
	case value.CanFloat():
		numbers[name] += value.Float()
	case value.Kind() == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.Anonymous {
				addNumbers(numbers, path, fieldValue)
			} else if field.IsExported() {
				addNumbers(numbers, path+"_"+toSnakeCase(field.Name), fieldValue)
			}
		}
	case value.Kind() == reflect.Slice:
		for index := range value.Len() {
			addNumbers(numbers, path, value.Index(index))
		}
	}
}

// wordPattern matches a word with the initialism before it, or a final initialism.
var wordPattern = regexp.MustCompile(`([A-Z]*)([A-Z][a-z0-9]+)|([A-Z0-9]+)`)

func toSnakeCase(name string) string {
	return strings.ToLower(strings.Join(strings.Fields(wordPattern.ReplaceAllString(name, "$1 $2 $3 ")), "_"))
}
