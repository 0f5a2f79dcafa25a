package node

import (
	"context"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func (d *directoryDriver) MatchLink(ctx context.Context, name string, linkID uint64, joinedID class.ID) ([]class.ID, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func([]class.ID, error)) {
		d.client.MatchLink(now, name, linkID, joinedID, done)
	})
}
