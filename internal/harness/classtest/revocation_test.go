package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestRevocationEndsASessionOnlyIfNoNodeServesIt(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	revokePeople := func(nodeIndex int) {
		c.gateway.Call(func(now timeline.Instant) {
			c.cores[nodeIndex].DismissRevokedPeople(now, 1)
			c.relays[nodeIndex].DismissRevokedPeople(now, 1)
		})
	}
	revokePeople(0)
	c.RunFor(10 * time.Second)
	viewer.checkHears(teacher, speaker)

	viewer.cutLink(8 * time.Second)
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher, speaker)

	revokePeople(0)
	revokePeople(1)
	c.RunFor(time.Second)
	for _, p := range []*person{teacher, speaker, viewer} {
		// The transport refuses tickets of the replaced key.
		c.setPartition(true, p.process, firstCore, secondCore, firstRelay, secondRelay)
	}
	c.RunFor(6 * time.Second)
	for _, p := range []*person{teacher, speaker, viewer} {
		p.failIf(p.readStatus().Dismissal != wire.DismissalRevoked, "the session has not ended as revoked", p.readStatus().Dismissal)
	}
}

func TestRevocationEndsASessionWhoseLastNodesRestartWithTheNewKey(t *testing.T) {
	c, _, _, viewer := startSettledClass(t, clusterOptions{})
	c.gateway.Call(func(now timeline.Instant) {
		c.cores[0].DismissRevokedPeople(now, 1)
		c.relays[0].DismissRevokedPeople(now, 1)
	})
	c.RunFor(10 * time.Second)
	// A restarted node refuses tickets of the replaced key without a notice.
	c.setPartition(true, viewer.process, firstCore, secondCore, firstRelay, secondRelay)
	c.RunFor(20 * time.Second)
	var err error
	if dismissal := viewer.readStatus().Dismissal; dismissal != wire.DismissalRevoked {
		err = fmt.Errorf("the dismissal is %v, expected DismissalRevoked", dismissal)
	}
	knownbug.ExpectFailure(t, "K18", err)
}
