package stream

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// snapshotDelay exceeds the difference between the delays of two healthy paths.
const snapshotDelay = 200 * time.Millisecond

// deferredSnapshot is the newest snapshot that waits until dueAt. The zero value is none.
type deferredSnapshot struct {
	data  []byte
	index class.EventIndex
	dueAt timeline.Instant
}

// handleSnapshot defers a node's snapshot while another parent may still deliver the events that it replaces. A new core
// has no older events, and its snapshot would make every viewer below this node load the whole board again.
func (u *Upstream) handleSnapshot(now timeline.Instant, source *Source, snapshot []byte) error {
	isOtherParent := func(other *Source) bool { return other != source && other.IsDelivering(now, snapshotDelay) }
	if !source.policy.IsProvisioned || u.Merger.GetNextEvent() == 0 || !slices.ContainsFunc(u.sources, isOtherParent) {
		return u.Merger.AddSnapshot(now, snapshot)
	}
	header, err := class.DecodeStateHeader(snapshot)
	if err == nil && header.Index > u.deferred.index {
		u.deferred = deferredSnapshot{snapshot, header.Index, cmp.Or(u.deferred.dueAt, now.Add(snapshotDelay))}
	}
	return err
}

// applyDeferredSnapshot returns the next deadline.
func (u *Upstream) applyDeferredSnapshot(now timeline.Instant) timeline.Instant {
	if u.deferred.dueAt != 0 && now >= u.deferred.dueAt {
		_ = u.Merger.AddSnapshot(now, u.deferred.data) // handleSnapshot has decoded the header.
		u.deferred = deferredSnapshot{}
	}
	return cmp.Or(u.deferred.dueAt, timeline.Never)
}
