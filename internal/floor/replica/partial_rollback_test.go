package replica

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const shardNode, directoryNode link.NodeID = 1, 2

// newSplitCluster returns a cluster in which either the shards or the directory can be rolled back alone.
func newSplitCluster(t *testing.T) (*testCluster, *testGateway) {
	c := newTestCluster(t, 23, 2, 0, func(c *testCluster) {
		c.config.Shards, c.config.Directory = [][]link.NodeID{{shardNode}, {shardNode}}, []link.NodeID{directoryNode}
	})
	return c, c.addGateway(60)
}

func TestClassWhoseEndOnlyItsShardLostCanBeDeleted(t *testing.T) {
	c, g := newSplitCluster(t)
	_, createErr := g.createClass("physics")
	backup := c.takeBackup(shardNode)
	record, endErr := g.runByName(g.EndClass, "physics")
	if err := errors.Join(createErr, endErr); err != nil {
		t.Fatal(err)
	}
	c.restoreNodes(backup, shardNode)
	c.kernel.RunFor(3 * time.Second)
	deleted, err := runOperation(g, func(now timeline.Instant, done func(directory.ClassRecord, error)) {
		g.DeleteClass(now, record, floor.Actor{}, done)
	})
	if err != nil || !deleted.IsDeleted {
		t.Errorf("record = %+v and error = %v, expected a deleted class", deleted, err)
	}
}

func TestClassThatOnlyTheDirectoryLostEndsOrIsListed(t *testing.T) {
	c, g := newSplitCluster(t)
	backup := c.takeBackup(directoryNode)
	record, err := g.createClass("physics")
	if err != nil {
		t.Fatal(err)
	}
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.identity.Class = record.Route
	teacher.requireAccepted(class.Request{Kind: class.RequestListHands})
	c.restoreNodes(backup, directoryNode)
	for range 20 {
		c.kernel.RunFor(time.Second)
		g.listClasses()
	}
	report, err := runOperation(g, func(now timeline.Instant, done func(floor.LifecycleReport, error)) {
		g.ReadLifecycle(now, record.Route, done)
	})
	if err != nil {
		t.Fatal(err)
	}
	if len(g.listClasses()) == 0 && !report.HasEnded {
		t.Error("the class runs in its shard, and the directory does not list it")
	}
}

func TestClassWhoseEndOnlyTheDirectoryLostEnds(t *testing.T) {
	c, g := newSplitCluster(t)
	_, createErr := g.createClass("physics")
	backup := c.takeBackup(directoryNode)
	_, endErr := g.runByName(g.EndClass, "physics")
	requireSuccess(t, errors.Join(createErr, endErr))
	c.restoreNodes(backup, directoryNode)
	for range 5 {
		c.kernel.RunFor(time.Second)
		g.listClasses()
	}
	if record, err := g.runByName(g.LookupClass, "physics"); err != nil || !record.Ended || len(g.listClasses()) != 0 {
		t.Errorf("record = %+v and error = %v, expected an ended class that is not listed", record, err)
	}
}
