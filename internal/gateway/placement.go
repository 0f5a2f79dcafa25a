package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// This file gives classes their cores. A class that starts much later gets them only when it is about to be used. Until then it exists
// only in the directory, and so causes no work for a shard, a core or a recorder.

const (
	// placementLeadTime is how long before its scheduled start a class gets its cores. It can thus start during an outage of floor
	// control that began within this time.
	placementLeadTime = time.Hour
	// maxRecentRouteCount exceeds the number of lessons that a timetable has at the same time.
	maxRecentRouteCount = 64
)

func isPlacementDue(scheduledStart time.Time) bool {
	return time.Until(scheduledStart) <= placementLeadTime
}

// futureShards spreads consecutively created future classes over the shards, because those are likely to run at the same time. It is
// safe for concurrent use.
type futureShards struct {
	mutex  sync.Mutex
	recent []link.ClassRoute
}

func (f *futureShards) chooseShard(topology *placement.Topology, teacherRegion string) uint8 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var route link.ClassRoute
	route.Shard, route.Cores = topology.PlaceClass(teacherRegion, f.recent)
	f.recent = append(f.recent[max(len(f.recent)+1-maxRecentRouteCount, 0):], route)
	return route.Shard
}

// listPlacedClasses returns the running classes that have cores.
func (s directorySnapshot) listPlacedClasses() (placed []api.Class) {
	for _, running := range s.classes {
		if running.IsPlaced() {
			placed = append(placed, running)
		}
	}
	return placed
}

// commitPlacement chooses a shard and cores, and passes them to commit, which stores them in the directory and returns the class.
// It then makes the class's first entry in its shard. Calls run one at a time, so that each choice accounts for the previous one.
func (g *Gateway) commitPlacement(
	ctx context.Context, teacherRegion string, commit func(shard uint8, cores link.Cores) (api.Class, error),
) (api.Class, error) {
	select {
	case g.placement <- struct{}{}:
		defer func() { <-g.placement }()
	case <-ctx.Done():
		return api.Class{}, newUnavailableError(ctx.Err())
	}
	var running []link.ClassRoute
	for _, entry := range g.classes.getSnapshot().listPlacedClasses() {
		running = append(running, entry.GetRoute())
	}
	placed, err := commit(g.layout.Load().topology.PlaceClass(teacherRegion, running))
	if err != nil || !placed.IsPlaced() {
		return placed, err
	}
	if placed.ScheduledStart.IsZero() {
		// The time until the shard's first entry counts as an outage. checkAbsence repeats a read that fails.
		go func() { _, _ = g.readLifecycle(context.WithoutCancel(ctx), placed) }()
	} else if err := g.config.Directory.SubmitRequest(ctx, placed.GetRoute(), class.Request{Kind: class.RequestSchedule}); err != nil {
		return api.Class{}, newUnavailableError(err)
	}
	// The class is placed even if this refresh fails, and the periodic one then finds it.
	_, _ = g.classes.refreshClasses(ctx)
	return placed, nil
}

// ensurePlaced returns running with its cores, and places it first if it has none. Concurrent calls share one placement.
func (g *Gateway) ensurePlaced(ctx context.Context, running api.Class) (api.Class, error) {
	if running.IsPlaced() {
		return running, nil
	}
	value, err, _ := g.placementCalls.Do(fmt.Sprint(running.ID), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), directoryTimeout)
		defer cancel()
		return g.commitPlacement(ctx, running.Region, func(_ uint8, cores link.Cores) (api.Class, error) {
			route := link.ClassRoute{ID: running.ID, Cores: cores, StartUnixSeconds: uint32(time.Now().Unix())}
			record, err := g.config.Directory.PlaceClass(ctx, running.Name, route)
			if record.Ended || errors.Is(err, floorclient.ErrClassNotFound) {
				return api.Class{}, newClassNotFoundError(running.Name)
			} else if err != nil {
				return api.Class{}, newUnavailableError(err)
			}
			return ConvertRecord(record), nil
		})
	})
	placed, _ := value.(api.Class)
	return placed, err
}

// placeDueClasses runs until ctx is canceled. Every gateway does so, because only the first placement of a class takes effect.
func (g *Gateway) placeDueClasses(ctx context.Context) {
	for ticks := time.Tick(refreshInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		for _, running := range g.classes.getSnapshot().classes {
			if !running.IsPlaced() && isPlacementDue(running.ScheduledStart) && ctx.Err() == nil {
				// The next tick repeats a placement that fails.
				_, _ = g.ensurePlaced(ctx, running)
			}
		}
	}
}
