package gateway

import (
	"context"
	"slices"
	"sync"
	"time"
)

// failedReadLifetime limits a failing read to one attempt a second, however many requests need it.
const failedReadLifetime = time.Second

// readResult is a value to cache, with its size in bytes and the time for which it may be reused.
type readResult[T any] struct {
	value    T
	size     int
	lifetime time.Duration
}

// cachedRead is a read in progress or, once done is closed, its result.
type cachedRead struct {
	key   string
	done  chan struct{}
	value any
	err   error
	size  int
	// expiry removes the entry.
	expiry *time.Timer
}

// readCache shares reads of floor control among a whole audience, so that their number does not grow with the class.
// It is safe for concurrent use.
type readCache struct {
	// maxSize bounds the sum of the results' sizes. The oldest results are evicted first, but never the newest.
	maxSize int
	mutex   sync.Mutex
	entries map[string]*cachedRead
	// sized holds the finished entries that have a size, oldest first.
	sized []*cachedRead
	size  int
}

func newReadCache(maxSize int) *readCache {
	return &readCache{maxSize: maxSize, entries: make(map[string]*cachedRead)}
}

// loadCached returns the result for key, and calls read unless one is cached or in progress. Callers must not modify it.
// Other requests wait for the same read, so it has its own timeout and outlives ctx.
func loadCached[T any](
	ctx context.Context, c *readCache, key string, timeout time.Duration, read func(context.Context) (readResult[T], error),
) (value T, err error) {
	c.mutex.Lock()
	entry := c.entries[key]
	if entry == nil {
		entry = &cachedRead{key: key, done: make(chan struct{})}
		c.entries[key] = entry
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
			defer cancel()
			result, err := read(ctx)
			if err != nil {
				result = readResult[T]{lifetime: failedReadLifetime}
			}
			entry.value, entry.size, entry.err = result.value, result.size, err
			c.finishRead(entry, result.lifetime)
		}()
	}
	c.mutex.Unlock()
	select {
	case <-entry.done:
		value, _ = entry.value.(T)
		return value, entry.err
	case <-ctx.Done():
		return value, newUnavailableError(ctx.Err())
	}
}

func (c *readCache) finishRead(entry *cachedRead, lifetime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.expiry = time.AfterFunc(lifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeEntry(entry)
	})
	if entry.size > 0 {
		c.sized, c.size = append(c.sized, entry), c.size+entry.size
	}
	for c.size > c.maxSize && len(c.sized) > 1 {
		c.removeEntry(c.sized[0])
	}
	close(entry.done)
}

// removeEntry requires the mutex. It does nothing if entry has been removed already.
func (c *readCache) removeEntry(entry *cachedRead) {
	if c.entries[entry.key] != entry {
		return
	}
	entry.expiry.Stop()
	delete(c.entries, entry.key)
	if entry.size > 0 {
		index := slices.Index(c.sized, entry)
		c.sized, c.size = slices.Delete(c.sized, index, index+1), c.size-entry.size
	}
}
