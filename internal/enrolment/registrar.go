package enrolment

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"zuhra.academy/classroom/internal/membership"
)

// Follower holds the newest roster that a process knows. It is safe for concurrent use.
type Follower struct {
	// Changes receives a value after one or more updates.
	Changes chan struct{}
	// Clock is set by the same exchanges as the roster.
	Clock Clock

	mutex  sync.Mutex
	roster atomic.Pointer[membership.Roster]
}

// NewFollower starts from cached.
func NewFollower(cached *membership.Roster) *Follower {
	f := &Follower{Changes: make(chan struct{}, 1)}
	f.roster.Store(cached)
	return f
}

// GetRoster never returns nil.
func (f *Follower) GetRoster() *membership.Roster { return f.roster.Load() }

// ApplyUpdate ignores an update that is nil or outdated.
func (f *Follower) ApplyUpdate(update *membership.Update) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if next := f.GetRoster().ApplyUpdate(update); f.roster.Swap(next) != next {
		select {
		case f.Changes <- struct{}{}:
		default:
		}
	}
}

// Registrar is a gateway's access to the membership.
type Registrar struct {
	*Follower
	// Propose runs floorclient.Directory.ChangeMembership.
	Propose func(ctx context.Context, known *membership.Roster, changes []membership.Change) (membership.Result, error)
}

// CommitChanges returns the highest refusal of changes, or 0. Afterwards GetRoster has every change that was committed before the call.
func (r *Registrar) CommitChanges(ctx context.Context, changes ...membership.Change) (membership.Refusal, error) {
	result, err := r.Propose(ctx, r.GetRoster(), changes)
	r.ApplyUpdate(result.Update)
	r.Clock.SetAgreedTime(result.UnixSeconds)
	return slices.Max(append(result.Refusals, 0)), err
}
