package feed

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/testpoints"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// smallDatagramPeer records the packets of at most 500 bytes, as a policer without tokens passes them. It never gets both halves
// of a larger one.
type smallDatagramPeer struct {
	link.Network
	received []uint32
}

func (p *smallDatagramPeer) Send(_ link.ConnID, datagrams [][]byte) {
	for _, datagram := range datagrams {
		_, _, isHalf := wire.ReadHalf(datagram)
		if header, _, _ := wire.ReadHeader(datagram); len(datagram) <= 500 && !isHalf {
			p.received = append(p.received, header.PacketNumber)
		}
	}
}

func TestNewEventsPassAnUnacknowledgedOldOneOnlyUpToALimit(t *testing.T) {
	var clock timeline.Clock
	clock.Adjust(1, time.Hour)
	buffer, now, peer := NewBuffer(&clock), timeline.Instant(1), &smallDatagramPeer{}
	if err := buffer.SetSnapshot(class.AppendState(nil, &class.State{})); err != nil {
		t.Fatal(err)
	}
	old := makeStroke(1, 0)
	old.Board.Points = testpoints.MakeIncompressible(180)
	buffer.AddEvent(now, old)
	session := stream.NewSession(now, stream.NewHost(peer), 1, stream.Policy{Delay: time.Second})
	feed := NewFeed(ModeViewer, buffer, &session)
	feed.Subscribe(now, &wire.Subscription{Active: true, From: wire.Position{NextEvent: 1}})
	const eventCount = 3000
	sentCount := 0
	for index := range uint32(eventCount) {
		now = now.Add(5 * time.Millisecond)
		buffer.AddEvent(now, &class.Event{Index: buffer.events.getEnd(), Stamp: clock.GetClassTime(now), Kind: class.EventHandsLowered})
		feed.Update(now)
		// A snapshot finally replaces the old event.
		if int(session.GetQueuedCount(stream.CatchUpQueue)) == session.GetQueueLength(stream.CatchUpQueue) {
			sentCount = int(feed.nextEvent) - 1
		}
		session.Flush(now, stream.Annotations{})
		if count := len(peer.received); count > 0 && index%8 == 0 {
			ack := wire.Ack{Largest: peer.received[count-1], SentAt: now, Bitmap: make([]byte, wire.MaxAckBitmapSize)}
			for _, number := range peer.received {
				if distance := ack.Largest - number; distance < 8*wire.MaxAckBitmapSize {
					ack.Bitmap[distance/8] |= 1 << (distance % 8)
				}
			}
			session.Receive(now, wire.AppendAck(wire.AppendHeader(nil, wire.Header{PacketNumber: index / 8}), &ack), nil)
		}
	}
	if sentCount < eventWindow || sentCount > eventCount/2 {
		t.Errorf("%d of %d events were sent while the first was missing", sentCount, eventCount)
	}
}
