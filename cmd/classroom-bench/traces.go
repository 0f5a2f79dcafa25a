package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/harness/tracebench"
)

type tracesCommand struct {
	Directory string `arg:"" help:"Directory of NAME-down.mm.gz, NAME-up.mm.gz and NAME.rate files." type:"existingdir"`
	tracebench.Options
	Only     string `help:"Play only the links whose name contains this text." placeholder:"TEXT"`
	Report   string `help:"Write the figures to this file as JSON." placeholder:"FILE"`
	Baseline string `help:"Compare with this --report of another version, in place of release 35f0f1e9's figures." type:"existingfile"`
}

func (c *tracesCommand) Run(ctx context.Context) error {
	baselines, err := c.loadBaselines()
	if err != nil {
		return err
	}
	links, err := tracebench.LoadDirectory(c.Directory)
	if err != nil {
		return err
	}
	links = slices.DeleteFunc(links, func(link tracebench.Link) bool { return !strings.Contains(link.Name, strings.ToLower(c.Only)) })
	if len(links) == 0 {
		return fmt.Errorf("--only is %q, which is part of no link's name in %s", c.Only, c.Directory)
	}
	results, err := tracebench.Run(ctx, links, &c.Options)
	if err != nil {
		return err
	}
	comparisons := tracebench.Compare(results, baselines)
	if err := errors.Join(tracebench.PrintTable(os.Stdout, comparisons), c.writeReport(results)); err != nil {
		return err
	}
	if comparisons[len(comparisons)-1].MissesTarget() {
		return errNotPassed
	}
	return nil
}

func (c *tracesCommand) loadBaselines() (baselines []tracebench.Result, err error) {
	if c.Baseline == "" {
		return tracebench.GetReleaseResults()
	}
	data, err := os.ReadFile(c.Baseline)
	if err == nil {
		err = json.Unmarshal(data, &baselines)
	}
	if err != nil {
		return nil, fmt.Errorf("--baseline %s: %w", c.Baseline, err)
	}
	return baselines, nil
}

func (c *tracesCommand) writeReport(results []tracebench.Result) error {
	if c.Report == "" {
		return nil
	}
	data, err := json.MarshalIndent(results, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(c.Report, append(data, '\n'), 0o600)
}
