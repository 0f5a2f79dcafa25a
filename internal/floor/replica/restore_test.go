package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/knownbug"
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

func TestRestoreTakesTheMostRecentBackup(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	gateway := c.addGateway(50)
	var older, newer bytes.Buffer
	requireSuccess(t, writeBackup(&older, c.disks[1]))
	_, err := gateway.createClass("algebra")
	requireSuccess(t, err)
	requireSuccess(t, writeBackup(&newer, c.disks[1]))
	c.killNode(1)
	c.disks[1], err = restoreSingleReplica(2, older.Bytes(), newer.Bytes(), older.Bytes())
	requireSuccess(t, err)
	c.startNode(1)
	_, err = gateway.runByName(gateway.LookupClass, "algebra")
	requireSuccess(t, err)
}

// setBackupTime overwrites the MTIME field of the gzip header.
func setBackupTime(backup []byte, unixSeconds int64) {
	binary.LittleEndian.PutUint32(backup[4:], uint32(unixSeconds))
}

func TestRestoreRefusesBackupsWhoseLogsContradictTheirTimes(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	shorter := c.takeBackup(1)
	_, err := c.addGateway(50).createClass("abandoned")
	requireSuccess(t, err)
	longer := c.takeBackup(1)
	setBackupTime(longer, time.Now().Add(-time.Hour).Unix())
	for _, backups := range [][][]byte{{longer, shorter}, {shorter, longer}} {
		if _, err := restoreSingleReplica(2, backups...); err == nil || !strings.Contains(err.Error(), "pass only one of them") {
			t.Errorf("error = %v, expected a refusal", err)
		}
	}
	// Earlier releases wrote no time.
	setBackupTime(longer, 0)
	_, err = restoreSingleReplica(2, shorter, longer)
	requireSuccess(t, err)
}

func TestRestoreTakesNoAbandonedBackupOfAnotherNode(t *testing.T) {
	abandoned, current := newTestCluster(t, 1, 3, 0), newTestCluster(t, 1, 3, 0)
	_, err := abandoned.addGateway(50).createClass("abandoned")
	requireSuccess(t, err)
	abandoned.kernel.RunFor(time.Second)
	older, newer := abandoned.takeBackup(1), current.takeBackup(2)
	setBackupTime(older, time.Now().Add(-time.Hour).Unix())
	expected, err := restoreSingleReplica(2, newer)
	requireSuccess(t, err)
	var failure error
	if actual, err := restoreSingleReplica(2, older, newer); err == nil && !maps.EqualFunc(actual.Pairs, expected.Pairs, bytes.Equal) {
		failure = errors.New("the restore succeeds with the older backup")
	}
	knownbug.ExpectFailure(t, "K4", failure)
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
		c.killNode(1)
		c.restoreNodes(backup, 2, 3)
		c.forceRecovery(2)
		c.kernel.RunFor(2 * forceLifetime)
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
