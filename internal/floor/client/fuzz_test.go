package client

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// orderSink fails the test unless events arrive without a gap, or after a snapshot.
type orderSink struct {
	t    *testing.T
	next class.EventIndex
}

func (*orderSink) Send(link.Address, []byte)                                 {}
func (*orderSink) HandleAnswer(timeline.Instant, link.ConnID, *class.Answer) {}
func (*orderSink) HandleProgress(timeline.Instant, *floor.Update)            {}
func (*orderSink) HandleHandCount(timeline.Instant, class.ID, uint32)        {}
func (s *orderSink) HandleSnapshot(timeline.Instant, class.ID, []byte)       { s.next = 0 }

func (s *orderSink) HandleEvent(_ timeline.Instant, _ class.ID, event *class.Event) {
	if s.next != 0 && event.Index != s.next {
		s.t.Errorf("event %d arrived, expected %d", event.Index, s.next)
	}
	s.next = event.Index + 1
}

func FuzzHandleMessage(f *testing.F) {
	author := link.Identity{Class: link.ClassRoute{ID: 1}, Role: link.RoleStudent, User: "a", Session: 1}
	f.Add(floor.EncodeMessage(floor.MessageReply, 0, &floor.Reply{
		Term: 1, IsLeader: true, HasQuorum: true,
		Updates: []floor.Update{{Class: 1, First: 1, Events: []floor.Event{{Event: class.Event{Index: 1, Kind: class.EventEnd}}}}},
		Results: []floor.Result{{
			Key:    floor.Key{Class: 1, User: "a", Session: 1, Sequence: 1},
			Answer: &floor.Answer{Answer: class.Answer{Outcome: class.OutcomeAccepted}},
		}},
	}))
	f.Add(floor.EncodeMessage(floor.MessageReply, floor.DirectoryGroup,
		&floor.Reply{Term: 1, IsLeader: true, Directory: []directory.Result{{Token: 1}}}))
	config := Config{Shards: [][]link.NodeID{{1}}, Directory: []link.NodeID{1}}
	f.Fuzz(func(t *testing.T, message []byte) {
		sink := &orderSink{t: t, next: 1}
		client, directoryClient := New(config, sink, sink), NewDirectory(config, sink, 0)
		client.Watch(1, author.Class, 1)
		client.Submit(1, 1, &author, class.Request{Sequence: 1, Kind: class.RequestRaiseHand})
		directoryClient.EndClass(1, "a", func(directory.ClassRecord, error) {})
		for now := timeline.Instant(2); now < 4; now++ {
			client.HandleMessage(now, link.Address{Node: 1}, message)
			directoryClient.HandleMessage(now, link.Address{Node: 1}, message)
			client.Advance(now)
			directoryClient.Advance(now)
		}
	})
}
