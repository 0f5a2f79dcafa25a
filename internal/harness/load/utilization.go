package load

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
)

// utilizationPeriod spans two keyframe intervals, because the load varies within one.
const utilizationPeriod = 4 * time.Second

// WatchUtilization samples cpus until the returned function is called. That returns the largest share of
// a utilizationPeriod in which one of them was not idle, or 0 if the kernel does not report it.
func WatchUtilization(ctx context.Context, cpus []int) (getPeak func() float64) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan float64, 1)
	go func() {
		var meter utilizationMeter
		defer func() { result <- meter.peak }()
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-ticks:
				if idleSeconds, err := readIdleSeconds(cpus); err == nil {
					meter.addSample(time.Now(), idleSeconds)
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return func() float64 {
		cancel()
		return <-result
	}
}

func readSystemStat() (procfs.Stat, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return files.Stat()
}

func readIdleSeconds(cpus []int) (idleSeconds []float64, err error) {
	stat, err := readSystemStat()
	for _, cpu := range cpus {
		idleSeconds = append(idleSeconds, stat.CPU[int64(cpu)].Idle+stat.CPU[int64(cpu)].Iowait)
	}
	return idleSeconds, err
}

type idleSample struct {
	time time.Time
	// idleSeconds has the total of each CPU.
	idleSeconds []float64
}

type utilizationMeter struct {
	samples []idleSample
	peak    float64
}

func (m *utilizationMeter) addSample(now time.Time, idleSeconds []float64) {
	m.samples = append(m.samples, idleSample{now, idleSeconds})
	for ; now.Sub(m.samples[0].time) >= utilizationPeriod; m.samples = m.samples[1:] {
		first := m.samples[0]
		for index, seconds := range idleSeconds {
			m.peak = max(m.peak, 1-(seconds-first.idleSeconds[index])/now.Sub(first.time).Seconds())
		}
	}
}
