package cluster

import (
	"context"
	"net/http"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/placement"
)

// CountComingViewers returns the expected viewers who have yet to join the classes that start before horizon has passed. Load
// reports have no count for each class, so it asks the relays if viewerCount, the number of all present viewers, is not 0.
func (s *Service) CountComingViewers(viewerCount int, horizon time.Duration) (comingCount int) {
	listRelays := sync.OnceValue(func() []api.NodeStatus {
		relays, _, _ := s.statusCalls.Do("relays", func() (any, error) {
			return s.fleet.QueryNodes(context.Background(), s.fleet.GetCluster(), status.Query{}, config.RoleRelay), nil
		})
		return relays.([]api.NodeStatus)
	})
	for _, planned := range s.store.Classes.GetSnapshot().Classes {
		missingCount := int(planned.ExpectedViewerCount)
		if missingCount == 0 || planned.ScheduledStart.Sub(s.store.Clock.GetTime()) > horizon {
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
func (s *Service) GetCapacity(horizon time.Duration) (capacity api.Capacity) {
	loads := s.fleet.GetRegionLoads()
	var viewerCount, fixedWorkerCount int
	for _, load := range loads {
		viewerCount, fixedWorkerCount = viewerCount+load.ViewerCount, fixedWorkerCount+load.FixedWorkerCount
	}
	comingCount := s.CountComingViewers(viewerCount, horizon)
	var present, planned []int
	for _, load := range loads {
		present = append(present, load.ViewerCount)
		planned = append(planned, load.ViewerCount+(comingCount*load.FixedWorkerCount+fixedWorkerCount-1)/fixedWorkerCount)
	}
	viewersPerWorker := s.fleet.GetCluster().GetViewersPerWorker()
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

// ServeCapacity answers a request with GetCapacity.
func (s *Service) ServeCapacity(ctx context.Context, request *http.Request) (any, error) {
	horizon := api.DefaultPlanningHorizon
	if request.URL.Query().Has("within_seconds") {
		seconds, err := httpapi.ParseParameter(request, "within_seconds", 32, "a number of seconds")
		if err != nil {
			return nil, err
		}
		horizon = time.Duration(seconds) * time.Second
	}
	// The plan includes a class that was just created. Without a quorum, the last list is the best one.
	if _, err := s.store.Classes.RefreshClasses(ctx); err != nil && !s.store.IsReady() {
		return nil, err
	}
	return s.GetCapacity(horizon), nil
}
