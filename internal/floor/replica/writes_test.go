package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// delayingGateway keeps a copy of each of its proposals, as the socket of a partitioned connection does.
type delayingGateway struct {
	*testGateway
	mesh   faultyMesh
	copies [][]byte
	// deliveryCount is the number of further distinct proposals that arrive at once, or negative for all.
	deliveryCount int
}

func startWriteTest(t *testing.T) (delaying *delayingGateway, other *testGateway, record directory.ClassRecord) {
	t.Parallel()
	c := newTestCluster(t, 1, 3, 1, func(c *testCluster) {
		c.config.ObserveConditions = func() floor.Conditions { return floor.Conditions{UnixSeconds: uint32(c.kernel.GetTime().Seconds())} }
	})
	host := c.kernel.AddNode(100, 0, kernel.Clock{}).AddHost(3)
	delaying = &delayingGateway{mesh: faultyMesh{c, host, 100}, deliveryCount: -1}
	delaying.testGateway = &testGateway{Directory: floorclient.NewDirectory(c.getClientConfig(), delaying, 1), cluster: c, host: host}
	c.receivers[100] = receiver{host: host, handler: delaying.Directory, port: 3}
	host.Start(delaying.Directory)
	record, err := delaying.createClass("physics")
	if err != nil {
		t.Fatal(err)
	}
	return delaying, c.addGateway(99), record
}

func (g *delayingGateway) Send(to link.Address, data []byte) {
	if message, _ := floor.ParseMessage(data); message.Kind == floor.MessageProbe {
		g.mesh.Send(to, data)
	} else if !slices.ContainsFunc(g.copies, func(other []byte) bool { return slices.Equal(other, data) }) {
		g.copies = append(g.copies, data)
		if g.deliveryCount != 0 {
			g.deliveryCount--
			g.sendToAll(data)
		}
	}
}

func (g *delayingGateway) sendToAll(data []byte) {
	for _, id := range g.cluster.config.Directory {
		g.mesh.Send(link.Address{Node: id}, slices.Clone(data))
	}
}

// deliverCopies delivers the first count proposals again.
func (g *delayingGateway) deliverCopies(count int) {
	g.host.Call(func(timeline.Instant) {
		for _, data := range g.copies[:count] {
			g.sendToAll(data)
		}
	})
	g.cluster.kernel.RunFor(time.Second)
}

func (g *testGateway) requireAudit(route link.ClassRoute, expected ...floor.AuditAction) {
	g.cluster.t.Helper()
	data, _ := g.readFile(route, floor.FirstAuditFile)
	records, _ := floor.DecodeAuditRecords(data)
	if !slices.EqualFunc(records, expected, func(r floor.AuditRecord, action floor.AuditAction) bool { return r.Action == action }) {
		g.cluster.t.Fatalf("audit records are %+v, expected %v", records, expected)
	}
}

func (g *testGateway) listClasses() []directory.ClassRecord {
	records, err := runOperation(g, g.ListClasses)
	if err != nil {
		g.cluster.t.Fatalf("list the classes: %v", err)
	}
	return records
}

func TestLateCopiesRevertNoWrite(t *testing.T) {
	g, other, record := startWriteTest(t)
	g.commitRequest(record.Route, class.Request{Kind: class.RequestUnban, User: "banned"})
	g.commitRequest(record.Route, class.Request{Kind: class.RequestRemove, User: "removed"})
	if _, err := runOperation(g.testGateway, func(now timeline.Instant, done func(floor.SlideProgress, error)) {
		g.WriteSlide(now, record.Route, floor.SlideWrite{Page: 3}, done)
	}); err != nil {
		t.Fatal(err)
	}
	other.commitRequest(record.Route, class.Request{Kind: class.RequestBan, User: "banned"})
	other.uploadSlide(record.Route, 3, func() {})
	g.deliverCopies(len(g.copies))
	g.requireAudit(record.Route, floor.AuditRemove, floor.AuditBan)
	data, _ := g.readFile(record.Route, floor.BoardFile)
	if state, err := class.DecodeState(data); err != nil || state.Board.GetSlide(3).ID == 0 {
		t.Fatalf("page 3 has no slide, and the error is %v", err)
	}
}

func TestRefusedDeletionNeverTakesEffect(t *testing.T) {
	g, other, record := startWriteTest(t)
	_, err := runOperation(g.testGateway, func(now timeline.Instant, done func(struct{}, error)) {
		g.SubmitRequest(now, record.Route, class.Request{Kind: class.RequestDeleteAttendance}, func(err error) { done(struct{}{}, err) })
	})
	if !errors.Is(err, floorclient.ErrRefused) {
		t.Fatalf("deleting a running class: %v, expected a refusal", err)
	}
	other.commitRequest(record.Route, class.Request{Kind: class.RequestEnd})
	g.deliverCopies(len(g.copies))
	g.requireAudit(record.Route, floor.AuditEnd)
}

func TestLateCreationDoesNotFollowTheEnd(t *testing.T) {
	g, other, _ := startWriteTest(t)
	if _, err := g.createClass("physics"); !errors.Is(err, floorclient.ErrClassExists) {
		t.Fatalf("creating a running class: %v, expected a conflict", err)
	}
	if _, err := other.runByName(other.EndClass, "physics"); err != nil {
		t.Fatal(err)
	}
	g.deliverCopies(len(g.copies))
	if running := other.listClasses(); len(running) != 0 {
		t.Fatalf("running classes are %+v, expected none", running)
	}
}

// Each prefix of an end's proposals arrives, and the rest only after the timeout.
func TestInterruptedEndIsCompletedOrNeverTakesEffect(t *testing.T) {
	g, other, record := startWriteTest(t)
	for deliveryCount := 0; ; deliveryCount++ {
		g.deliveryCount = deliveryCount
		if _, err := g.runByName(g.EndClass, "physics"); err == nil {
			t.Fatal("no interruption fell between the shard's commit and the directory's")
		}
		report, _ := runOperation(other, func(now timeline.Instant, done func(floor.LifecycleReport, error)) {
			other.ReadLifecycle(now, record.Route, done)
		})
		if report.HasEnded {
			break
		}
		g.deliverCopies(len(g.copies))
		other.requireAudit(record.Route)
	}
	if created, err := other.createClass("physics"); err != nil || created.Route.ID == record.Route.ID {
		t.Fatalf("the creation returned class %d and %v, expected a new class", created.Route.ID, err)
	}
}

func TestListsCompleteAnInterruptedEndAndDeletion(t *testing.T) {
	g, other, record := startWriteTest(t)
	interruptAfterShard := func(auditCount floor.FileID, start func(timeline.Instant, func(directory.ClassRecord, error))) {
		for deliveryCount, err := 0, floorclient.ErrNoFile; err != nil; deliveryCount++ {
			g.deliveryCount = deliveryCount
			if _, err := runOperation(g.testGateway, start); !errors.Is(err, floorclient.ErrTimeout) {
				t.Fatalf("the interrupted operation returned %v, expected a timeout", err)
			}
			_, err = other.readFile(record.Route, floor.FirstAuditFile+auditCount-1)
		}
	}
	interruptAfterShard(1, func(now timeline.Instant, done func(directory.ClassRecord, error)) { g.EndClass(now, "physics", done) })
	other.listClasses()
	g.cluster.kernel.RunFor(500 * time.Millisecond)
	if running := other.listClasses(); len(running) != 0 {
		t.Fatalf("running classes are %+v, expected none", running)
	}
	record.Ended = true
	interruptAfterShard(2, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		g.DeleteClass(now, record, floor.Actor{}, done)
	})
	ended, err := runOperation(other, func(now timeline.Instant, done func([]directory.ClassRecord, error)) {
		other.ListEndedClasses(now, directory.EndedQuery{}, done)
	})
	if err != nil || len(ended) != 1 || !ended[0].IsDeleted {
		t.Fatalf("ended classes are %+v with error %v, expected one that is deleted", ended, err)
	}
}

func TestNamesThatDifferInASpaceOrApostropheConflict(t *testing.T) {
	g, _, _ := startWriteTest(t)
	for _, name := range []string{"phy sics", "Phy‘sics"} {
		if _, err := g.createClass(name); !errors.Is(err, floorclient.ErrClassExists) {
			t.Errorf("creating %q: %v, expected a conflict with \"physics\"", name, err)
		}
	}
}

// The caller stops waiting after each prefix of an unban's proposals, and bans the student through another gateway.
func TestAbandonedWriteDoesNotFollowALaterOne(t *testing.T) {
	g, other, record := startWriteTest(t)
	for deliveryCount := range 2 {
		isCanceled := false
		g.deliveryCount = deliveryCount
		g.host.Call(func(now timeline.Instant) {
			writer := g.WithCaller(floorclient.Caller{IsCanceled: func() bool { return isCanceled }})
			writer.SubmitRequest(now, record.Route, class.Request{Kind: class.RequestUnban, User: "banned"}, func(error) {})
		})
		g.cluster.kernel.RunFor(500 * time.Millisecond)
		isCanceled, g.deliveryCount = true, -1
		other.commitRequest(record.Route, class.Request{Kind: class.RequestBan, User: "banned"})
		g.deliverCopies(len(g.copies))
		other.requireAudit(record.Route, floor.AuditBan)
	}
}
