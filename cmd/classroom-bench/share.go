package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/harness/load"
	"zuhra.academy/classroom/internal/harness/scenario"
)

type prepareCommand struct {
	scenarioFlags
	Directory string `arg:"" help:"New directory, to be copied to every machine. It holds private keys."`
}

func (c *prepareCommand) Run() error {
	s, err := c.loadScenario()
	if err != nil {
		return err
	}
	return load.PrepareCluster(s, c.Directory)
}

type shareCommand struct {
	scenarioFlags
	processFlags
	outputFlags
	Machines       []string `arg:"" help:"Every machine, in the same order on each, as HOST[,ROLE+ROLE...[,REGION]]. The roles are gateway, floor, core, relay, recorder, teachers and viewers."` //nolint:lll // A tag cannot be wrapped.
	Index          int      `help:"This machine's index in the list, from 0." required:""`
	Prepared       string   `help:"This machine's copy of the output of prepare." placeholder:"DIRECTORY" required:"" type:"existingdir"`
	Summary        string   `help:"Write this machine's summary to this file." placeholder:"FILE" required:""`
	FirstPort      uint16   `default:"7000" help:"The first machine listens for the others here, and nodes use the next ports."`
	Start          string   `help:"Time 0, in Unix seconds on the first machine. By default when all are ready." placeholder:"SECONDS"`
	LocalRelays    bool     `help:"Run viewers beside relays and start them there, so that their traffic stays inside the machine."`
	ExternalFaults bool     `help:"Inject no fault, but evaluate the time after each. Something else must inject them."`
}

func (c *shareCommand) Run(ctx context.Context) error {
	options, err := c.getOptions(&c.scenarioFlags, true)
	if err = errors.Join(err, c.applyTo(&options), validateOutputPath("--summary", c.Summary)); err != nil {
		return err
	}
	options.Share = load.Share{
		MachineIndex:      c.Index,
		PreparedDirectory: c.Prepared,
		FirstPort:         c.FirstPort,
		LocalRelays:       c.LocalRelays,
		ExternalFaults:    c.ExternalFaults,
	}
	if c.Start != "" {
		options.Start, err = parseUnixTime(c.Start)
		if err != nil {
			return fmt.Errorf("--start: %w", err)
		}
	}
	for _, text := range c.Machines {
		machine, err := load.ParseMachine(text)
		if err != nil {
			return err
		}
		options.Machines = append(options.Machines, machine)
	}
	summary, err := load.RunShare(ctx, options)
	if err != nil {
		return err
	}
	return summary.Save(c.Summary)
}

func parseUnixTime(text string) (time.Time, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return time.Time{}, fmt.Errorf("%q is not a time in Unix seconds", text)
	}
	return time.UnixMicro(int64(seconds * 1e6)), nil
}

type mergeCommand struct {
	scenarioFlags
	reportFlags
	htmlFlag
	Summaries []string `arg:"" help:"The machines' summaries." type:"existingfile"`
	Fault     []string `help:"Mark a fault from outside, at a time in Unix seconds. Repeatable." placeholder:"SECONDS=NAME" sep:"none"`

	OmitLateMachines bool `help:"Print the table without the viewers of late generators. The exit status and the files still cover all."`
}

func (c *mergeCommand) Run() error {
	s, err := c.loadScenario()
	if err != nil {
		return err
	}
	summaries, err := load.LoadSummaries(c.Summaries)
	if err != nil {
		return err
	}
	plan := scenario.Expand(s.WithViewerCount(c.Viewers))
	report, err := load.MergeSummaries(plan, summaries)
	if err != nil {
		return err
	}
	for _, text := range c.Fault {
		seconds, name, _ := strings.Cut(text, "=")
		at, err := parseUnixTime(seconds)
		if err == nil {
			err = report.AddMark(name, at)
		}
		if err != nil {
			return fmt.Errorf("--fault: %w", err)
		}
	}
	printed := report
	if c.OmitLateMachines && report.OnTime != nil {
		printed = report.OnTime
		fmt.Printf("PARTIAL: only %d of %d machines, with %d of %d joins\n",
			len(printed.Processes.Machines), len(summaries), printed.Processes.Joins.JoinedCount, report.Processes.Joins.JoinedCount)
	}
	return errors.Join(printed.PrintTable(os.Stdout, c.Details), c.writeHTML(report), c.finishCommand(report, report.Passed))
}
