package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestEveryRolesRequestsReachAQuorumThatTheTeachersCoreLacks(t *testing.T) {
	for role, request := range map[link.Role]class.Request{
		link.RoleStudent:   {Kind: class.RequestRaiseHand},
		link.RoleModerator: {Kind: class.RequestBan, User: "other"},
		link.RoleTablet:    {Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowGrid}},
	} {
		t.Run(fmt.Sprint(role), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			user := class.UserID("person")
			if role == link.RoleTablet {
				user = teacher.identity.User
			}
			requester := c.join(role, user, cleanLink)
			requester.waitUntilPlaying()
			c.setFirstRegionCutOff(true, teacher)
			c.RunFor(8 * time.Second)
			requester.commitRequest(request)
		})
	}
}
