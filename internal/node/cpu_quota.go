package node

import (
	"context"
	"runtime"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/cpu/quota"
)

// quotaInterval separates two readings of the quota, which a container's runtime can change at any time.
const quotaInterval = time.Second

// quotaClock measures the use of a container's CPU quota. A process within its quota waits for nothing, so its event loops look idle
// until the kernel stops all of them at once. It is safe for concurrent use.
type quotaClock struct {
	mutex sync.Mutex
	// cpuCount is 0 without a quota. The process had used cpuTime when the clock showed quotaTime.
	cpuCount           float64
	cpuTime, quotaTime time.Duration
}

// getUsage returns the quota, and the total time whose quota the process has used. That stands still without a quota.
func (c *quotaClock) getUsage() (cpuCount float64, quotaTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cpuCount > 0 {
		cpuTime := getCPUTime()
		c.cpuTime, c.quotaTime = cpuTime, c.quotaTime+time.Duration(float64(cpuTime-c.cpuTime)/c.cpuCount)
	}
	return c.cpuCount, c.quotaTime
}

// followQuota reads the quota until ctx is canceled.
func (c *quotaClock) followQuota(ctx context.Context) error {
	return repeatUntilDone(ctx, func() time.Duration {
		cpuCount := quota.ReadCPUCount()
		if cpuCount >= float64(runtime.NumCPU()) {
			cpuCount = 0
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if cpuCount != c.cpuCount {
			c.cpuCount, c.cpuTime = cpuCount, getCPUTime()
		}
		return quotaInterval
	})
}
