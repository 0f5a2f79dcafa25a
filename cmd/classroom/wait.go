package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/config"
)

const readyPollInterval = 200 * time.Millisecond

type waitCommand struct {
	configFlag
	Node    string        `arg:"" help:"Name of a node on this machine."`
	Timeout time.Duration `default:"2m" help:"Time after which the command fails."`
}

func (c *waitCommand) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	node, err := cluster.FindNode("", c.Node)
	if err != nil {
		return err
	}
	if !node.DebugAddress.IsValid() {
		return fmt.Errorf("%s has no debug_address, which reports its readiness", node.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.DebugAddress.String()+"/ready", nil)
	if err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(readyPollInterval) {
		if response, err := http.DefaultClient.Do(request); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				return nil
			}
		}
	}
	return fmt.Errorf("%s is not ready after %v", node.Name, c.Timeout)
}
