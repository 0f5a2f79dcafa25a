// Command classroom-bench runs scenarios on real processes or in the simulator, and checks what the
// clients played against the targets. See docs/testing.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"zuhra.academy/classroom/internal/harness/scenario"
)

// errNotPassed follows a table that has already named the causes.
var errNotPassed = errors.New("the scenario did not pass")

type commandLine struct {
	Run      runCommand      `cmd:"" help:"Run a scenario on real processes."`
	Sim      simCommand      `cmd:"" help:"Run a scenario in virtual time."`
	Swarm    swarmCommand    `cmd:"" help:"Search for faults with scenarios that are drawn from seeds, in virtual time."`
	Traces   tracesCommand   `cmd:"" help:"Play a class over recorded links, in virtual time, and compare with an oracle."`
	Prepare  prepareCommand  `cmd:"" help:"Create the secrets that the machines of one run share."`
	Share    shareCommand    `cmd:"" help:"Run this machine's share of a scenario on several machines."`
	Merge    mergeCommand    `cmd:"" help:"Make one report from the summaries of several machines."`
	Capacity capacityCommand `cmd:"" help:"Measure and confirm the audience per server core. --viewers is the expected result."`
	Peers    peersCommand    `cmd:"" help:"Compare viewers per core with MediaMTX and Janus."`
	Soak     soakCommand     `cmd:"" help:"Run classes with churn for a long time, and check that no node leaks."`
	Floor    floorCommand    `cmd:"" help:"Check that floor control carries a very large class without delaying others."`
	Generate generateCommand `cmd:"" help:"Run one share of a scenario's clients. The run command starts it." hidden:""`
}

// scenarioFlags selects the workload.
type scenarioFlags struct {
	Scenario        string  `arg:"" help:"Scenario file." type:"existingfile"`
	Seed            *uint64 `help:"Replace the file's seed."`
	Viewers         int     `help:"Scale the classes to this many viewers in total." placeholder:"COUNT"`
	RelaysPerRegion int     `help:"Replace the file's cluster.relays_per_region." placeholder:"COUNT"`
}

// loadScenario applies Seed and RelaysPerRegion. The caller applies Viewers.
func (f *scenarioFlags) loadScenario() (*scenario.Scenario, error) {
	s, err := scenario.Load(f.Scenario)
	if err != nil {
		return nil, err
	}
	if f.Seed != nil {
		s.Seed = *f.Seed
	}
	if f.Viewers < 0 || f.Viewers > scenario.MaxViewerCount {
		return nil, fmt.Errorf("--viewers is %d, expected 1 to %d", f.Viewers, scenario.MaxViewerCount)
	}
	if f.RelaysPerRegion < 0 || f.RelaysPerRegion > scenario.MaxNodeCount {
		return nil, fmt.Errorf("--relays-per-region is %d, expected 1 to %d", f.RelaysPerRegion, scenario.MaxNodeCount)
	}
	s.Cluster.RelaysPerRegion = cmp.Or(f.RelaysPerRegion, s.Cluster.RelaysPerRegion)
	return s, nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	parsed := kong.Parse(new(commandLine), kong.Name("classroom-bench"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Plays teachers and students over impaired links, injects faults, and checks what each client played."))
	err := parsed.Run()
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	stop()
	parsed.FatalIfErrorf(err)
}
