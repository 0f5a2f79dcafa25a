package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

func TestLeaderWithASlowClockDatesAnEndByTheMajority(t *testing.T) {
	const trueUnixSeconds, secondsPerDay = 1_800_000_000, 24 * 60 * 60
	c := newTestCluster(t, 1, 3, 0)
	gateway := c.addGateway(50)
	c.kernel.RunFor(30 * time.Second)
	for id, node := range c.nodes {
		conditions := floor.Conditions{UnixSeconds: trueUnixSeconds}
		if id == c.findLeader() {
			conditions.UnixSeconds -= secondsPerDay
		}
		node.config.ObserveConditions = func() floor.Conditions { return conditions }
	}
	c.kernel.RunFor(capacityLifetime)
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	data, err := gateway.readFile(testRoute, floor.FirstAuditFile)
	requireSuccess(t, err)
	if records, err := floor.DecodeAuditRecords(data); err != nil || len(records) != 1 || records[0].UnixSeconds != trueUnixSeconds {
		t.Errorf("audit records are %+v with error %v, expected an end at %d", records, err, trueUnixSeconds)
	}
}
