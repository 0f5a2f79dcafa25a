package enrolment

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/membership"
)

// Follower holds the newest roster and lists of gateways that a process knows. It is safe for concurrent use.
type Follower struct {
	// Changes receives a value after one or more updates.
	Changes chan struct{}
	// Clock is set by the same exchanges as the roster.
	Clock Clock

	mutex        sync.Mutex
	roster       atomic.Pointer[membership.Roster]
	gatewayLists membership.GatewayLists
	// NeedsRoster is set from the deletion of a gateway, which may have forged the roster and its revision, until ReplaceRoster.
	NeedsRoster atomic.Bool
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
		f.signalChange()
	}
}

func (f *Follower) signalChange() {
	select {
	case f.Changes <- struct{}{}:
	default:
	}
}

// ReplaceRoster adopts roster whatever its revision, if NeedsRoster is set.
func (f *Follower) ReplaceRoster(roster *membership.Roster) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.NeedsRoster.Swap(false) {
		f.roster.Store(new(membership.Roster).ApplyUpdate(&membership.Update{Roster: *roster}))
		f.signalChange()
	}
}

// GetGatewayLists returns the result of all calls of AddGatewayLists.
func (f *Follower) GetGatewayLists() membership.GatewayLists {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.gatewayLists
}

// AddGatewayLists adds the elements of signedLists up to the first that the DER-encoded certificate authority has not signed.
func (f *Follower) AddGatewayLists(authority []byte, signedLists ...[]byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, signed := range signedLists {
		if slices.ContainsFunc(f.gatewayLists, func(l *membership.GatewayList) bool { return slices.Equal(l.Signed, signed) }) {
			continue
		}
		list, err := config.OpenGatewayList(authority, signed)
		if err != nil {
			return err
		}
		if next, isChanged := f.gatewayLists.AddList(list); isChanged {
			// Without an earlier list, the roster can be from any gateway.
			isUnverified := len(f.gatewayLists) == 0 && f.GetRoster().Revision > 0
			if isUnverified || slices.ContainsFunc(f.gatewayLists.ListGateways(), next.IsDeleted) {
				f.NeedsRoster.Store(true)
			}
			f.gatewayLists = next
			f.signalChange()
		}
	}
	return nil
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
