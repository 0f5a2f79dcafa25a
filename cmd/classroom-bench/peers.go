package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"zuhra.academy/classroom/internal/harness/load/peers"
)

type peersCommand struct {
	Scenario  string        `arg:"" help:"Scenario file with one class." type:"existingfile"`
	Servers   []string      `default:"mediamtx,janus,whep,stream" enum:"mediamtx,janus,whep,stream" help:"Servers to measure."`
	Binary    string        `help:"The classroom executable. By default it is beside this one." placeholder:"FILE"`
	GRO       bool          `help:"Receive from every server with UDP_GRO, which leaves segmentation to the receiver." name:"gro"`
	TimeLimit time.Duration `default:"4m" help:"Start no trial that would end later than this after a server's first."`
}

func (c *peersCommand) Run(ctx context.Context) error {
	options, err := (&processFlags{Binary: c.Binary, NoGRO: !c.GRO}).getOptions(&scenarioFlags{Scenario: c.Scenario}, true)
	if err != nil {
		return err
	}
	if options.Scenario.Cluster.CPUCount == 0 {
		return fmt.Errorf("%s: cluster.cpus must be set, because the result is divided by it", c.Scenario)
	}
	results, err := peers.Compare(ctx, peers.Options{Options: options, Servers: c.Servers, TimeLimit: c.TimeLimit})
	if err != nil {
		return err
	}
	return peers.PrintResults(os.Stdout, results)
}
