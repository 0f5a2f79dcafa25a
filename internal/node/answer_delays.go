package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/relay"
)

// getAnswerDelayMetric returns the sum of the workers' histograms.
func getAnswerDelayMetric(workers []relay.Stats) prometheus.Metric {
	buckets := make(map[float64]uint64)
	var total uint64
	for index := range len(floorclient.AnswerDelays{}) {
		for worker := range workers {
			total += workers[worker].Floor.AnswerDelays[index]
		}
		if index < len(floorclient.AnswerDelayBounds) {
			buckets[floorclient.AnswerDelayBounds[index].Seconds()] = total
		}
	}
	const help = "Time from a student's request until floor control answered it. The sum is not recorded."
	description := prometheus.NewDesc("classroom_relay_answer_delay_seconds", help, nil, nil)
	return prometheus.MustNewConstHistogram(description, total, math.NaN(), buckets)
}
