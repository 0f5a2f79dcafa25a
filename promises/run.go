package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/faults"
	"zuhra.academy/classroom/promises/rules"
	"zuhra.academy/classroom/promises/workload"
)

type runCommand struct {
	workloadFlags
	Faults       []string `help:"Kinds of faults, from: ${faults}. The default is all."`
	ChurnMembers bool     `default:"true" negatable:"" help:"Enrol, stop, revoke and kill relays throughout the run."`
	Bucket       bool     `default:"true" negatable:"" help:"Store the recordings in a bucket of SeaweedFS."`
}

// Run keeps the history and the nodes' logs in a temporary directory unless every promise held.
func (c *runCommand) Run(ctx context.Context) error {
	directory, err := os.MkdirTemp("", fmt.Sprintf("promises-%d-", c.Seed))
	if err != nil {
		return err
	}
	if err := c.recordAndCheck(ctx, directory); err != nil {
		slog.Info("kept the history and the logs", "directory", directory)
		return err
	}
	return os.RemoveAll(directory)
}

// recordAndCheck leaves nodes running after an early error. They get SIGKILL when this process exits.
func (c *runCommand) recordAndCheck(ctx context.Context, directory string) error {
	local, err := cluster.Create(c.Binary, directory, cluster.Regions[c.Seed%uint64(len(cluster.Regions))])
	if err != nil {
		return err
	}
	if c.Bucket {
		if err := local.EnableBucket(ctx); err != nil {
			return err
		}
	}
	options := workload.Options{
		IsLocal: true, VisitRecordings: local.VisitRecordings, Webhooks: &workload.WebhookReceiver{},
	}
	server := httptest.NewUnstartedServer(options.Webhooks)
	defer server.Close()
	server.Listener, err = net.Listen("tcp", cluster.FormatAddress(cluster.CleanClients)+":0")
	if err != nil {
		return err
	}
	options.Webhooks.Secret, err = local.EnableWebhooks("http://" + server.Listener.Addr().String())
	if err != nil {
		return err
	}
	server.Start()
	if err := local.Repair(ctx); err != nil {
		return err
	}
	load, err := c.startWorkload(ctx, local.Config, options)
	if err != nil {
		return err
	}
	churnContext, stopChurn := context.WithCancel(ctx)
	var churn errgroup.Group
	if c.ChurnMembers {
		churn.Go(func() error { return local.ChurnMembers(churnContext, c.Seed) })
	}
	injected, faultError := faults.Schedule{Seed: c.Seed, Duration: c.Duration, Names: c.Faults, OnFault: load.NotifyFault}.Run(ctx, local)
	stopChurn()
	record, auditError := load.Finish(ctx)
	record.Faults, record.PacketLag = injected, local.GetPacketLag()
	return errors.Join(faultError, auditError, churn.Wait(), local.StopNodes(syscall.SIGKILL, local.Nodes),
		record.WriteFile(filepath.Join(directory, "history.gob")), rules.WriteReport(os.Stdout, record))
}
