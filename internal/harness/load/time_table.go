package load

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// This file prints where the time of a run went: the phases beside their limits, the processes by role, and the machines.

const (
	// listedMachineCount machines with the worst results get a row of their own.
	listedMachineCount = 12
	// A machine counts as slowed by its host if that took over notableStolenCores in some second.
	notableStolenCores = 0.25
)

// RoundTrips holds the mean round trips of a plan, from which the limits of the phases follow.
type RoundTrips struct {
	CleanAccess    time.Duration `json:"clean_access_nanoseconds"`
	BetweenRegions time.Duration `json:"between_regions_nanoseconds"`
}

func computeRoundTrips(plan *scenario.Plan) (r RoundTrips) {
	const maxSampleCount = 1000
	var linkCount, pairCount time.Duration
	for index := 0; index < len(plan.Clients) && linkCount < maxSampleCount; index++ {
		if client := &plan.Clients[index]; client.LinkClass == netem.Clean {
			link := client.NewLink()
			r.CleanAccess, linkCount = r.CleanAccess+link.Up.GetParams(0).Delay+link.Down.GetParams(0).Delay, linkCount+1
		}
	}
	for from, roundTrips := range plan.RoundTrips {
		for _, roundTrip := range roundTrips[:from] {
			r.BetweenRegions, pairCount = r.BetweenRegions+roundTrip, pairCount+1
		}
	}
	return RoundTrips{r.CleanAccess / max(linkCount, 1), r.BetweenRegions / max(pairCount, 1)}
}

func (r *Report) printPhases(table io.Writer) {
	fmt.Fprintf(table, "\nMilliseconds on clean / lossy links, without excuses. The limit is for servers that take no time,\n"+
		"and round trips of %v on the link and %v between regions.\n",
		r.RoundTrips.CleanAccess.Round(time.Millisecond), r.RoundTrips.BetweenRegions.Round(time.Millisecond))
	fmt.Fprintln(table, "PHASE\tLIMIT\tHALF\t90%\t99%\tLAST\tSAMPLES\tAFTER")
	format := func(milliseconds []float64, index int) string {
		switch {
		case len(milliseconds) == 0:
			return "-"
		case milliseconds[index] > check.MaxMilliseconds:
			return "never"
		}
		return fmt.Sprint(milliseconds[index])
	}
	for _, phase := range r.Phases {
		fmt.Fprintf(table, "%s\t%.0f", phase.Name, phase.LimitMs)
		for index := range check.PhaseQuantiles {
			fmt.Fprintf(table, "\t%s / %s", format(phase.CleanMs, index), format(phase.LossyMs, index))
		}
		fmt.Fprintf(table, "\t%d\t%s\n", phase.SampleCount, phase.Window)
	}
}

// formatSpread returns the values that half of elements and 90% of them do not exceed, and the largest.
func formatSpread[T any](elements []T, format string, getValue func(*T) float64) string {
	var values []float64
	for index := range elements {
		values = append(values, getValue(&elements[index]))
	}
	slices.Sort(values)
	var parts []string
	for _, quantile := range []float64{0.5, 0.9, 1} {
		parts = append(parts, fmt.Sprintf(format, values[int(math.Ceil(quantile*float64(len(values))))-1]))
	}
	return strings.Join(parts, " / ")
}

// printRoles writes what the processes of each role did, in CPUs over the whole run.
func (r *Report) printRoles(table io.Writer) {
	p, roles := r.Processes, map[string][]Usage{}
	for _, usage := range slices.Concat(p.Servers, p.Generators, p.Coordinators) {
		role, _, _ := strings.Cut(usage.Name, "-")
		roles[role] = append(roles[role], usage)
	}
	fmt.Fprintln(table, "\nCPUs over the whole run. Time in the kernel is mostly sending and receiving. For the rest, processes")
	fmt.Fprintln(table, "waited for a packet, a timer or a disk. A coordinator runs the proxies between regions.")
	fmt.Fprintln(table,
		"ROLE\tPROCESSES\tRUNNING\tCOMPUTING\tIN THE KERNEL\tQUEUED FOR A CPU\tEACH: HALF / 90% / BUSIEST\tBUSIEST\tPEAK MEMORY")
	for _, role := range slices.Sorted(maps.Keys(roles)) {
		var total Usage
		for _, usage := range roles[role] {
			total.addTimes(usage, 1)
			total.PeakMemoryBytes += usage.PeakMemoryBytes
		}
		busiest := slices.MaxFunc(roles[role], func(a, b Usage) int { return cmp.Compare(a.CPUSeconds, b.CPUSeconds) })
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%s\t%s\t%.0f MB\n", role, len(roles[role]), total.CPUSeconds/r.Seconds,
			(total.CPUSeconds-total.KernelSeconds)/r.Seconds, total.KernelSeconds/r.Seconds, total.QueuedSeconds/r.Seconds,
			formatSpread(roles[role], "%.2f", func(u *Usage) float64 { return u.CPUSeconds / r.Seconds }),
			busiest.Name, float64(total.PeakMemoryBytes)/1e6)
	}
	if viewerSeconds := r.Workload.ViewerSeconds; viewerSeconds > 0 {
		fmt.Fprintf(table, "µs of CPU time for each viewer-second: relays %.0f, all servers %.0f, generators %.0f\n",
			1e6*sumCPUSeconds(roles["relay"])/viewerSeconds, 1e6*sumCPUSeconds(p.Servers)/viewerSeconds,
			1e6*sumCPUSeconds(p.Generators)/viewerSeconds)
	}
	fmt.Fprintln(table)
}

func (m *MachineReport) getMissedAudioPercent() float64 {
	return 100 * float64(m.MissedAudioCount) / float64(max(m.AudioFrameCount, 1))
}

// describeSlowness names the conditions that can have made the machine's results worse than the product's.
func (m *MachineReport) describeSlowness() string {
	var causes []string
	if m.Peak.StolenCores > notableStolenCores {
		causes = append(causes, "time stolen by the host")
	}
	if m.Peak.BusyCores+m.Peak.StolenCores > fullUtilization*float64(m.CPUCount) {
		causes = append(causes, "full CPUs")
	}
	if m.LateTimerPercent > maxLateTimerPercent {
		causes = append(causes, "late generator")
	}
	return cmp.Or(strings.Join(causes, ", "), "none")
}

// printMachineSpread writes how the machines differ, the worst of them, and the stolen time of each.
func (p *ProcessReport) printMachineSpread(table io.Writer) {
	machines := slices.Clone(p.Machines)
	fmt.Fprintln(table, "\nEACH MACHINE\tHALF / 90% / LAST")
	for _, row := range []struct {
		name, format string
		getValue     func(*MachineReport) float64
	}{
		{"teacher's audio missed, %", "%.4f", (*MachineReport).getMissedAudioPercent},
		{"late timers, %", "%.3f", func(m *MachineReport) float64 { return m.LateTimerPercent }},
		{"busy cores", "%.2f", func(m *MachineReport) float64 { return m.Mean.BusyCores }},
		{"stolen cores", "%.2f", func(m *MachineReport) float64 { return m.Mean.StolenCores }},
		{"cores waiting for a disk", "%.2f", func(m *MachineReport) float64 { return m.Mean.DiskWaitCores }},
	} {
		fmt.Fprintf(table, "%s\t%s\n", row.name, formatSpread(machines, row.format, row.getValue))
	}
	var missedCount uint64
	for index := range machines {
		missedCount += machines[index].MissedAudioCount
	}
	slices.SortStableFunc(machines, func(a, b MachineReport) int {
		return cmp.Or(cmp.Compare(b.MissedAudioCount, a.MissedAudioCount), cmp.Compare(b.Mean.StolenCores, a.Mean.StolenCores))
	})
	fmt.Fprintln(table, "\nThe machines that missed the most audio, as the mean / the busiest second:")
	fmt.Fprintln(table, "MACHINE\tHOST\tAUDIO MISSED\tOF ALL MISSES\tLATE TIMERS\tBUSY CORES\tSTOLEN CORES\tMBIT/S IN\tSLOWED BY")
	for _, m := range machines[:min(len(machines), listedMachineCount)] {
		fmt.Fprintf(table, "%d\t%s\t%.4f%%\t%.0f%%\t%.3f%%\t%.1f / %.1f\t%.2f / %.2f\t%.0f / %.0f\t%s\n", m.Index, m.Host,
			m.getMissedAudioPercent(), 100*float64(m.MissedAudioCount)/float64(max(missedCount, 1)), m.LateTimerPercent,
			m.Mean.BusyCores, m.Peak.BusyCores, m.Mean.StolenCores, m.Peak.StolenCores, m.Mean.ReceivedMbps, m.Peak.ReceivedMbps,
			m.describeSlowness())
	}
	const columnCount = 8
	fmt.Fprintln(table, "\nThe stolen cores of every machine, as the mean / the busiest second. * marks a late generator.")
	for row := range slices.Chunk(p.Machines, columnCount) {
		for _, m := range row {
			mark := ""
			if m.LateTimerPercent > maxLateTimerPercent {
				mark = "*"
			}
			fmt.Fprintf(table, "%d%s: %.2f / %.2f\t", m.Index, mark, m.Mean.StolenCores, m.Peak.StolenCores)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
}

// printOnTimeMachines writes the part of the run that no late generator has touched.
func (r *Report) printOnTimeMachines(table io.Writer) {
	part := r.OnTime
	fmt.Fprintf(table, "\nWithout the viewers of late generators: %d of %d machines, with %d of %d joins. This is no verdict on the run.\n",
		len(part.Processes.Machines), len(r.Processes.Machines), part.Processes.Joins.JoinedCount, r.Processes.Joins.JoinedCount)
	part.printPhases(table)
	printChecks(table, "ON TIME", slices.DeleteFunc(slices.Clone(part.Checks), func(c check.Check) bool { return !c.HasFailed() }))
	fmt.Fprintf(table, "the machines that kept time: %s\n\n", part.FormatVerdict())
}
