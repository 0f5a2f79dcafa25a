package core

import (
	"testing"
	"time"

	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

type discardingNetwork struct{}

func (discardingNetwork) Dial(link.Address, link.ClassRoute) link.ConnID { return 0 }
func (discardingNetwork) IsAnswered(link.ConnID) bool                    { return false }
func (discardingNetwork) Send(link.ConnID, [][]byte)                     {}
func (discardingNetwork) Close(link.ConnID)                              {}

type discardingMesh struct{}

func (discardingMesh) Send(link.Address, []byte) {}

func TestCoreWithoutFloorControlHostsAClassInTheLogEpochOfItsStaff(t *testing.T) {
	const staffEpoch = 20
	teacher := link.Identity{Role: link.RoleTeacher, Session: 1, Class: link.ClassRoute{LogEpoch: staffEpoch}}
	newRelay := func(epoch link.LogEpoch) link.Identity {
		return link.Identity{Role: link.RoleNode, Class: link.ClassRoute{LogEpoch: epoch}}
	}
	higher, lower := newRelay(30), newRelay(10)
	for _, peers := range [][]link.Identity{{teacher, higher}, {teacher, lower}, {higher, teacher}, {lower, teacher}} {
		c := New(Config{
			Self:        2,
			Floor:       floorclient.Config{Shards: [][]link.NodeID{{1}}, Sign: func([]byte) []uint64 { return []uint64{1} }},
			GetUnixTime: func(now timeline.Instant) time.Time { return time.Unix(0, 0).Add(now.Sub(0)) },
		}, discardingNetwork{}, discardingMesh{})
		for index, peer := range peers {
			peer.Class.ID, peer.Class.Cores = 1, link.Cores{2}
			c.HandleOpen(timeline.Instant(0).Add(time.Minute), link.ConnID(index+1), &peer)
		}
		if epoch := c.findClass(1).route.LogEpoch; epoch != staffEpoch {
			t.Errorf("after %+v the core hosts log epoch %d, expected %d", peers, epoch, staffEpoch)
		}
	}
}
