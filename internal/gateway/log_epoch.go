package gateway

import (
	"context"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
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

// waitForInheritance keeps a read of the class of record from seeing a partial copy of its predecessor.
func (g *Gateway) waitForInheritance(ctx context.Context, record directory.ClassRecord) (err error) {
	if record.Succession.SourceID != 0 && !record.Ended {
		_, err = g.waitForSuccessor(ctx, ConvertRecord(record))
	}
	return err
}

// checkNoPendingCopy returns a 409 error while a successor inherits the content of the class of record. The log entry that ends a class
// also adds its successor, so no copy can begin after the check.
func (g *Gateway) checkNoPendingCopy(ctx context.Context, record directory.ClassRecord) error {
	if record.Succession.SuccessorID == 0 {
		return nil
	}
	newest, err := g.lookUpRecord(ctx, record.Name, 0)
	if err == nil && !newest.Ended && newest.Succession.SourceID == record.Route.ID {
		err = newError(http.StatusConflict, api.CodeRefused, "class %q with ID %d is being copied to its successor %d; repeat the request",
			record.Name, record.Route.ID, newest.Route.ID)
	}
	return err
}
