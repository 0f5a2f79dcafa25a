package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

type capacityCommand struct {
	configFlag
	Within time.Duration `default:"1h" help:"Plan for the classes that start within this time."`
	JSON   bool          `name:"json" help:"Print the API's reply."`
}

func (c *capacityCommand) Run(ctx context.Context) error {
	if c.Within < time.Second {
		return fmt.Errorf("--within is %v, expected at least 1s", c.Within)
	}
	return c.callGateway(func(apiClient *api.Client) error {
		capacity, err := apiClient.GetCapacity(ctx, c.Within)
		if err != nil {
			return err
		}
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(capacity)
		}
		rows := []string{"REGION\tWORKERS\tVIEWERS\tNEEDED WORKERS\tPLANNED VIEWERS\tPLANNED WORKERS"}
		for _, r := range capacity.Regions {
			rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%d",
				r.Region, r.WorkerCount, r.ViewerCount, r.NeededWorkerCount, r.PlannedViewerCount, r.PlannedWorkerCount))
		}
		return printTable(rows)
	})
}

type usageCommand struct {
	Name string   `arg:"" help:"Name of the class."`
	ID   class.ID `help:"ID of an earlier class with that name."`
}

func (c *usageCommand) Run(ctx context.Context, parent *classCommand) error {
	return parent.callGateway(func(apiClient *api.Client) error {
		usage, err := apiClient.GetClassUsage(ctx, c.Name, c.ID)
		if err != nil {
			return err
		}
		return printReport(false, nil, []string{usageHeadings, formatUsage(usage.UsageTotals)}, usage.Gaps)
	})
}
