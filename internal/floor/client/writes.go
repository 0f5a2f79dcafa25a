package client

import (
	"cmp"
	"errors"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// ErrOutcomeUnknown reports that floor control has discarded its decision on a write. No further copy of the write takes effect.
var ErrOutcomeUnknown = errors.New("floor control no longer has the outcome of the write")

// Caller is whoever waits for an operation. The zero value waits forever.
type Caller struct {
	// Deadline, unless it is 0, is when the caller reports a timeout.
	Deadline timeline.Instant
	// IsCanceled, unless it is nil, reports whether the caller has stopped waiting.
	IsCanceled func() bool
}

// WithCaller returns a view of d whose operations start no step once caller has stopped waiting. A write that read its fence
// afterwards could revert the caller's next one.
func (d *Directory) WithCaller(caller Caller) *Directory {
	return &Directory{directoryState: d.directoryState, caller: caller}
}

func (c Caller) isWaiting(now timeline.Instant) bool {
	return (c.Deadline == 0 || now < c.Deadline) && (c.IsCanceled == nil || !c.IsCanceled())
}

// limitFence makes a fence that arrived at readAt expire before a step that starts at now times out, and reports whether it has
// any lifetime.
func (d *Directory) limitFence(now, readAt timeline.Instant, fence *fence.Fence) bool {
	expiry := min(now.Add(directoryTimeout), cmp.Or(d.caller.Deadline, timeline.Never))
	fence.LifetimeSeconds = uint32(max(expiry.Sub(readAt), 0) / time.Second)
	return fence.LifetimeSeconds > 0
}

// proposeToShard proposes the batch that newBatch returns for a new token and fence, and does so again with each fence that
// the shard returns. A refusal is a RefusedError.
func (d *Directory) proposeToShard(
	now timeline.Instant, route link.ClassRoute, fence *fence.Fence, newBatch func(token uint64, fence *fence.Fence) *floor.Batch,
	done func(timeline.Instant, *floor.Result, error),
) {
	if int(route.Shard) >= d.getShardCount() {
		done(now, &floor.Result{}, ErrShard)
		return
	}
	d.lastToken++
	call := &directoryCall{tracker: d.trackers[route.Shard], token: d.lastToken, proposal: newBatch(d.lastToken, fence)}
	call.done = func(now timeline.Instant, _ *directory.Result, err error) {
		switch result := &call.shardResult; {
		case err != nil:
			done(now, result, err)
		case result.Fence != nil && d.limitFence(now, now, result.Fence):
			d.proposeToShard(now, route, result.Fence, newBatch, done)
		case result.Fence != nil:
			done(now, result, ErrTimeout)
		case result.IsOutcomeUnknown:
			done(now, result, ErrOutcomeUnknown)
		case result.Answer != nil && result.Answer.Outcome == class.OutcomeRefused:
			done(now, result, RefusedError{result.Answer.Refusal})
		default:
			done(now, result, nil)
		}
	}
	d.startCall(now, call)
}
