package timetable

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// This file gives classes their cores. A class that starts much later gets them only when somebody joins it. Until then it exists
// only in the directory and, with its slides, quizzes and bans, in its shard. It causes no work for a core or a recorder.

const (
	// maxOverlapDistance is the difference of two starts up to which the classes are taken to run at the same time.
	maxOverlapDistance = 90 * time.Minute
	// maxRecentClassCount exceeds the number of classes that a gateway creates between two refreshes.
	maxRecentClassCount = 4096
)

// overlapsStart reports whether other is expected to run together with a class that has scheduledStart.
func overlapsStart(other *api.Class, scheduledStart, now time.Time) bool {
	getStart := func(start time.Time) time.Time {
		if start.Before(now) {
			return now
		}
		return start
	}
	if other.HasStarted {
		return scheduledStart.Before(now.Add(maxOverlapDistance))
	}
	return getStart(other.ScheduledStart).Sub(getStart(scheduledStart)).Abs() <= maxOverlapDistance
}

// listOverlappingRoutes returns the routes of the classes for which overlapsStart is true.
func listOverlappingRoutes(classes iter.Seq[api.Class], scheduledStart time.Time) (routes []link.ClassRoute) {
	now := time.Now()
	for other := range classes {
		if overlapsStart(&other, scheduledStart, now) {
			routes = append(routes, other.GetRoute())
		}
	}
	return routes
}

// getPlacementTopology returns the topology with the shards for which this gateway knows no leader with a quorum.
func (s *Service) getPlacementTopology() *placement.Topology {
	topology := *s.fleet.GetTopology()
	for shard := range uint8(topology.ShardCount) {
		if _, isCurrent := s.store.GetLogEpoch(shard); !isCurrent {
			topology.UnavailableShards = append(topology.UnavailableShards, shard)
		}
	}
	return &topology
}

// futureShards spreads the future classes that will run at the same time over the shards. It is safe for concurrent use.
type futureShards struct {
	mutex sync.Mutex
	// recent holds the classes that have got a shard, and that the last snapshot lacked.
	recent []api.Class
	// lastShard is the last whose turn it was.
	lastShard uint8
}

func (f *futureShards) chooseShard(topology *placement.Topology, snapshot store.Snapshot, created api.Class) uint8 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.recent = slices.DeleteFunc(f.recent, func(other api.Class) bool {
		return other.Name == created.Name || snapshot.Classes[other.Name].ID != 0
	})
	routes := append(listOverlappingRoutes(maps.Values(snapshot.Classes), created.ScheduledStart),
		listOverlappingRoutes(slices.Values(f.recent), created.ScheduledStart)...)
	// Classes that overlap no other take the shards in turn, and so share their storage too.
	f.lastShard = uint8((int(f.lastShard) + 1) % topology.ShardCount)
	created.Shard = f.lastShard
	if len(routes) > 0 || slices.Contains(topology.UnavailableShards, created.Shard) {
		created.Shard, _ = topology.PlaceClass(created.Region, routes)
	}
	f.recent = append(f.recent[max(len(f.recent)+1-maxRecentClassCount, 0):], created)
	return created.Shard
}

// WakeClass has a class recorded and watched from now on, if it is not due and a teacher may start it all the same.
func (s *Service) WakeClass(ctx context.Context, running api.Class) error {
	if running.HasStarted || store.IsPlacementDue(running.ScheduledStart, s.store.Clock.GetTime()) {
		return nil
	}
	command := directory.Command{Operation: directory.OperationWake, Route: running.GetRoute()}
	if _, err := s.store.Directory.RunCommand(ctx, command); err != nil {
		return httpapi.NewUnavailableError(err)
	}
	return nil
}

// commitPlacement chooses a shard and cores, and passes them to commit, which stores them in the directory and returns the class.
// It then makes the class's first entry in its shard. The choices are made one at a time, so that each accounts for the previous one.
func (s *Service) commitPlacement(
	ctx context.Context, teacherRegion string, scheduledStart time.Time, commit func(shard uint8, cores link.Cores) (api.Class, error),
) (api.Class, error) {
	select {
	case s.placement <- struct{}{}:
	case <-ctx.Done():
		return api.Class{}, httpapi.NewUnavailableError(ctx.Err())
	}
	routes := listOverlappingRoutes(maps.Values(s.store.Classes.GetSnapshot().Classes), scheduledStart)
	placed, err := commit(s.getPlacementTopology().PlaceClass(teacherRegion, routes))
	if err == nil {
		// The class is placed even if this refresh fails, and the periodic one then finds it.
		_, _ = s.store.Classes.RefreshClasses(ctx)
	}
	<-s.placement
	if err != nil || !placed.IsPlaced() {
		return placed, err
	}
	if placed.ScheduledStart.IsZero() {
		// The time until the shard's first entry counts as an outage. checkAbsence repeats a read that fails.
		go func() { _, _ = s.store.ReadLifecycle(context.WithoutCancel(ctx), placed) }()
	} else if err := s.store.Directory.SubmitRequest(ctx, placed.GetRoute(), class.Request{Kind: class.RequestSchedule}); err != nil {
		return api.Class{}, httpapi.NewUnavailableError(err)
	}
	return placed, nil
}

// EnsurePlaced returns running with its cores, and places it first if it has none. Concurrent calls share one placement.
func (s *Service) EnsurePlaced(ctx context.Context, running api.Class) (api.Class, error) {
	if running.IsPlaced() {
		return running, nil
	}
	value, err, _ := s.placementCalls.Do(fmt.Sprint(running.ID), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), httpapi.DirectoryTimeout)
		defer cancel()
		return s.commitPlacement(ctx, running.Region, running.ScheduledStart, func(_ uint8, cores link.Cores) (api.Class, error) {
			route := link.ClassRoute{ID: running.ID, Cores: cores, StartUnixSeconds: uint32(time.Now().Unix())}
			record, err := s.store.Directory.PlaceClass(ctx, running.Name, route)
			if record.Ended || errors.Is(err, floorclient.ErrClassNotFound) {
				return api.Class{}, store.NewClassNotFoundError(running.Name)
			} else if err != nil {
				return api.Class{}, httpapi.NewUnavailableError(err)
			}
			return store.ConvertRecord(record), nil
		})
	})
	placed, _ := value.(api.Class)
	return placed, err
}

// placeDueClasses runs until ctx is canceled. Every gateway does so, because only the first placement of a class takes effect.
// Each shard has its own goroutine, so that one without a quorum delays no other's classes.
func (s *Service) placeDueClasses(ctx context.Context) {
	var isBusy [math.MaxUint8 + 1]atomic.Bool
	for ticks := time.Tick(store.RefreshInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		dueByShard := map[uint8][]api.Class{}
		for _, running := range s.store.Classes.GetSnapshot().Classes {
			isDue := !running.IsPlaced() && store.IsPlacementDue(running.ScheduledStart, s.store.Clock.GetTime())
			if isDue && !s.store.Successions.IsPending(&running) {
				dueByShard[running.Shard] = append(dueByShard[running.Shard], running)
			}
		}
		for shard, due := range dueByShard {
			if isBusy[shard].Swap(true) {
				continue
			}
			go func() {
				defer isBusy[shard].Store(false)
				for index := 0; index < len(due) && ctx.Err() == nil; index++ {
					// The next tick repeats a placement that fails.
					_, _ = s.EnsurePlaced(ctx, due[index])
				}
			}()
		}
	}
}
