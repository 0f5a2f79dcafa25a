package replica

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestStudentIsErasedFromAFutureLessonAfterANodeDiedDuringTheVisit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 3, 1<<20)
	gateway, relay := c.addGateway(100), c.cores[0]
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestSchedule})
	var clock timeline.Clock
	clock.Adjust(0, 0)
	student := &link.Identity{Class: testRoute, User: "graduate"}
	relay.host.Call(func(now timeline.Instant) { relay.StartVisit(now, 1, student, &clock) })
	c.kernel.RunFor(15 * time.Second)
	c.kernel.GetNode(relay.id).Kill()
	c.kernel.RunFor(EndedClassLifetime + time.Minute)
	err := gateway.eraseMember(student.User)
	if err != nil && !errors.Is(err, floorclient.ErrRefused) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "K112", err)
}
