package httpapi

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
)

// ErrBusy is the error of a request that has waited for a limit until its timeout.
var ErrBusy = NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
	"the gateway was busy with other files until the timeout; repeat the request")

// RunLimited calls run while it holds weight of limit.
func RunLimited[T any](ctx context.Context, limit *semaphore.Weighted, weight int64, run func() (T, error)) (result T, err error) {
	// A weight of 0 would wait behind the queue too.
	if weight > 0 && limit.Acquire(ctx, weight) != nil {
		return result, ErrBusy
	}
	defer limit.Release(weight)
	return run()
}

// ClassLimiter admits slotCount requests of each class at a time. A shared queue behind it thus holds few requests of any
// one class, and serves the classes in turn. It is safe for concurrent use.
type ClassLimiter struct {
	slotCount int64
	mutex     sync.Mutex
	classes   map[string]*classSlots
}

type classSlots struct {
	*semaphore.Weighted
	referenceCount int
}

// NewClassLimiter returns a limiter with slotCount slots for each class.
func NewClassLimiter(slotCount int64) *ClassLimiter {
	return &ClassLimiter{slotCount: slotCount, classes: map[string]*classSlots{}}
}

// AcquireSlot waits for a slot of className. Unless it fails, the caller must call release.
func (l *ClassLimiter) AcquireSlot(ctx context.Context, className string) (release func(), err error) {
	l.mutex.Lock()
	slots := l.classes[className]
	if slots == nil {
		slots = &classSlots{Weighted: semaphore.NewWeighted(l.slotCount)}
		l.classes[className] = slots
	}
	slots.referenceCount++
	l.mutex.Unlock()
	dropReference := func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		slots.referenceCount--
		if slots.referenceCount == 0 {
			delete(l.classes, className)
		}
	}
	if slots.Acquire(ctx, 1) != nil {
		dropReference()
		return nil, ErrBusy
	}
	return func() {
		slots.Release(1)
		dropReference()
	}, nil
}

// LimitReplies holds a slot of the path's class until the reply is written, which bounds the memory of slow readers.
func (l *ClassLimiter) LimitReplies(handler Handler) Handler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		release, err := l.AcquireSlot(ctx, request.PathValue("name"))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(request.Context(), release)
		return handler(ctx, request)
	}
}

// CountRequests returns the number of requests that hold a slot or wait for one.
func (l *ClassLimiter) CountRequests() (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, slots := range l.classes {
		count += slots.referenceCount
	}
	return count
}
