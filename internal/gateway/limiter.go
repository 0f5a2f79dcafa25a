package gateway

import (
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
)

var errBusy = newError(http.StatusServiceUnavailable, api.CodeUnavailable,
	"the gateway was busy with other files until the timeout; repeat the request")

// runLimited calls run while it holds weight of limit.
func runLimited[T any](ctx context.Context, limit *semaphore.Weighted, weight int64, run func() (T, error)) (result T, err error) {
	// A weight of 0 would wait behind the queue too.
	if weight > 0 && limit.Acquire(ctx, weight) != nil {
		return result, errBusy
	}
	defer limit.Release(weight)
	return run()
}

// classLimiter admits slotCount requests of each class at a time. A shared queue behind it thus holds few requests of any
// one class, and serves the classes in turn. It is safe for concurrent use.
type classLimiter struct {
	slotCount int64
	mutex     sync.Mutex
	classes   map[string]*classSlots
}

type classSlots struct {
	*semaphore.Weighted
	referenceCount int
}

func newClassLimiter(slotCount int64) *classLimiter {
	return &classLimiter{slotCount: slotCount, classes: map[string]*classSlots{}}
}

// acquireSlot waits for a slot of className. Unless it fails, the caller must call release.
func (l *classLimiter) acquireSlot(ctx context.Context, className string) (release func(), err error) {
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
		return nil, errBusy
	}
	return func() {
		slots.Release(1)
		dropReference()
	}, nil
}

// limitReplies holds a slot of the path's class until the reply is written, which bounds the memory of slow readers.
func (l *classLimiter) limitReplies(handler apiHandler) apiHandler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		release, err := l.acquireSlot(ctx, request.PathValue("name"))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(request.Context(), release)
		return handler(ctx, request)
	}
}
