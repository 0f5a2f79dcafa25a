// Package readcache shares one read of floor control among all the requests that need its result.
package readcache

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
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

const (
	// failedReadLifetime limits a failing read to one attempt a second, however many requests need it.
	failedReadLifetime = time.Second
	// MaxStudentReadCount bounds the reads in progress that one student's requests have started. Waiting for another's is free.
	MaxStudentReadCount = 8
)

var (
	errCacheFull = httpapi.NewError(http.StatusTooManyRequests, api.CodeRateLimited,
		"the gateway is sending too many other files; repeat the request")
	errTooManyReads = httpapi.NewError(http.StatusTooManyRequests, api.CodeRateLimited,
		"the student has %d different reads in progress; repeat the request", MaxStudentReadCount)
)

// Result is a value to cache, with its size in bytes and the time for which it may be reused.
type Result[T any] struct {
	Value    T
	Size     int
	Lifetime time.Duration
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

// Cache shares reads of floor control among a whole audience, so that their number does not grow with the class.
// It is safe for concurrent use.
type Cache struct {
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

// New returns an empty cache for results of maxSize bytes in all.
func New(maxSize int) *Cache {
	return &Cache{maxSize: maxSize, entries: make(map[string]*cachedRead), readCounts: make(map[class.UserID]int)}
}

// Load returns the result for key, and calls read unless one is cached or in progress. Callers must not modify it.
// Other requests wait for the same read, so it has its own timeout and outlives ctx.
func Load[T any](
	ctx context.Context, c *Cache, key string, timeout time.Duration, read func(context.Context) (Result[T], error),
) (value T, err error) {
	c.mutex.Lock()
	entry := c.entries[key]
	if entry == nil {
		var student class.UserID
		if actor := httpapi.GetActor(ctx); actor.Role == string(auth.RoleStudent) {
			student = actor.User
		}
		if student != "" && c.readCounts[student] >= MaxStudentReadCount {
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
				result = Result[T]{Lifetime: failedReadLifetime}
			}
			entry.value, entry.size, entry.err = result.Value, result.Size, err
			c.finishRead(entry, student, result.Lifetime)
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
	replyContext, hasReply := httpapi.GetReplyContext(ctx)
	if _, isReply := any(value).(httpapi.FileWriter); isReply && hasReply {
		context.AfterFunc(replyContext, release)
	} else {
		defer release()
	}
	select {
	case <-entry.done:
		value, _ = entry.value.(T)
		return value, entry.err
	case <-ctx.Done():
		return value, httpapi.NewUnavailableError(ctx.Err())
	}
}

func (c *Cache) finishRead(entry *cachedRead, student class.UserID, lifetime time.Duration) {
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
			CloseValue(entry.value)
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
func (c *Cache) removeEntry(entry *cachedRead) {
	if c.entries[entry.key] == entry {
		entry.expiry.Stop()
		delete(c.entries, entry.key)
		c.freeEntry(entry)
	}
}

// freeEntry requires the mutex. It does nothing unless entry has a size, has been removed, and has no user.
func (c *Cache) freeEntry(entry *cachedRead) {
	if entry.userCount > 0 || c.entries[entry.key] == entry || entry.size == 0 {
		return
	}
	index := slices.Index(c.sized, entry)
	c.sized, c.size = slices.Delete(c.sized, index, index+1), c.size-entry.size
	CloseValue(entry.value)
}

// CloseValue closes value if it is an io.Closer.
func CloseValue(value any) {
	if closer, isCloser := value.(io.Closer); isCloser {
		// Nothing reads the value any more.
		_ = closer.Close()
	}
}
