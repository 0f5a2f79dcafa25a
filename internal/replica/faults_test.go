package replica

import (
	"flag"
	"fmt"
	"reflect"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

var scheduleCount = flag.Uint64("schedules", 12, "number of seeded fault schedules that TestRandomFaults runs")

func TestRandomFaults(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFaultSchedule(t, seed)
		})
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	first, second, other := runFaultSchedule(t, 100), runFaultSchedule(t, 100), runFaultSchedule(t, 102)
	if first != second || first == other {
		t.Errorf("trace hashes are %x and %x for one seed, and %x for another", first, second, other)
	}
}

// runFaultSchedule runs a lesson through lost, repeated and reordered messages and node faults, checks
// the answers against the events, and returns the trace hash.
func runFaultSchedule(t *testing.T, seed uint64) uint64 {
	c := newTestCluster(t, seed, 3+2*int(seed%2), 8<<10)
	c.faultRate = 0.05
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	var students []*person
	for i := range 9 {
		students = append(students, c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student", i)), c.cores[i%2]))
	}
	for step := range uint64(300) {
		if step%20 == 0 {
			c.injectFault()
		}
		student := students[c.random.IntN(len(students))]
		switch c.random.IntN(10) {
		case 0, 1:
			teacher.submitRequest(newInvite(student.identity.User))
		case 2:
			teacher.submitRequest(class.Request{Kind: class.RequestDemote, User: student.identity.User})
		case 3, 4:
			stage := &student.frontend.state.Stage
			if slot, isInvited := stage.FindUser(student.identity.User); isInvited {
				student.submitRequest(class.Request{Kind: class.RequestAccept, Fence: stage[slot].Invitation})
			}
		case 5:
			mover := c.people[c.random.IntN(2)]
			mover.frontend = c.cores[c.random.IntN(2)]
			mover.outbox.RepeatAll(mover.getNow())
			mover.sendDue()
		default:
			for i := range uint64(3) {
				teacher.submitRequest(newDraw(3*step + i))
			}
		}
		c.kernel.RunFor(40 * time.Millisecond)
	}
	for _, p := range c.people {
		c.waitUntil(30*time.Second, "answers after the last fault", p.isIdle)
	}
	// Late copies of requests arrive in this time, and must have no effect.
	c.faultRate = 0
	c.kernel.RunFor(snapshotTimeout + 3*time.Second)
	c.requireEqualReplicas()
	c.requireAnswersMatchEvents()
	return c.kernel.GetTraceHash()
}

// injectFault starts a fault that ends by itself before the next one.
func (c *testCluster) injectFault() {
	replicas := c.config.Directory
	target := c.findLeader()
	if target == 0 || c.random.IntN(3) == 0 {
		target = replicas[c.random.IntN(len(replicas))]
	}
	var undo func()
	switch kind := c.random.IntN(7); kind {
	case 0:
		c.killNode(target)
		undo = func() { c.startNode(target) }
	case 1:
		for _, id := range replicas {
			c.killNode(id)
		}
		undo = func() {
			for _, id := range replicas {
				c.startNode(id)
			}
		}
	case 2:
		c.kernel.GetNode(target).Pause()
		undo = c.kernel.GetNode(target).Resume
	case 3:
		c.disks[target].SetSyncLatency(200 * time.Millisecond)
		undo = func() { c.disks[target].SetSyncLatency(syncLatency) }
	default:
		c.setIsolated(target, kind != 4, kind != 5)
		undo = func() { c.setIsolated(target, false, false) }
	}
	c.kernel.Schedule(c.kernel.GetTime()+time.Duration(c.random.Int64N(int64(790*time.Millisecond))), undo)
}

// requireAnswersMatchEvents checks that accepted requests and events correspond one to one, in each
// author's order, and that final stamps rise and are never before a core's own.
func (c *testCluster) requireAnswersMatchEvents() {
	events := c.cores[0].events
	causes := make([]*trackedRequest, len(events))
	for _, p := range c.people {
		var previous class.EventIndex
		for _, tracked := range p.requests {
			index := tracked.answer.Index
			if tracked.answer.Outcome != class.OutcomeAccepted {
				if tracked.request.Kind == class.RequestBoard {
					c.t.Fatalf("stroke %d: answer is %+v", tracked.request.Board.StrokeID, tracked.answer)
				}
				continue
			}
			if index <= previous || int(index) > len(events) || causes[index-1] != nil {
				c.t.Fatalf("request of %s has index %d after %d, among %d events", p.identity.User, index, previous, len(events))
			}
			causes[index-1], previous = tracked, index
		}
	}
	var previousStamp timeline.ClassTime
	for i, cause := range causes {
		event, other := events[i], c.cores[1].events[i]
		event.Stamp, other.Stamp = 0, 0
		if cause == nil || !reflect.DeepEqual(event, other) || !reflect.DeepEqual(event.Board, cause.request.Board) ||
			(cause.request.User != "" && cause.request.User != event.User) {
			c.t.Fatalf("event %+v is %+v at the other core, and its accepted request is %+v", event, other, cause)
		}
		if expected := max(previousStamp, c.cores[0].arrivals[event.Index], c.cores[1].arrivals[event.Index]); cause.answer.Stamp != expected {
			c.t.Fatalf("event %d has final stamp %d, expected %d", event.Index, cause.answer.Stamp, expected)
		}
		previousStamp = cause.answer.Stamp
	}
}
