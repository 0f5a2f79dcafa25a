package load

import (
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// The condition holds in the second of four intervals, and seven timers run late in the third.
func TestLateTimersCountForTheConditionsBeforeThem(t *testing.T) {
	const collection = "  7 late timers with garbage collection, in 50% of the run\n"
	const full = "  7 late timers with full CPUs, in 50% of the run\n"
	for name, test := range map[string]struct {
		phaseCount   uint64
		cpu          procfs.CPUStat
		loopBusyTime time.Duration
		expected     string
	}{
		"short collection": {2, procfs.CPUStat{Idle: 0.05}, 0, collection},
		"long collection":  {1, procfs.CPUStat{Idle: 0.05}, 0, "  7 late timers with garbage collection, in 75% of the run\n"},
		"full CPUs":        {0, procfs.CPUStat{}, 0, full},
		"full loop":        {0, procfs.CPUStat{Idle: 0.05}, lagSampleInterval, full},
		"two conditions":   {2, procfs.CPUStat{}, 0, collection + full},
		"stolen time": {
			0, procfs.CPUStat{Steal: 0.05}, lagSampleInterval, "  7 late timers with time stolen by the host, in 50% of the run\n",
		},
		"little stolen time": {0, procfs.CPUStat{Idle: 0.05, Steal: 0.01}, 0, "  7 late timers with no known cause, in 100% of the run\n"},
	} {
		var meter lagMeter
		var cpu procfs.CPUStat
		for index := range 5 {
			sample := &lagSample{at: time.Unix(0, 0).Add(time.Duration(index) * lagSampleInterval), loopBusyTimes: []time.Duration{0}}
			if index == 2 {
				cpu.Idle, cpu.Steal = cpu.Idle+test.cpu.Idle, test.cpu.Steal
			} else {
				cpu.Idle += lagSampleInterval.Seconds()
			}
			if index >= 2 {
				sample.collectionPhase, sample.loopBusyTimes[0] = test.phaseCount, test.loopBusyTime
			}
			if index >= 3 {
				sample.lateTimerCount = 7
			}
			sample.cpus = map[int64]procfs.CPUStat{0: cpu}
			meter.addSample(sample)
		}
		var health Health
		health.add(Health{LagCauses: meter.causes})
		if actual := health.LagCauses.describeCauses(); actual != test.expected {
			t.Errorf("%s: the report is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestLagSampleHasTheOwnCPUsAndTheCollections(t *testing.T) {
	g := &generator{heap: new(heapManager)}
	g.heap.collectGarbage()
	if sample, err := g.readLagSample(); err != nil || len(sample.cpus) != runtime.NumCPU() || sample.collectionPhase != 2 {
		t.Errorf("sample = %+v, err = %v, expected %d CPUs and collectionPhase 2", sample, err, runtime.NumCPU())
	}
}
