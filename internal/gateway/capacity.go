package gateway

import (
	"context"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/placement"
)

const usagePath = classPath + "/usage"

// countPlannedViewers returns the viewers of the classes that start before horizon has passed, given viewerCount present ones.
func (g *Gateway) countPlannedViewers(viewerCount int, horizon time.Duration) int {
	var started, upcoming, unplanned int
	for _, running := range g.classes.getSnapshot().classes {
		switch delay := time.Until(running.ScheduledStart); {
		case delay > horizon:
		case delay > 0:
			upcoming += int(running.ExpectedViewerCount)
		case running.ExpectedViewerCount > 0:
			started += int(running.ExpectedViewerCount)
		default:
			// Relays report no count for each class, so all present viewers may be in this one.
			unplanned = viewerCount
		}
	}
	return max(viewerCount, max(started, unplanned)+upcoming)
}

// GetCapacity divides the viewers that are still to come among the regions as the cluster file divides its relay workers.
func (g *Gateway) GetCapacity(horizon time.Duration) (capacity api.Capacity) {
	g.mutex.Lock()
	loads := g.balancer.GetRegionLoads(g.readClock())
	g.mutex.Unlock()
	var viewerCount, fixedWorkerCount int
	for _, load := range loads {
		viewerCount, fixedWorkerCount = viewerCount+load.ViewerCount, fixedWorkerCount+load.FixedWorkerCount
	}
	comingCount := g.countPlannedViewers(viewerCount, horizon) - viewerCount
	var present, planned []int
	for _, load := range loads {
		present = append(present, load.ViewerCount)
		planned = append(planned, load.ViewerCount+(comingCount*load.FixedWorkerCount+fixedWorkerCount-1)/fixedWorkerCount)
	}
	viewersPerWorker := g.layout.Load().cluster.GetViewersPerWorker()
	neededNow, neededLater := placement.CountNeededWorkers(present, viewersPerWorker),
		placement.CountNeededWorkers(planned, viewersPerWorker)
	for index, load := range loads {
		capacity.Regions = append(capacity.Regions, api.RegionCapacity{
			Region: load.Region, WorkerCount: load.LiveWorkerCount, ViewerCount: load.ViewerCount, NeededWorkerCount: neededNow[index],
			PlannedViewerCount: planned[index], PlannedWorkerCount: neededLater[index],
		})
	}
	return capacity
}

func (g *Gateway) serveCapacity(ctx context.Context, request *http.Request) (any, error) {
	horizon := api.DefaultPlanningHorizon
	if request.URL.Query().Has("within_seconds") {
		seconds, err := parseParameter(request, "within_seconds", 32, "a number of seconds")
		if err != nil {
			return nil, err
		}
		horizon = time.Duration(seconds) * time.Second
	}
	// The plan includes a class that was just created. Without a quorum, the last list is the best one.
	if _, err := g.classes.refreshClasses(ctx); err != nil && !g.IsReady() {
		return nil, err
	}
	return g.GetCapacity(horizon), nil
}

func (g *Gateway) getClassUsage(ctx context.Context, request *http.Request) (any, error) {
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	usage, err := g.config.ReadUsage(ctx, record.Route.ID)
	if err != nil {
		return nil, newUnavailableError(err)
	}
	return api.ClassUsage{SentBytes: usage.SentBytes, ViewerMinutes: float64(usage.ViewerMilliseconds) / 60_000}, nil
}
