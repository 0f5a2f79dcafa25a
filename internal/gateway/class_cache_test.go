package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestClassCacheStopsBetweenRefreshes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = minRefreshGap / 2
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		cache, startedAt := newClassCache(&fakeDirectory{}), time.Now()
		cache.wake <- struct{}{}
		cache.run(ctx)
		if elapsed := time.Since(startedAt); elapsed != timeout {
			t.Errorf("run returned after %v, expected the cancellation at %v", elapsed, timeout)
		}
	})
}
