package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
)

const retentionCheckInterval = time.Minute

// retentionActor names the setting that has caused a deletion.
var retentionActor = floor.Actor{Role: "retention_days"}

// enforceRetention runs on every gateway, which is harmless because a deletion is idempotent.
func (g *Gateway) enforceRetention(ctx context.Context) {
	for ticks := time.Tick(retentionCheckInterval); ; {
		select {
		case now := <-ticks:
			// The next check repeats what has failed.
			if err := g.deleteExpiredClasses(ctx, now); err != nil {
				g.retentionFailure.Store(&err)
			} else {
				g.retentionFailure.Store(nil)
			}
		case <-ctx.Done():
			return
		}
	}
}

// queryAgreedExpiry returns the latest expiry that this gateway and a majority of the floor nodes accept. So neither one
// machine's wrong clock nor its outdated cluster file deletes a class.
func (g *Gateway) queryAgreedExpiry(ctx context.Context, now time.Time) uint32 {
	cluster := g.layout.Load().cluster
	ownExpiry := cluster.GetExpiryUnixSeconds(now)
	if ownExpiry == 0 {
		return 0
	}
	nodes := g.queryNodes(ctx, cluster, status.Query{}, config.RoleFloor)
	expiries := make([]uint32, len(nodes))
	for index, node := range nodes {
		if node.Report != nil {
			expiries[index] = node.Report.ExpiryUnixSeconds
		}
	}
	slices.Sort(expiries)
	return min(ownExpiry, expiries[(len(expiries)-1)/2])
}

// deleteExpiredClasses deletes one page of classes, which paces the first run over a long history.
func (g *Gateway) deleteExpiredClasses(ctx context.Context, now time.Time) error {
	expiry := g.queryAgreedExpiry(ctx, now)
	if expiry == 0 {
		return nil
	}
	ctx = context.WithValue(ctx, actorKey{}, retentionActor)
	retentionSeconds := uint32(now.Unix()) - g.layout.Load().cluster.GetExpiryUnixSeconds(now)
	query := directory.EndedQuery{ExpiryUnixSeconds: expiry, RetentionSeconds: retentionSeconds}
	expired, err := g.config.Directory.ListEndedClasses(ctx, query)
	if err != nil {
		return err
	}
	for _, record := range expired {
		deletionErr := g.checkNoPendingCopy(ctx, record)
		if deletionErr == nil {
			deletionErr = g.config.Directory.DeleteClass(ctx, record)
		}
		if deletionErr != nil {
			err = fmt.Errorf("class %q with ID %d: %w", record.Name, record.Route.ID, deletionErr)
		}
	}
	return err
}
