package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// CapacityPath serves a Capacity.
const CapacityPath = "/v1/capacity"

// DefaultPlanningHorizon leaves time to start machines.
const DefaultPlanningHorizon = time.Hour

// Capacity says how many relay workers each region needs.
type Capacity struct {
	Regions []RegionCapacity `json:"regions"`
}

// RegionCapacity is one region's part of a Capacity. Each number of needed workers includes the reserve for another region's loss.
type RegionCapacity struct {
	Region string `json:"region"`
	// WorkerCount counts the workers of the relays that take viewers.
	WorkerCount       int `json:"worker_count"`
	ViewerCount       int `json:"viewer_count"`
	NeededWorkerCount int `json:"needed_worker_count"`
	// The planned counts also cover the classes that start within the horizon.
	PlannedViewerCount int `json:"planned_viewer_count"`
	PlannedWorkerCount int `json:"planned_worker_count"`
}

// ClassUsage is what the cluster has spent on a class's people.
type ClassUsage struct {
	UsageTotals
	// Gaps describes each reason why replays may be missing. Floor control keeps the two other totals.
	Gaps []string `json:"gaps"`
}

// GetCapacity plans for the classes that have started, or start within horizon.
func (c *Client) GetCapacity(ctx context.Context, horizon time.Duration) (capacity Capacity, err error) {
	err = c.sendRequest(ctx, http.MethodGet, fmt.Sprintf("%s?within_seconds=%d", CapacityPath, horizon/time.Second), nil, &capacity)
	return capacity, err
}

// GetClassUsage applies to a running or ended class. An id of 0 selects the newest with name.
func (c *Client) GetClassUsage(ctx context.Context, name string, id class.ID) (usage ClassUsage, err error) {
	path := ClassesPath + "/" + escapeSegment(name) + "/usage"
	if id != 0 {
		path += fmt.Sprint("?id=", id)
	}
	err = c.sendRequest(ctx, http.MethodGet, path, nil, &usage)
	return usage, err
}
