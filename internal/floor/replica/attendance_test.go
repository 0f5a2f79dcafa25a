package replica

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// setWallClock gives a running node a wall clock on which testRoute was created at the simulation's start.
func (c *testCluster) setWallClock(id link.NodeID) {
	c.nodes[id].config.ObserveConditions = func() floor.Conditions {
		return floor.Conditions{UnixSeconds: testRoute.StartUnixSeconds + uint32(c.kernel.GetTime().Seconds())}
	}
}

// newClassClock returns the class clock that matches setWallClock.
func newClassClock() *timeline.Clock {
	var clock timeline.Clock
	clock.Adjust(0, timeline.ClassOrigin.Sub(timeline.ClassTime(kernel.Origin)))
	return &clock
}

func (f *frontend) recordVisitFor(user class.UserID, clock *timeline.Clock, duration time.Duration) {
	student := &link.Identity{Class: testRoute, User: user}
	f.host.Call(func(now timeline.Instant) { f.StartVisit(now, 1, student, clock) })
	f.cluster.kernel.RunFor(duration)
	f.host.Call(func(now timeline.Instant) { f.EndVisit(now, 1, student, now) })
}

func (g *testGateway) readAttendance(t *testing.T) report.Page {
	t.Helper()
	page, err := runOperation(g, func(now timeline.Instant, done func(report.Page, error)) {
		g.ReadAttendance(now, testRoute, 0, done)
	})
	if err != nil {
		t.Fatal(err)
	}
	return page
}

// checkUnreportedVisit lets a relay without open visits take a student during a fault, and die before that ends.
func checkUnreportedVisit(t *testing.T, setFault func(c *testCluster, isActive bool)) error {
	c := newTestCluster(t, 5, 1, 0)
	c.setWallClock(1)
	gateway, relay := c.addGateway(100), c.addFrontend(200)
	relay.watchClass(0)
	relay.recordVisitFor("early", newClassClock(), 5*time.Second)
	c.kernel.RunFor(time.Minute)
	if page := gateway.readAttendance(t); len(page.Students) != 1 || len(page.Gaps) != 0 {
		t.Fatalf("before the fault the report is %+v, expected one student and no gap", page)
	}
	setFault(c, true)
	relay.recordVisitFor("late", newClassClock(), 30*time.Second)
	c.kernel.GetNode(200).Kill()
	setFault(c, false)
	c.kernel.RunFor(20 * time.Second)
	if page := gateway.readAttendance(t); len(page.Students) < 2 && len(page.Gaps) == 0 {
		return errors.New("the report has neither the student nor a gap")
	}
	return nil
}

func TestVisitThatIsLostInAnOutageLeavesAGap(t *testing.T) {
	t.Parallel()
	if err := checkUnreportedVisit(t, func(c *testCluster, isActive bool) {
		if isActive {
			c.killNode(1)
			return
		}
		c.startNode(1)
		c.setWallClock(1)
	}); err != nil {
		t.Error(err)
	}
}

func TestVisitThatIsLostWithAnIsolatedRelayLeavesAGap(t *testing.T) {
	t.Parallel()
	if err := checkUnreportedVisit(t, func(c *testCluster, isActive bool) {
		if isActive {
			c.kernel.SetBlocked(c.kernel.GetNode(200), c.kernel.GetNode(1), true)
			return
		}
		parent, clock := c.addFrontend(201), newClassClock()
		parent.host.Call(func(now timeline.Instant) {
			parent.RequestReport(now, testRoute, clock, 0)
			parent.RecordPeriod(testRoute, clock, 200, now.Add(-30*time.Second), now)
		})
	}); err != nil {
		t.Error(err)
	}
}

func TestWaitingVisitsAreReportedAfterARelayLosesTheClassClock(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, 1, 0)
	gateway, relay := c.addGateway(100), c.addFrontend(200)
	relay.watchClass(0)
	c.killNode(1)
	relay.recordVisitFor("first", newClassClock(), 5*time.Second)
	relay.recordVisitFor("second", newClassClock(), 5*time.Second)
	relay.recordVisitFor("third", &timeline.Clock{}, 5*time.Second)
	c.startNode(1)
	c.kernel.RunFor(20 * time.Second)
	if students := gateway.readAttendance(t).Students; len(students) != 3 {
		t.Errorf("the report has %+v, expected three students", students)
	}
}

func TestChangesOfLeaderDoNotPostponeTheArchival(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, 3, 0)
	c.addGateway(100).commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	for range 2 {
		c.kernel.RunFor(EndedClassLifetime / 3)
		leader := c.findLeader()
		c.setIsolated(leader, true, true)
		c.kernel.RunFor(5 * time.Second)
		c.setIsolated(leader, false, false)
	}
	c.kernel.RunFor(EndedClassLifetime/3 + 3*archivalCheckInterval)
	if shard, _ := c.nodes[1].groups[0].machine.(shardMachine); len(shard.ListEndedClasses()) > 0 {
		t.Error("the ended class is still in memory")
	}
}
