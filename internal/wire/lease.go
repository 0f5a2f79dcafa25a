package wire

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// ChunkLease carries a Lease from the teacher to its core, or from one core to another.
const ChunkLease ChunkKind = 20

// Lease is the teacher's promise to one core that no other core confirms a stamp at or before Until.
// It also confirms the teacher's events to that core. The highest Sequence applies.
//
// Between cores, the highest value of each field applies. Until and LastRelease are from the teacher's
// lease to the sender, NextEvent is the sender's own, and PreviousUntil is the newest capture that the
// sender has forwarded without waiting for a peer's heartbeat.
type Lease struct {
	Sequence uint32
	// SubscriptionVersion is the subscription, with its stamps, that must arrive first.
	SubscriptionVersion uint32
	Until               timeline.ClassTime
	// PreviousUntil is the end of the teacher's last lease to another core, or 0.
	PreviousUntil timeline.ClassTime
	// NextEvent is the first event that the teacher lacks. No event after LastRelease and before
	// NextEvent ends a grant.
	NextEvent, LastRelease class.EventIndex
}

// AppendLease appends a ChunkLease.
func AppendLease(dst []byte, lease *Lease) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkLease)), lease.Sequence)
	dst = codec.AppendUint(dst, lease.SubscriptionVersion)
	dst = codec.AppendUint(dst, max(lease.Until, 0))
	dst = codec.AppendUint(dst, max(lease.PreviousUntil, 0))
	return codec.AppendUint(codec.AppendUint(dst, lease.NextEvent), lease.LastRelease)
}

func readLease(r *codec.Reader) Lease {
	return Lease{
		Sequence: uint32(r.ReadUint(math.MaxUint32)), SubscriptionVersion: uint32(r.ReadUint(math.MaxUint32)),
		Until: readClassTime(r), PreviousUntil: readClassTime(r), NextEvent: readEventIndex(r), LastRelease: readEventIndex(r),
	}
}
