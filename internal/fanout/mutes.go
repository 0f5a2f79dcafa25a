package fanout

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/wire"
)

// muteReplication passes a class's mutes both down and up the tree. Without a quorum a mute is in no log, so it must
// survive in any node or client that has it. The signature keeps a student from returning a mute that no teacher made.
type muteReplication struct {
	merger *stream.Merger
	// signMutes returns a signature under each key that the cluster accepts, the newest first.
	signMutes func(*class.Mutes) []uint64
	// version is the merger's version of the mutes that the subscribers get.
	version uint32
}

// ReplicateMutes makes the channel exchange the mutes of merger with its subscribers. The owner calls it before it adds any.
func (c *Channel) ReplicateMutes(merger *stream.Merger, route link.ClassRoute, sign func(message []byte) []uint64) {
	// No class has the ID 0, so no quiz receipt's message has this prefix.
	prefix := codec.AppendUint(codec.AppendUint([]byte{0}, route.ID), route.StartUnixSeconds)
	c.mutes = muteReplication{merger: merger, signMutes: func(mutes *class.Mutes) []uint64 {
		return sign(class.AppendMutes(slices.Clone(prefix), mutes))
	}}
}

func (c *Channel) publishMutes() {
	if mutes, version := c.mutes.merger.GetMutes(); version != c.mutes.version {
		c.mutes.version = version
		c.SetMutes(&wire.SignedMutes{Mutes: *mutes, Signature: c.mutes.signMutes(mutes)[0]})
	}
}

// mergeMutes also takes the mutes of a suspended teacher, because a chunk that is acknowledged is not sent again.
func (s *Subscriber) mergeMutes(signed *wire.SignedMutes) {
	r := &s.channel.mutes
	known, _ := r.merger.GetMutes()
	isTrusted := s.Identity.Role == link.RoleTeacher || s.Identity.Role == link.RoleNode
	if signed.Mutes.HasNewerThan(known) && (isTrusted || slices.Contains(r.signMutes(&signed.Mutes), signed.Signature)) {
		r.merger.AddMutes(&signed.Mutes)
	}
}
