package load

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"zuhra.academy/classroom/internal/harness/fault"
)

// PrintTable writes the results over all classes, the enforced rows that did not pass, the use of resources and the
// verdict. With showsDetails it lists every row.
func (r *Report) PrintTable(w io.Writer, showsDetails bool) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s, seed %d: %d viewers for %g s\n", r.Scenario, r.Seed, r.ViewerCount, r.Seconds)
	if showsDetails {
		printChecks(table, "REPORTED", r.Reported)
		printChecks(table, "ENFORCED", r.Checks)
	} else {
		printByLinkClass(table, slices.Concat(r.Checks, r.Reported))
		printOpenChecks(table, r.Checks)
	}
	printLightViewers(table, r.LightViewers)
	fmt.Fprintln(table)
	if p := r.Processes; p != nil {
		r.printPhases(table)
		r.printRoles(table)
		p.printFaults(table)
		p.printStalls(table)
		r.printIncidents(table)
		r.printControl(table)
		fmt.Fprintf(table, "generator: %.3f%% of timers %v late; the largest lag was %v\n",
			p.Health.getLateTimerPercent(), lateTimerLag, p.Health.MaxLag.Round(time.Millisecond))
		fmt.Fprint(table, p.Health.LagCauses.describeCauses())
		r.printUsage(table, slices.Concat(p.Servers, p.Generators))
		if len(p.Machines) > 1 {
			p.printMachines(table)
			p.printMachineSpread(table)
			fmt.Fprintf(table, "servers: %.2f cores busy; generators: %.2f; receivers %s\n%s\n",
				sumCPUSeconds(p.Servers)/r.Seconds, sumCPUSeconds(p.Generators)/r.Seconds, p.Receivers, p.describeMachines())
		} else {
			fmt.Fprintf(table, "servers: %.2f cores busy of %d, one at most %.0f%% busy; generators: %.2f of %d; receivers %s\n",
				sumCPUSeconds(p.Servers)/r.Seconds, len(p.ServerCPUs), 100*p.PeakUtilization,
				sumCPUSeconds(p.Generators)/r.Seconds, len(p.GeneratorCPUs), p.Receivers)
		}
		fmt.Fprintf(table, "join requests: %d admitted, the slowest in %.0f ms; %d failed attempts %s\n",
			p.Joins.JoinedCount, p.Joins.MaxSeconds*1000, p.Joins.FailedAttemptCount, p.Joins.FirstError)
		if p.NodeFailure != "" {
			fmt.Fprintln(table, p.NodeFailure)
		}
	}
	if r.OnTime != nil {
		r.printOnTimeMachines(table)
	}
	for _, description := range r.Unchecked {
		fmt.Fprintln(table, "unchecked:", description)
	}
	fmt.Fprintf(table, "egress: %.0f MB per viewer-hour\n%s\n", r.EgressBytesPerViewerHour/1e6, r.FormatVerdict())
	return table.Flush()
}

func formatValue(value float64, unit string) string {
	text := strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(value, 'f', 3, 64), "0"), ".")
	return strings.TrimSpace(text + " " + unit)
}

// maxListedCount bounds the rows of processes and of a fault's siblings, which the JSON report has in full.
const maxListedCount = 24

func (p *ProcessReport) printFaults(table io.Writer) {
	for _, record := range p.Faults {
		if len(record.Siblings) > maxListedCount {
			byGain := func(a, b fault.Sibling) int { return cmp.Compare(b.AddedViewers, a.AddedViewers) }
			record.Siblings = slices.SortedStableFunc(slices.Values(record.Siblings), byGain)[:maxListedCount/4]
		}
		fmt.Fprintln(table, &record)
	}
	for _, mark := range p.Marks {
		fmt.Fprintf(table, "from outside: %s at %.2fs\n", mark.Name, mark.Seconds)
	}
}

// printUsage lists each process, unless there are many.
func (r *Report) printUsage(table io.Writer, usages []Usage) {
	if len(usages) > maxListedCount {
		return
	}
	fmt.Fprintln(table, "PROCESS\tCPU SECONDS\tCORES\tPEAK MEMORY")
	for _, usage := range usages {
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.0f MB\n",
			usage.Name, usage.CPUSeconds, usage.CPUSeconds/r.Seconds, float64(usage.PeakMemoryBytes)/1e6)
	}
}

// machineGroup describes the machines with the same roles, by the largest value of each field.
type machineGroup struct {
	MachineReport
	Count int
}

func (p *ProcessReport) groupMachines() (groups []machineGroup) {
	for _, machine := range p.Machines {
		index := slices.IndexFunc(groups, func(g machineGroup) bool { return slices.Equal(g.Roles, machine.Roles) })
		if index < 0 {
			index, groups = len(groups), append(groups, machineGroup{MachineReport: machine})
		}
		g := &groups[index]
		g.Count++
		g.CPUCount = max(g.CPUCount, machine.CPUCount)
		g.NodeCount = max(g.NodeCount, machine.NodeCount)
		g.ClientCount = max(g.ClientCount, machine.ClientCount)
		g.MaxLag = max(g.MaxLag, machine.MaxLag)
		g.Mean.keepLargest(machine.Mean)
		g.Peak.keepLargest(machine.Peak)
	}
	return groups
}

func (p *ProcessReport) printMachines(table io.Writer) {
	fmt.Fprintln(table, "\nThe largest value among the machines, as the mean / the busiest second:")
	fmt.Fprintln(table, "MACHINES\tROLES\tCPUS\tNODES\tCLIENTS\tBUSY CORES\tSTOLEN CORES\tMBIT/S OUT\tMBIT/S IN\tLAG")
	for _, g := range p.groupMachines() {
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%.1f / %.1f\t%.1f / %.1f\t%.0f / %.0f\t%.0f / %.0f\t%v\n", g.Count,
			strings.Join(g.Roles, "+"), g.CPUCount, g.NodeCount, g.ClientCount, g.Mean.BusyCores, g.Peak.BusyCores, g.Mean.StolenCores,
			g.Peak.StolenCores, g.Mean.SentMbps, g.Peak.SentMbps, g.Mean.ReceivedMbps, g.Peak.ReceivedMbps,
			g.MaxLag.Round(time.Millisecond))
	}
}

// describeMachines states what a reader must know to interpret a run on several machines.
func (p *ProcessReport) describeMachines() string {
	text := fmt.Sprintf("Every delay includes %v for the error between the clocks.", p.ClockError.Round(100*time.Microsecond))
	if p.LocalRelays {
		text += " Viewers started at the relays on their own machine, not those that the gateways chose."
	}
	if p.ExternalFaults {
		text += " Faults came from outside, so the times from a fault to its recovery are left out."
	}
	if len(p.LostMachines) > 0 {
		text += fmt.Sprintf(" The machines %v, which had no clients, left no summary.", p.LostMachines)
	}
	return text
}
