package netem

import (
	"testing"
	"time"
)

// runFlows returns each flow's throughput over a minute, in bit/s.
func runFlows(params Params, flowCount int) (rates []float64, stats Stats) {
	const duration = time.Minute
	path := NewPath(params, 1)
	var flows []*Flow
	for range flowCount {
		flows = append(flows, NewFlow(path))
	}
	for now := time.Duration(0); now < duration; {
		next := duration
		for _, flow := range flows {
			next = min(next, flow.Advance(now))
		}
		now = next
	}
	for _, flow := range flows {
		rates = append(rates, float64(flow.DeliveredBytes)*8/duration.Seconds())
	}
	return rates, path.GetStats()
}

func TestFlowsFillAndShareACap(t *testing.T) {
	rates, stats := runFlows(Params{Delay: 20 * time.Millisecond, Jitter: 4 * time.Millisecond, BitsPerSecond: 4e6}, 2)
	if total := rates[0] + rates[1]; total < 3.9e6 || total > 4.05e6 || min(rates[0], rates[1]) < total/3 {
		t.Errorf("two flows got %v bit/s of 4 Mbit/s", rates)
	}
	if stats != (Stats{}) {
		t.Errorf("the flows changed the path's counters: %+v", stats)
	}
}

func TestFlowFollowsTheMathisEquation(t *testing.T) {
	// 1,500 bytes ÷ 100 ms × √(1.5 ÷ 0.01) = 1.47 Mbit/s.
	if rates, _ := runFlows(Params{Delay: 50 * time.Millisecond, LossRate: 0.01}, 1); rates[0] < 1.1e6 || rates[0] > 1.9e6 {
		t.Errorf("a flow at 1%% loss got %.0f bit/s, expected about 1.47 Mbit/s", rates[0])
	}
}
