package removal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

const retentionCheckInterval = time.Minute

// RetentionActor names the setting that has caused a deletion.
var RetentionActor = floor.Actor{Role: "retention_days"}

// Run deletes expired classes until ctx is canceled. Every gateway does so, which is harmless because a deletion is idempotent.
func (s *Service) Run(ctx context.Context) {
	for ticks := time.Tick(retentionCheckInterval); ; {
		select {
		case now := <-ticks:
			// The next check repeats what has failed.
			if err := s.DeleteExpiredClasses(ctx, now); err != nil {
				s.retentionFailure.Store(&err)
			} else {
				s.retentionFailure.Store(nil)
			}
		case <-ctx.Done():
			return
		}
	}
}

// queryAgreedExpiry returns the latest expiry that this gateway and a majority of the floor nodes accept. So neither one
// machine's wrong clock nor its outdated cluster file deletes a class.
func (s *Service) queryAgreedExpiry(ctx context.Context, now time.Time) uint32 {
	cluster := s.fleet.GetCluster()
	ownExpiry := cluster.GetExpiryUnixSeconds(now)
	if ownExpiry == 0 {
		return 0
	}
	nodes := s.fleet.QueryNodes(ctx, cluster, status.Query{}, config.RoleFloor)
	expiries := make([]uint32, len(nodes))
	for index, node := range nodes {
		if node.Report != nil {
			expiries[index] = node.Report.ExpiryUnixSeconds
		}
	}
	slices.Sort(expiries)
	return min(ownExpiry, expiries[(len(expiries)-1)/2])
}

// DeleteExpiredClasses deletes one page of classes, which paces the first run over a long history.
func (s *Service) DeleteExpiredClasses(ctx context.Context, now time.Time) error {
	expiry := s.queryAgreedExpiry(ctx, now)
	if expiry == 0 {
		return nil
	}
	ctx = httpapi.WithActor(ctx, RetentionActor)
	retentionSeconds := uint32(now.Unix()) - s.fleet.GetCluster().GetExpiryUnixSeconds(now)
	query := directory.EndedQuery{ExpiryUnixSeconds: expiry, RetentionSeconds: retentionSeconds}
	expired, err := s.store.Directory.ListEndedClasses(ctx, query)
	if err != nil {
		return err
	}
	for _, record := range expired {
		deletionErr := s.store.CheckNoPendingCopy(ctx, record)
		if deletionErr == nil {
			deletionErr = s.store.Directory.DeleteClass(ctx, record)
		}
		if deletionErr != nil {
			err = fmt.Errorf("class %q with ID %d: %w", record.Name, record.Route.ID, deletionErr)
		}
	}
	return err
}
