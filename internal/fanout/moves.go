package fanout

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// moveTimeout is the time that a viewer has for a move before it can be asked again.
const moveTimeout = 8 * time.Second

// MoveViewers asks one viewer to move to each of targets, and serves that viewer until it has. It takes those on clean links
// first, where a handshake costs least, and among them those of the largest class, so that the targets receive few classes.
func (s *Server) MoveViewers(now timeline.Instant, targets []wire.Endpoint) {
	var viewers []*Subscriber
	ranks := map[*Channel]int{}
	for _, subscriber := range s.subscribers {
		if subscriber.Identity.Role != link.RoleNode && subscriber.Feed.IsActive() && !subscriber.Subscription.IsBackup &&
			now >= subscriber.movableAt {
			viewers = append(viewers, subscriber)
			ranks[subscriber.channel]--
		}
	}
	getRank := func(viewer *Subscriber) int {
		if viewer.Session.IsLossy() || viewer.Session.IsNarrow() {
			return ranks[viewer.channel] + len(viewers)
		}
		return ranks[viewer.channel]
	}
	slices.SortFunc(viewers, func(a, b *Subscriber) int {
		// A viewer who has stayed after an earlier request comes last.
		return cmp.Or(cmp.Compare(a.movableAt, b.movableAt), getRank(a)-getRank(b), cmp.Compare(a.Session.GetConn(), b.Session.GetConn()))
	})
	for index, viewer := range viewers[:min(len(viewers), len(targets))] {
		viewer.movableAt = now.Add(moveTimeout)
		notice := wire.Notice{Relays: targets[index : index+1], IsMove: true}
		viewer.Session.QueueChunk(stream.MessageQueue, wire.AppendNotice(nil, &notice), stream.OriginControl)
	}
}
