package gateway

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/api"
)

// firstReadTimeout outlasts a new process's handshakes and an election, so that an inherited list serves only in an outage.
const firstReadTimeout = 2 * time.Second

// readOrInheritList reads the directory once. If that fails, the cache starts with inherited, and the waiting requests get the error.
func (c *classCache) readOrInheritList(ctx context.Context, inherited []api.Class) {
	ctx, cancel := context.WithTimeout(ctx, firstReadTimeout)
	defer cancel()
	c.readDirectory(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.snapshot.classes == nil {
		c.snapshot.setClasses(inherited)
		close(c.nextRefresh)
		c.nextRefresh = make(chan struct{})
	}
}
