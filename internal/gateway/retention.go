package gateway

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/floor"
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
			_ = g.deleteExpiredClasses(ctx, now)
		case <-ctx.Done():
			return
		}
	}
}

// deleteExpiredClasses deletes one page of classes, which paces the first run over a long history.
func (g *Gateway) deleteExpiredClasses(ctx context.Context, now time.Time) error {
	days := g.layout.Load().cluster.RetentionDays
	expiry := now.AddDate(0, 0, -days).Unix()
	if days == 0 || expiry <= 0 {
		return nil
	}
	ctx = context.WithValue(ctx, actorKey{}, retentionActor)
	expired, err := g.config.Directory.ListEndedClasses(ctx, floor.EndedQuery{ExpiryUnixSeconds: uint32(expiry)})
	for index := 0; err == nil && index < len(expired); index++ {
		err = g.config.Directory.DeleteClass(ctx, expired[index])
	}
	return err
}
