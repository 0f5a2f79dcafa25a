package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
)

func restoreSingleReplica(shardCount int, backups ...[]byte) (*kernel.Disk, error) {
	disk, config := kernel.NewDisk(syncLatency), Config{Self: 1, Directory: []link.NodeID{1}}
	for range shardCount {
		config.Shards = append(config.Shards, []link.NodeID{1})
	}
	var readers []io.ReadSeeker
	for _, backup := range backups {
		readers = append(readers, bytes.NewReader(backup))
	}
	return disk, restoreGroups(config, func(mutations []link.Mutation) error {
		disk.StartWrite(0, mutations)
		disk.CompleteWrite()
		return nil
	}, readers)
}

func TestRestoreTakesEachGroupFromTheFirstBackupThatHoldsIt(t *testing.T) {
	abandoned, current := newTestCluster(t, 1, 3, 0), newTestCluster(t, 1, 3, 0)
	_, err := abandoned.addGateway(50).createClass("abandoned")
	requireSuccess(t, err)
	abandoned.kernel.RunFor(time.Second)
	longer, shorter := abandoned.takeBackup(1), current.takeBackup(2)
	for index, backups := range [][][]byte{{longer, shorter}, {shorter, longer}} {
		expected, err := restoreSingleReplica(2, backups[0])
		requireSuccess(t, err)
		actual, err := restoreSingleReplica(2, backups...)
		requireSuccess(t, err)
		if !maps.EqualFunc(actual.Pairs, expected.Pairs, bytes.Equal) {
			t.Errorf("order %d: the store differs from a restore of the first backup", index)
		}
	}
}

// setBackupTime overwrites the MTIME field of the gzip header.
func setBackupTime(backup []byte, unixSeconds int64) {
	binary.LittleEndian.PutUint32(backup[4:], uint32(unixSeconds))
}

func TestBackupOverlapsNameEachCopyOfAGroup(t *testing.T) {
	c := newTestCluster(t, 1, 3, 0)
	undated := c.takeBackup(1)
	_, err := c.addGateway(50).createClass("algebra")
	requireSuccess(t, err)
	c.kernel.RunFor(time.Second)
	dated, last := c.takeBackup(2), c.nodes[2].groups[len(c.config.Shards)].lastPosition
	setBackupTime(undated, 0)
	setBackupTime(dated, testUnixSeconds)
	lines, err := DescribeBackupOverlaps([]io.ReadSeeker{bytes.NewReader(undated), bytes.NewReader(dated)})
	requireSuccess(t, err)
	expected := fmt.Sprintf("directory in backup 2: written by node 2 at 2030-03-17T17:46:40Z, ends at term %d, index %d",
		last.Term, last.Index)
	if len(lines) != 6 || lines[5] != expected ||
		!strings.HasPrefix(lines[0], "shard 0 in backup 1: written by node 1 at an unknown time") {
		t.Errorf("lines = %q, expected 6 that start with the undated backup and end with %q", lines, expected)
	}
}

func TestRestoreRefusesAShardThatTheClusterLacks(t *testing.T) {
	var backup bytes.Buffer
	requireSuccess(t, writeBackup(&backup, readDiskSample(t, formatVersion)))
	if _, err := restoreSingleReplica(1, backup.Bytes()); err == nil || !strings.Contains(err.Error(), "holds shard 1") {
		t.Errorf("error = %v, expected one that names shard 1", err)
	}
}

func TestSurvivorOfAnEarlierRollbackFollowsTheLaterOne(t *testing.T) {
	for seed := range uint64(8) {
		c := newTestCluster(t, seed, 3, 0)
		c.config.ObserveConditions = func() floor.Conditions {
			return floor.Conditions{UnixSeconds: 1_800_000_000 + uint32(c.kernel.GetTime()/time.Second)}
		}
		backup := c.takeBackup(1)
		c.restoreNodes(backup, 1, 2, 3)
		_, err := c.addGateway(50).createClass("overruled")
		requireSuccess(t, err)
		c.kernel.RunFor(5 * time.Second)
		oldCopy := c.disks[1].TakeCopy()
		c.restoreNodes(backup, 1, 2, 3)
		c.requireEqualReplicas()
		c.killNode(1)
		c.disks[1].RestoreCopy(oldCopy)
		_, err = c.addGateway(51).createClass("acknowledged")
		requireSuccess(t, err)
		c.startNode(1)
		c.kernel.RunFor(5 * time.Second)
		gateway := c.addGateway(52)
		if _, err = gateway.runByName(gateway.LookupClass, "acknowledged"); err != nil || !c.isServing(1) {
			t.Errorf("seed %d: node 1 serves: %t, and the lookup has error %v", seed, c.isServing(1), err)
		}
	}
}

func TestAnswerToADeposedLeaderDoesNotEndTheCheckForDivergence(t *testing.T) {
	c := newTestCluster(t, 1, 3, 0)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
	leader, now := c.findLeader(), kernel.Origin.Add(c.kernel.GetTime())
	g := c.nodes[leader%3+1].groups[0]
	oldTerm, newTerm := g.hardState.GetTerm(), uint64(2*epochTermCount)
	g.advanceTerm(newTerm)
	g.stepMessage(now, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(leader)), Term: &oldTerm})
	c.killNode(leader)
	c.killNode((leader+1)%3 + 1)
	c.kernel.RunFor(time.Second)
	if !g.mayHaveDiverged(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &newTerm, Index: new(initialPosition.Index)}) {
		t.Error("an append of a later epoch below the commit index is not taken for a divergence")
	}
}
