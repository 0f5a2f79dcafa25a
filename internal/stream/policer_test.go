package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// idleOwner has not started playout.
type idleOwner struct{ UpstreamOwner }

func (idleOwner) GetOldestNeeded(timeline.Instant) timeline.ClassTime { return 0 }

func TestNextParentInheritsAPolicer(t *testing.T) {
	for _, isPoliced := range []bool{false, true} {
		p := newPair(netem.Params{Delay: time.Millisecond}, Policy{}, 1)
		p.sender.session.AssumeLink(p.sender.getNow(), &wire.Subscription{CapacityKbps: 400, IsPoliced: isPoliced})
		u := NewUpstream(p.receiver.session.host, link.ClassRoute{}, idleOwner{})
		source := &Source{upstream: u, Session: &p.receiver.session, demand: Demand{Active: true, IsPrimary: true}}
		p.receiver.handle = func(chunk *wire.Chunk) { u.handleChunk(p.receiver.getNow(), source, chunk) }
		p.receiver.session.QueuePing(0)
		p.receiver.session.Flush(p.receiver.getNow(), Annotations{})
		p.runFor(5*time.Millisecond, nil)
		var clock timeline.Clock
		clock.Adjust(p.sender.getNow(), time.Second)
		p.sender.session.QueuePing(0)
		p.sender.session.Flush(p.sender.getNow(), Annotations{Clock: &clock})
		p.runFor(5*time.Millisecond, nil)
		source.updateSubscription(p.receiver.getNow())
		if actual := source.subscription; actual.CapacityKbps == 0 || actual.IsPoliced != isPoliced {
			t.Errorf("the next subscription has CapacityKbps %d and IsPoliced %t, expected a capacity and %t",
				actual.CapacityKbps, actual.IsPoliced, isPoliced)
		}
	}
}
