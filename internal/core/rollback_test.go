package core

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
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

func TestCoreWithoutFloorControlPrefersTheConfirmedLogEpochToOlderTickets(t *testing.T) {
	const confirmedEpoch, confirmationTime = 20, 100 * time.Second
	type ticket struct {
		role      link.Role
		epoch     link.LogEpoch
		issueTime time.Duration
	}
	confirmed := ticket{link.RoleTeacher, confirmedEpoch, confirmationTime - time.Second}
	older := ticket{link.RoleTeacher, 30, confirmationTime - time.Minute}
	newer := ticket{link.RoleTeacher, 30, confirmationTime + time.Second}
	for name, test := range map[string]struct {
		tickets  []ticket
		expected link.LogEpoch
	}{
		"relay of a higher epoch":       {[]ticket{confirmed, {link.RoleNode, 30, 0}}, confirmedEpoch},
		"older ticket arrives last":     {[]ticket{confirmed, older}, confirmedEpoch},
		"older ticket arrives first":    {[]ticket{older, confirmed}, confirmedEpoch},
		"rollback that the core missed": {[]ticket{confirmed, newer, confirmed}, 30},
		"newer ticket of a lower epoch": {[]ticket{confirmed, {link.RoleTeacher, 10, newer.issueTime}}, confirmedEpoch},
	} {
		c := New(Config{
			Self:        2,
			Floor:       floorclient.Config{Shards: [][]link.NodeID{{1}}, Sign: func([]byte) []uint64 { return []uint64{1} }},
			GetUnixTime: func(now timeline.Instant) time.Time { return time.Unix(0, 0).Add(now.Sub(0)) },
		}, discardingNetwork{}, discardingMesh{})
		now := timeline.Instant(0).Add(confirmationTime)
		reply := floor.Reply{Term: confirmedEpoch * floor.LogEpochTermCount, LogEpoch: confirmedEpoch, IsLeader: true, HasQuorum: true}
		c.HandleMessage(now, link.Address{Node: 1}, floor.EncodeMessage(floor.MessageReply, 0, &reply))
		for index, presented := range test.tickets {
			conn := link.ConnID(index + 1)
			c.HandleOpen(now.Add(time.Minute), conn, &link.Identity{
				Class: link.ClassRoute{ID: 1, Cores: link.Cores{2}, LogEpoch: presented.epoch},
				Role:  presented.role, Session: uint64(presented.issueTime/link.SessionResolution) << 16,
			})
		}
		if epoch := c.findClass(1).route.LogEpoch; epoch != test.expected {
			t.Errorf("%s: the core hosts log epoch %d, expected %d", name, epoch, test.expected)
		}
	}
}
