package gateway

import (
	"context"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/link"
)

// successorTimeout bounds the wait of a request for the successor of a class that a rollback has interrupted.
const successorTimeout = 3 * time.Second

// getLogEpoch returns the newest known epoch of shard, and whether a leader has recently confirmed it.
func (g *Gateway) getLogEpoch(shard uint8) (epoch link.LogEpoch, isCurrent bool) {
	if g.config.GetLogEpoch == nil {
		return 0, true
	}
	return g.config.GetLogEpoch(shard)
}

// waitForSuccessor returns running or, if a rollback has interrupted that class, its successor once people can use it. No ticket is
// therefore issued for a class in another log epoch than its own.
func (g *Gateway) waitForSuccessor(ctx context.Context, running api.Class) (api.Class, error) {
	if !g.successions.IsPending(&running) {
		return running, nil
	}
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	for {
		classes, err := g.classes.refreshClasses(ctx)
		switch current, exists := classes[running.Name]; {
		case err != nil:
			return api.Class{}, newError(http.StatusServiceUnavailable, api.CodeUnavailable,
				"class %q is getting a new ID after a restore of floor control; repeat the request", running.Name)
		case !exists:
			return api.Class{}, newClassNotFoundError(running.Name)
		case !g.successions.IsPending(&current):
			return current, nil
		}
	}
}
