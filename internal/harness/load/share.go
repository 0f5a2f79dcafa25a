package load

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// Share describes one machine's part in a run on several. With the zero value this machine runs everything.
type Share struct {
	Machines     []Machine
	MachineIndex int
	// PreparedDirectory is a copy of what PrepareCluster wrote.
	PreparedDirectory string
	// FirstPort is where the first machine listens for the others. Each machine's nodes use the ports after it.
	FirstPort uint16
	// Start, if set, is the scenario's time 0 on the first machine's clock. By default it is as soon as all are ready.
	Start time.Time
	// LocalRelays runs each viewer on a machine with relays, and starts it at those in place of the gateway's choice.
	LocalRelays bool
	// ExternalFaults leaves the scenario's faults to somebody else. The run only evaluates the time after each.
	ExternalFaults bool
}

// PrepareCluster writes the cluster file and the secrets that the machines of a run share. Each machine
// replaces the addresses.
func PrepareCluster(s *scenario.Scenario, directory string) error {
	plan := scenario.Expand(s.WithViewerCount(1))
	cluster, err := localcluster.Create(
		localcluster.Options{Directory: directory, Nodes: getNodeSpecs(plan, nil), ShardCount: s.Cluster.ShardCount},
	)
	if err != nil {
		return err
	}
	return cluster.Stop()
}

// joinMachines computes the layout and starts the exchange. On several machines it also sets c.cluster.
func (c *coordinator) joinMachines(ctx context.Context) (err error) {
	machines := c.Machines
	if len(machines) == 0 {
		machines = []Machine{{Host: "localhost", Roles: machineRoles}}
	}
	if c.MachineIndex < 0 || c.MachineIndex >= len(machines) {
		return fmt.Errorf("the machine index is %d, expected 0 to %d", c.MachineIndex, len(machines)-1)
	}
	c.layout, err = newLayout(c.plan, machines, c.LocalRelays)
	if err != nil {
		return err
	}
	if len(c.Machines) == 0 {
		c.exchange, err = startExchange(0, netip.AddrPort{}, "")
		return err
	}
	c.cluster, err = config.Load(filepath.Join(c.PreparedDirectory, config.FileName))
	if err != nil {
		return err
	}
	if err := c.layout.assignAddresses(ctx, c.plan, c.cluster, c.FirstPort); err != nil {
		return err
	}
	secret, err := c.cluster.LoadTokenSigningKey()
	if err != nil {
		return err
	}
	key, err := computeDigest(secret, c.plan.Scenario, machines, c.LocalRelays, c.ExternalFaults)
	if err != nil {
		return err
	}
	host, err := resolveHost(ctx, machines[0].Host)
	if err != nil {
		return err
	}
	c.exchange, err = startExchange(c.MachineIndex, netip.AddrPortFrom(host, c.FirstPort), key)
	return err
}

func (c *coordinator) probeClock(ctx context.Context) (ClockReading, error) {
	var regionRoundTrip time.Duration
	if machines := c.layout.machines; c.layout.hasRegions() {
		regionRoundTrip = c.plan.GetRoundTrip(machines[0].Region, machines[c.MachineIndex].Region)
	}
	return c.exchange.probeClock(ctx, regionRoundTrip, len(c.layout.machines))
}

// startAgreement is what the machines agree on once all are ready.
type startAgreement struct {
	// Start is a reading of the first machine's clock.
	Start time.Duration `json:"start"`
	// ClockError bounds the difference between the clocks of any two machines with clients.
	ClockError time.Duration `json:"clock_error"`
}

// agreeOnStart returns the scenario's time 0 on this machine's clock. It is at least setupTime away.
func (c *coordinator) agreeOnStart(ctx context.Context, setupTime time.Duration) (start time.Time, err error) {
	type readiness struct{ SetupTime, ClockUncertainty time.Duration }
	machine, machineCount := c.getMachine(), len(c.layout.machines)
	machine.Clock, err = c.probeClock(ctx)
	if err != nil {
		return start, err
	}
	own := readiness{SetupTime: setupTime}
	if machine.ClientCount > 0 {
		own.ClockUncertainty = machine.Clock.Uncertainty
	}
	agreement, err := combineValues(
		ctx,
		c.exchange,
		round{name: "start", machineCount: machineCount},
		own,
		func(all []readiness) (a startAgreement, err error) {
			for _, other := range all {
				own = readiness{max(own.SetupTime, other.SetupTime), max(own.ClockUncertainty, other.ClockUncertainty)}
			}
			a.Start = readClock() + own.SetupTime
			if machineCount > 1 {
				a.Start, a.ClockError = a.Start+decisionLead, 2*(own.ClockUncertainty+clockDriftAllowance)
			}
			if requested := time.Duration(c.Start.UnixNano()); !c.Start.IsZero() {
				if requested < a.Start {
					return a, fmt.Errorf(
						"--start is %v too early for the machines to be ready",
						(a.Start - requested).Round(time.Millisecond),
					)
				}
				a.Start = requested
			}
			return a, nil
		},
	)
	c.processes.Start, c.processes.ClockError = time.Unix(0, agreement.Start.Nanoseconds()).UTC(), agreement.ClockError
	return machine.Clock.toLocalTime(agreement.Start), err
}

// measureClockError probes the clock again after the run. The first machine waits for those with clients.
func (c *coordinator) measureClockError(ctx context.Context) error {
	machine := c.getMachine()
	if machine.ClientCount == 0 && c.MachineIndex != 0 {
		return nil
	}
	last, err := c.probeClock(ctx)
	if err != nil {
		return err
	}
	machine.ClockError = max(machine.Clock.Uncertainty, machine.Clock.getErrorAt(last))
	others := slices.DeleteFunc(slices.Clone(c.layout.clients[1:]), func(clients []assignedClient) bool { return len(clients) == 0 })
	return c.exchange.waitForMachines(ctx, "end", 1+len(others))
}
