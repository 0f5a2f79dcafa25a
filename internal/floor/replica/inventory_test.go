package replica

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func (g *testGateway) hasClassEnded(t *testing.T, route link.ClassRoute) bool {
	report, err := runOperation(g, func(now timeline.Instant, done func(floor.LifecycleReport, error)) {
		g.ReadLifecycle(now, route, done)
	})
	requireSuccess(t, err)
	return report.HasEnded
}

func (g *testGateway) requireDeletion(t *testing.T, name string) {
	record, err := g.runByName(g.LookupClass, name)
	requireSuccess(t, err)
	_, err = runOperation(g, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		g.DeleteClass(now, record, floor.Actor{}, done)
	})
	requireSuccess(t, err)
}

func TestRollbackOfOneSideEndsOnlyTheClassesThatTheDirectoryDoesNotRun(t *testing.T) {
	t.Parallel()
	for _, restored := range []link.NodeID{directoryNode, shardNode} {
		c, g := newSplitCluster(t)
		startClass := func(name string) link.ClassRoute {
			record, err := g.createClass(name)
			requireSuccess(t, err)
			g.hasClassEnded(t, record.Route)
			return record.Route
		}
		kept := startClass("kept")
		backups := map[link.NodeID][]byte{directoryNode: c.takeBackup(directoryNode)}
		ended := startClass("ended")
		backups[shardNode] = c.takeBackup(shardNode)
		_, err := g.runByName(g.EndClass, "ended")
		requireSuccess(t, err)
		g.FollowLogEpochs()
		c.restoreNodes(backups[restored], restored)
		for range 20 {
			c.kernel.RunFor(time.Second)
			g.listClasses()
		}
		if g.hasClassEnded(t, kept) || !g.hasClassEnded(t, ended) || len(g.listClasses()) != 1 {
			t.Errorf("after a restore of node %d, the shard and the directory differ from one running and one ended class", restored)
		}
		if restored == directoryNode {
			g.requireDeletion(t, fmt.Sprint("lost-", ended.ID))
		}
	}
}

func TestRequestAfterADeletionDoesNotStayInTheStore(t *testing.T) {
	t.Parallel()
	const user = "a student's ID"
	c := newTestCluster(t, 38, 1, 0)
	g := c.addGateway(50)
	record, err := g.createClass("physics")
	requireSuccess(t, err)
	_, err = g.runByName(g.EndClass, "physics")
	requireSuccess(t, err)
	g.requireDeletion(t, "physics")
	student := c.addPerson(link.RoleStudent, user, c.cores[0])
	student.identity.Class = record.Route
	request := student.submitRequest(class.Request{Kind: class.RequestRaiseHand})
	c.waitUntil(time.Second, "answer", func() bool { return request.isCompleted })
	c.kernel.RunFor(remnantSnapshotInterval + time.Second)
	requireSuccess(t, c.disks[1].Scan(nil, []byte{keyFile + 1}, func(key, value []byte) error {
		if bytes.Contains(value, []byte(user)) {
			return fmt.Errorf("key %x holds the user ID", key)
		}
		return nil
	}))
}

func TestDeletionThatOnlyItsShardLostIsRepeated(t *testing.T) {
	t.Parallel()
	c, g := newSplitCluster(t)
	g.FollowLogEpochs()
	_, err := g.createClass("physics")
	requireSuccess(t, err)
	record, err := g.runByName(g.EndClass, "physics")
	requireSuccess(t, err)
	backup := c.takeBackup(shardNode)
	g.requireDeletion(t, "physics")
	for round := range 2 {
		c.restoreNodes(backup, shardNode)
		for range 5 {
			c.kernel.RunFor(time.Second)
			g.listClasses()
		}
		_, err = runOperation(g, func(now timeline.Instant, done func([]byte, error)) {
			g.ReadFile(now, record.Route, floor.BoardFile, done)
		})
		if !errors.Is(err, floorclient.ErrNoFile) {
			t.Errorf("after restore %d, reading the board has error %v, expected ErrNoFile", round+1, err)
		}
	}
}

func TestDeletionThatOnlyTheDirectoryLostIsListed(t *testing.T) {
	t.Parallel()
	c, g := newSplitCluster(t)
	_, err := g.createClass("physics")
	requireSuccess(t, err)
	_, err = g.runByName(g.EndClass, "physics")
	requireSuccess(t, err)
	backup := c.takeBackup(directoryNode)
	g.requireDeletion(t, "physics")
	c.restoreNodes(backup, directoryNode)
	for range 5 {
		c.kernel.RunFor(time.Second)
		g.listClasses()
	}
	if record, err := g.runByName(g.LookupClass, "physics"); err != nil || !record.IsDeleted {
		t.Errorf("record = %+v and error = %v, expected a deleted class", record, err)
	}
}
