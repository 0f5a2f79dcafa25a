package gateway

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

const (
	// failedReadLifetime limits a failing read to one attempt a second, however many requests need it.
	failedReadLifetime = time.Second
	// maxStudentReadCount bounds the reads in progress that one student's requests have started. Waiting for another's is free.
	maxStudentReadCount = 8
)

var (
	errCacheFull = newError(http.StatusTooManyRequests, api.CodeRateLimited,
		"the gateway is sending too many other files; repeat the request")
	errTooManyReads = newError(http.StatusTooManyRequests, api.CodeRateLimited,
		"the student has %d different reads in progress; repeat the request", maxStudentReadCount)
)

// replyContextKey is the key of the context that ends once the request's reply has been written.
type replyContextKey struct{}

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
	// userCount counts the requests that wait for the result, or are writing it as their reply. It occupies its size until they end.
	userCount int
}

// readCache shares reads of floor control among a whole audience, so that their number does not grow with the class.
// It is safe for concurrent use.
type readCache struct {
	// maxSize bounds the sum of the results' sizes. The oldest unused results are evicted first. A result that still does not fit is
	// refused, unless it is the only one.
	maxSize int
	mutex   sync.Mutex
	entries map[string]*cachedRead
	// sized holds the finished entries that have a size, oldest first.
	sized []*cachedRead
	size  int
	// readCounts has the reads in progress by the student who started them.
	readCounts map[class.UserID]int
}

func newReadCache(maxSize int) *readCache {
	return &readCache{maxSize: maxSize, entries: make(map[string]*cachedRead), readCounts: make(map[class.UserID]int)}
}

// loadCached returns the result for key, and calls read unless one is cached or in progress. Callers must not modify it.
// Other requests wait for the same read, so it has its own timeout and outlives ctx.
func loadCached[T any](
	ctx context.Context, c *readCache, key string, timeout time.Duration, read func(context.Context) (readResult[T], error),
) (value T, err error) {
	c.mutex.Lock()
	entry := c.entries[key]
	if entry == nil {
		var student class.UserID
		if actor := GetActor(ctx); actor.Role == string(auth.RoleStudent) {
			student = actor.User
		}
		if student != "" && c.readCounts[student] >= maxStudentReadCount {
			c.mutex.Unlock()
			return value, errTooManyReads
		}
		c.readCounts[student]++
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
			c.finishRead(entry, student, result.lifetime)
		}()
	}
	entry.userCount++
	c.mutex.Unlock()
	release := func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		entry.userCount--
		c.freeEntry(entry)
	}
	replyContext, hasReply := ctx.Value(replyContextKey{}).(context.Context)
	if _, isReply := any(value).(interface{ writeReply(http.ResponseWriter) }); isReply && hasReply {
		context.AfterFunc(replyContext, release)
	} else {
		defer release()
	}
	select {
	case <-entry.done:
		value, _ = entry.value.(T)
		return value, entry.err
	case <-ctx.Done():
		return value, newUnavailableError(ctx.Err())
	}
}

func (c *readCache) finishRead(entry *cachedRead, student class.UserID, lifetime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readCounts[student]--
	if c.readCounts[student] == 0 {
		delete(c.readCounts, student)
	}
	for entry.size > 0 && c.size > 0 && c.size+entry.size > c.maxSize {
		if index := slices.IndexFunc(c.sized, func(other *cachedRead) bool { return other.userCount == 0 }); index >= 0 {
			c.removeEntry(c.sized[index])
		} else {
			closeValue(entry.value)
			entry.value, entry.size, entry.err, lifetime = nil, 0, errCacheFull, failedReadLifetime
		}
	}
	if entry.size > 0 {
		c.sized, c.size = append(c.sized, entry), c.size+entry.size
	}
	entry.expiry = time.AfterFunc(lifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.removeEntry(entry)
	})
	close(entry.done)
}

// removeEntry requires the mutex. It does nothing if entry has been removed already.
func (c *readCache) removeEntry(entry *cachedRead) {
	if c.entries[entry.key] == entry {
		entry.expiry.Stop()
		delete(c.entries, entry.key)
		c.freeEntry(entry)
	}
}

// freeEntry requires the mutex. It does nothing unless entry has a size, has been removed, and has no user.
func (c *readCache) freeEntry(entry *cachedRead) {
	if entry.userCount > 0 || c.entries[entry.key] == entry || entry.size == 0 {
		return
	}
	index := slices.Index(c.sized, entry)
	c.sized, c.size = slices.Delete(c.sized, index, index+1), c.size-entry.size
	closeValue(entry.value)
}

func closeValue(value any) {
	if closer, isCloser := value.(io.Closer); isCloser {
		// Nothing reads the value any more.
		_ = closer.Close()
	}
}
