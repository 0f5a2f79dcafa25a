package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/placement"
)

const usagePath = classPath + "/usage"

// countComingViewers returns the expected viewers who have yet to join the classes that start before horizon has passed. Load
// reports have no count for each class, so it asks the relays if viewerCount, the number of all present viewers, is not 0.
func (g *Gateway) countComingViewers(viewerCount int, horizon time.Duration) (comingCount int) {
	listRelays := sync.OnceValue(func() []api.NodeStatus {
		relays, _, _ := g.statusCalls.Do("relays", func() (any, error) {
			return g.queryNodes(context.Background(), g.layout.Load().cluster, status.Query{}, config.RoleRelay), nil
		})
		return relays.([]api.NodeStatus)
	})
	for _, planned := range g.classes.getSnapshot().classes {
		missingCount := int(planned.ExpectedViewerCount)
		if missingCount == 0 || planned.ScheduledStart.Sub(g.config.Clock.GetTime()) > horizon {
			continue
		}
		if viewerCount > 0 {
			missingCount -= describeClass(planned, listRelays()).ViewerCount
		}
		comingCount += max(missingCount, 0)
	}
	return comingCount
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
	comingCount := g.countComingViewers(viewerCount, horizon)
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
