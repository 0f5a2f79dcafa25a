package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// maxStolenTime is the most that the host may take from one CPU between two readings without a stall.
	maxStolenTime     = 50 * time.Millisecond
	stealReadInterval = 100 * time.Millisecond
)

// Stall is a time in which the host took over maxStolenTime from a CPU of a machine. The kernel accounts for stolen
// time when the CPU runs again, so Start and End are bounds, which count from the start of the scenario.
type Stall struct {
	Start  time.Duration `json:"start_nanoseconds"`
	End    time.Duration `json:"end_nanoseconds"`
	Stolen time.Duration `json:"stolen_nanoseconds"`
}

// stealReading holds the stolen seconds of each CPU since the boot.
type stealReading struct {
	at      time.Duration
	seconds []float64
}

// addStall adds the stall between two readings, if there was one.
func (m *MachineReport) addStall(previous, current stealReading) {
	var stolen time.Duration
	for index, seconds := range previous.seconds {
		stolen = max(stolen, time.Duration((current.seconds[index]-seconds)*float64(time.Second)).Round(time.Millisecond))
	}
	if stolen > maxStolenTime {
		m.Stalls = append(m.Stalls, Stall{Start: previous.at - stolen, End: current.at, Stolen: stolen})
	}
}

// watchStalls fills in Stalls for cpus from start until end. A reading that fails is left out.
func (m *MachineReport) watchStalls(ctx context.Context, cpus []int, start, end time.Time) {
	var previous stealReading
	for next := start; !next.After(end) && sleepUntil(ctx, next); next = time.Now().Add(stealReadInterval) {
		stat, err := readSystemStat()
		if err != nil {
			continue
		}
		current := stealReading{at: time.Since(start)}
		for _, cpu := range cpus {
			current.seconds = append(current.seconds, stat.CPU[int64(cpu)].Steal)
		}
		m.addStall(previous, current)
		previous = current
	}
}

// listUpstreamClasses returns the classes whose frames can cross this machine on their way to clients on another:
// those with a publisher or a core on it, and all if it has a relay that the gateways assign.
func (c *coordinator) listUpstreamClasses() (names []string) {
	hasRelay := !c.LocalRelays && slices.ContainsFunc(c.plan.Nodes, func(n scenario.Node) bool {
		return n.Role == scenario.RoleRelay && c.isOwnNode(n.ID)
	})
	hasPublisher := make([]bool, len(c.plan.Classes))
	for _, assigned := range c.layout.clients[c.MachineIndex] {
		if client := &c.plan.Clients[assigned.Index]; isOnStageLoop(client) {
			hasPublisher[client.ClassIndex] = true
		}
	}
	for index, route := range c.routes {
		if hasRelay || hasPublisher[index] || c.owned != nil && slices.ContainsFunc(route.Cores.GetNodes(), c.isOwnNode) {
			names = append(names, c.plan.Classes[index].Name)
		}
	}
	return names
}

// listStalls returns the stalls that can have delayed the frames of the clients on the machine with the index receiver.
func listStalls(summaries []*Summary, receiver int) (stalls []check.MachineStall) {
	for _, s := range summaries {
		machine := &s.Processes.Machines[0]
		classes := machine.UpstreamClasses
		if machine.Index == receiver {
			classes = nil
		} else if len(classes) == 0 {
			continue
		}
		for _, stall := range machine.Stalls {
			start, end := timeline.Instant(0).Add(stall.Start), timeline.Instant(0).Add(stall.End)
			stalls = append(stalls, check.MachineStall{Start: start, End: end, Classes: classes})
		}
	}
	return stalls
}

// listStallMarks returns a mark for each stall of any machine, the longest first.
func (p *ProcessReport) listStallMarks() (marks []Mark) {
	type machineStall struct {
		Stall
		machineIndex int
	}
	var stalls []machineStall
	for _, machine := range p.Machines {
		for _, stall := range machine.Stalls {
			stalls = append(stalls, machineStall{stall, machine.Index})
		}
	}
	slices.SortStableFunc(stalls, func(a, b machineStall) int { return cmp.Compare(b.Stolen, a.Stolen) })
	for _, stall := range stalls {
		name := fmt.Sprintf("machine %d stalled for %v", stall.machineIndex, stall.Stolen)
		marks = append(marks, Mark{name, max(stall.End-stall.Stolen, 0).Seconds()})
	}
	return marks
}

func (p *ProcessReport) printStalls(table io.Writer) {
	marks := p.listStallMarks()
	for _, mark := range marks[:min(len(marks), maxListedCount)] {
		fmt.Fprintf(table, "%s at %.2fs\n", mark.Name, mark.Seconds)
	}
	if len(marks) > maxListedCount {
		fmt.Fprintf(table, "and %d shorter stalls\n", len(marks)-maxListedCount)
	}
}
