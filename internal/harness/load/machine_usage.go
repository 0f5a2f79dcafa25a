package load

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// MachineReport describes the CPUs and the network of one machine, whatever else ran on them.
type MachineReport struct {
	Machine
	Index       int `json:"index"`
	NodeCount   int `json:"node_count"`
	ClientCount int `json:"client_count"`
	CPUCount    int `json:"cpu_count"`
	// Mean covers the run, and Peak holds the largest values of any second.
	Mean MachineLoad `json:"mean"`
	Peak MachineLoad `json:"peak"`
	// Seconds has one element for each second of the run.
	Seconds []MachineLoad `json:"seconds"`
	// Stalls lists the stalls of the run's CPUs. They can delay the machine's own clients, and all of UpstreamClasses.
	Stalls          []Stall  `json:"stalls,omitempty"`
	UpstreamClasses []string `json:"upstream_classes,omitempty"`
	// The machine's clients were owed AudioFrameCount frames of their teachers, of which MissedAudioCount missed T1.
	AudioFrameCount  uint64  `json:"audio_frames"`
	MissedAudioCount uint64  `json:"missed_audio_frames"`
	LateTimerPercent float64 `json:"late_timer_percent"`
	// MaxLag is that of the machine's generators and proxy.
	MaxLag time.Duration `json:"max_lag_nanoseconds"`
	Clock  ClockReading  `json:"clock"`
	// ClockError bounds the error of Clock.Offset over the whole run. It is 0 on a machine without clients.
	ClockError time.Duration `json:"clock_error_nanoseconds"`
}

// MachineLoad holds rates. The traffic is that of the busiest interface other than loopback.
type MachineLoad struct {
	BusyCores   float64 `json:"busy_cores"`
	StolenCores float64 `json:"stolen_cores"`
	// DiskWaitCores were idle while a process waited for a disk.
	DiskWaitCores float64 `json:"disk_wait_cores"`
	SentMbps      float64 `json:"sent_mbps"`
	ReceivedMbps  float64 `json:"received_mbps"`
	// ProxyCores is the part of BusyCores that the coordinator and its proxies take.
	ProxyCores float64 `json:"proxy_cores"`
}

type machineCounters struct {
	at                                          time.Time
	busySeconds, stolenSeconds, diskWaitSeconds float64
	interfaces                                  procfs.NetDev
	own                                         Usage
}

// readMachineCounters sums the times of cpus, which are all of the machine's unless the run is confined.
func readMachineCounters(cpus []int) (machineCounters, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return machineCounters{}, err
	}
	stat, statErr := files.Stat()
	interfaces, err := files.NetDev()
	delete(interfaces, "lo")
	own, usageErr := readUsage(os.Getpid())
	counters := machineCounters{at: time.Now(), interfaces: interfaces, own: own}
	for _, index := range cpus {
		cpu := stat.CPU[int64(index)]
		counters.busySeconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		counters.stolenSeconds += cpu.Steal
		counters.diskWaitSeconds += cpu.Iowait
	}
	return counters, errors.Join(statErr, err, usageErr)
}

func (c machineCounters) getLoadSince(earlier machineCounters) MachineLoad {
	seconds := c.at.Sub(earlier.at).Seconds()
	load := MachineLoad{
		BusyCores:     (c.busySeconds - earlier.busySeconds) / seconds,
		StolenCores:   (c.stolenSeconds - earlier.stolenSeconds) / seconds,
		DiskWaitCores: (c.diskWaitSeconds - earlier.diskWaitSeconds) / seconds,
	}
	load.ProxyCores = (c.own.CPUSeconds - earlier.own.CPUSeconds) / seconds
	for name, line := range c.interfaces {
		if before, found := earlier.interfaces[name]; found {
			load.SentMbps = max(load.SentMbps, float64(line.TxBytes-before.TxBytes)*8/1e6/seconds)
			load.ReceivedMbps = max(load.ReceivedMbps, float64(line.RxBytes-before.RxBytes)*8/1e6/seconds)
		}
	}
	return load
}

func (l *MachineLoad) keepLargest(other MachineLoad) {
	l.BusyCores, l.StolenCores = max(l.BusyCores, other.BusyCores), max(l.StolenCores, other.StolenCores)
	l.ProxyCores, l.DiskWaitCores = max(l.ProxyCores, other.ProxyCores), max(l.DiskWaitCores, other.DiskWaitCores)
	l.SentMbps, l.ReceivedMbps = max(l.SentMbps, other.SentMbps), max(l.ReceivedMbps, other.ReceivedMbps)
}

// measureLoad fills in Mean, Peak and Seconds from start until end. A reading that fails is left out.
func (m *MachineReport) measureLoad(ctx context.Context, cpus []int, start, end time.Time) {
	var first, previous machineCounters
	for next := start; !next.After(end) && sleepUntil(ctx, next); next = time.Now().Add(progressInterval) {
		current, err := readMachineCounters(cpus)
		if err != nil {
			continue
		}
		if first.at.IsZero() {
			first = current
		} else {
			m.Mean = current.getLoadSince(first)
			m.Seconds = append(m.Seconds, current.getLoadSince(previous))
			m.Peak.keepLargest(m.Seconds[len(m.Seconds)-1])
		}
		previous = current
	}
}
