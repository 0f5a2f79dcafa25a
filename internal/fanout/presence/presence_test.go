package presence

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// recipients is a mesh that records the nodes that are told of a newer session.
type recipients []link.NodeID

func (r *recipients) Send(to link.Address, _ []byte) { *r = append(*r, to.Node) }

func TestRegistryTellsTheHoldersOfOlderSessions(t *testing.T) {
	var registry Registry
	zuhra, namesake := Person{Class: 1, Role: link.RoleStudent, User: "zuhra"}, Person{Class: 2, Role: link.RoleStudent, User: "zuhra"}
	for index, step := range []struct {
		elapsed  time.Duration
		from     link.NodeID
		person   Person
		session  uint64
		expected recipients
	}{
		{0, 1, zuhra, 5, nil}, {0, 2, zuhra, 5, nil}, {0, 1, zuhra, 5, nil}, {0, 9, namesake, 6, nil},
		{AnnounceInterval, 3, zuhra, 6, recipients{1, 2}},
		{2 * AnnounceInterval, 4, zuhra, 5, recipients{4}},
		// Session 6 has not been announced for two generations.
		{4 * AnnounceInterval, 4, zuhra, 5, nil},
	} {
		var told recipients
		registry.HandleMessage(timeline.Instant(1).Add(step.elapsed), link.Address{Node: step.from},
			AppendSession(nil, step.person, step.session), &told)
		if !slices.Equal(told, step.expected) {
			t.Errorf("step %d: nodes %v were told, expected %v", index, told, step.expected)
		}
	}
}

func FuzzReadSessions(f *testing.F) {
	f.Add(AppendSession(AppendSession(nil, Person{1, link.RoleStudent, "a"}, 1<<63), Person{2, link.RoleTeacher, "b"}, 2))
	f.Fuzz(func(t *testing.T, message []byte) {
		ReadSessions(message, func(person Person, session uint64) {
			count := 0
			ReadSessions(AppendSession(nil, person, session), func(again Person, sessionAgain uint64) {
				if again == person && sessionAgain == session {
					count++
				}
			})
			if count != 1 {
				t.Errorf("%+v with session %d does not survive a round trip", person, session)
			}
		})
	})
}
