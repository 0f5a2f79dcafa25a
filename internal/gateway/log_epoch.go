package gateway

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/link"
)

// rollbackRefreshTimeout bounds a join's wait for a directory that may be down although the class's shard has recovered.
const rollbackRefreshTimeout = 2 * time.Second

// selectLogEpoch returns the current epoch of the shard of route, or else the later of route's and the last confirmed one.
func (g *Gateway) selectLogEpoch(route link.ClassRoute) (epoch link.LogEpoch, isCurrent bool) {
	if g.config.GetLogEpoch == nil {
		return route.LogEpoch, true
	}
	if epoch, isCurrent = g.config.GetLogEpoch(route.Shard); !isCurrent {
		epoch = max(epoch, route.LogEpoch)
	}
	return epoch, isCurrent
}

// findJoinedClass returns the running class with name in the epoch of selectLogEpoch. A rollback may have lost a class that was
// cached in another epoch, so that one is read again.
func (g *Gateway) findJoinedClass(ctx context.Context, name string) (joined api.Class, isEpochCurrent bool, err error) {
	if cached, isCached := g.classes.getSnapshot().classes[name]; isCached {
		if epoch, isCurrent := g.selectLogEpoch(cached.GetRoute()); isCurrent && uint32(epoch) != cached.LogEpoch {
			refreshContext, cancel := context.WithTimeout(ctx, rollbackRefreshTimeout)
			// Without the directory, the cache admits.
			_, _ = g.classes.refreshClasses(refreshContext)
			cancel()
		}
	}
	if joined, err = g.FindClass(ctx, name); err != nil {
		return joined, false, err
	}
	epoch, isEpochCurrent := g.selectLogEpoch(joined.GetRoute())
	joined.LogEpoch = uint32(epoch)
	return joined, isEpochCurrent, nil
}
