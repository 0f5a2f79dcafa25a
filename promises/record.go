package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/workload"
)

type workloadFlags struct {
	Seed     uint64        `default:"1" help:"Seed of the workload and the faults. Recorders that share a cluster need different seeds."`
	Duration time.Duration `default:"3m" help:"Duration of the workload."`
	Students []int         `default:"36,16,10" help:"Number of students in each class."`
	Binary   string        `default:"bin/classroom" type:"existingfile" help:"Path of the classroom binary."`
}

// startWorkload completes options from the flags and config.
func (f *workloadFlags) startWorkload(ctx context.Context, config *cluster.Config, options workload.Options) (*workload.Workload, error) {
	if len(f.Students) == 0 || slices.Min(f.Students) < 1 {
		return nil, fmt.Errorf("--students is %v: expected positive numbers", f.Students)
	}
	token, err := config.SignAdminToken(f.Binary)
	if err != nil {
		return nil, err
	}
	transport, err := config.NewTransport()
	if err != nil {
		return nil, err
	}
	options.Seed, options.StudentCounts, options.AdminToken, options.Transport = f.Seed, f.Students, token, transport
	options.GatewayURLs, options.IsRecorded = config.ListGatewayURLs(), len(config.SelectNodes("recorder")) > 0
	return workload.Start(ctx, options)
}

type recordCommand struct {
	workloadFlags
	Config string `required:"" type:"existingfile" help:"Cluster file. Its secrets directory must hold token.key and ca.crt."`
	Output string `required:"" help:"Path of the history file."`
}

func (c *recordCommand) Run(ctx context.Context) error {
	config, err := cluster.ReadConfig(c.Config)
	if err != nil {
		return err
	}
	load, err := c.startWorkload(ctx, config, workload.Options{})
	if err != nil {
		return err
	}
	slog.Info("classes are running; repair all faults before the end", "duration", c.Duration)
	select {
	case <-ctx.Done():
	case <-time.After(c.Duration):
	}
	record, err := load.Finish(ctx)
	return errors.Join(err, record.WriteFile(c.Output))
}
