package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
)

type emptyDirectory struct{ Directory }

func (emptyDirectory) ListClasses(context.Context) ([]api.Class, error) { return nil, nil }

func TestClassCacheStopsBetweenRefreshes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = minRefreshGap / 2
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		cache, startedAt := newClassCache(emptyDirectory{}), time.Now()
		cache.wake <- struct{}{}
		cache.Run(ctx)
		if elapsed := time.Since(startedAt); elapsed != timeout {
			t.Errorf("run returned after %v, expected the cancellation at %v", elapsed, timeout)
		}
	})
}
