package replica

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

var writeSample = flag.Bool("write-sample", false, "write the disk sample of the current format version, which must not exist yet")

func getSamplePath(version int) string { return fmt.Sprintf("testdata/disk-version-%d.txt", version) }

// writeDiskSample stores the keys and values of a single replica whose snapshots and log hold every
// kind of state: a board, a speaker, hands, an unstamped event, a held command and a directory entry.
func writeDiskSample(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	if _, err := c.addGateway(50).createClass("algebra"); err != nil {
		t.Fatal(err)
	}
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newDraw(1))
	teacher.requireAccepted(newInvite("speaker"))
	c.addPerson(link.RoleStudent, "speaker", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestAccept, Fence: 2})
	c.addPerson(link.RoleStudent, "first", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestRaiseHand})
	c.cores[1].isStamping = false
	teacher.submitRequest(newDraw(2))
	held := newDraw(4)
	held.Sequence, held.After = 5, 4
	teacher.submitUntracked(held)
	c.kernel.RunFor(100 * time.Millisecond)
	c.nodes[1].groups[0].snapshots.appliedSize = defaultSnapshotLogSize
	c.kernel.RunFor(100 * time.Millisecond)
	c.nodes[1].config.SnapshotLogSize = defaultSnapshotLogSize
	c.addPerson(link.RoleStudent, "second", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestRaiseHand})

	file, err := os.OpenFile(getSamplePath(formatVersion), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := c.disks[1].Load(func(key, value []byte) error {
		_, err := fmt.Fprintf(file, "%x %x\n", key, value)
		return err
	}); err != nil {
		t.Fatal(err)
	}
}

func readDiskSample(t *testing.T, version int) *MemoryDisk {
	data, err := os.ReadFile(getSamplePath(version))
	if err != nil {
		t.Fatal(err)
	}
	disk := NewMemoryDisk(syncLatency)
	for line := range bytes.Lines(data) {
		var key, value []byte
		if _, err := fmt.Sscanf(string(line), "%x %x", &key, &value); err != nil {
			t.Fatal(err)
		}
		disk.pairs[string(key)] = value
	}
	return disk
}

func TestEveryFormatVersionOpens(t *testing.T) {
	if *writeSample {
		writeDiskSample(t)
	}
	for version := 1; version <= formatVersion; version++ {
		c := newTestCluster(t, 1, 1, 0)
		c.killNode(1)
		c.disks[1] = readDiskSample(t, version)
		c.startNode(1)
		gateway := c.addGateway(50)
		if record, err := gateway.runByName(gateway.LookupClass, "algebra"); err != nil || record.Route.ID != 1 || record.Route.Cores != testRoute.Cores {
			t.Errorf("version %d: record is %+v: %v", version, record, err)
		}
		teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
		missing := newDraw(3)
		missing.Sequence, missing.After = 4, 3
		teacher.submitUntracked(missing)
		c.kernel.RunFor(time.Second)
		teacher.identity.Session++
		hands := teacher.requireAccepted(class.Request{Kind: class.RequestListHands}).answer.Hands
		if expected := []class.Hand{{User: "first", Name: "Name of first"}, {User: "second", Name: "Name of second"}}; !slices.Equal(hands, expected) {
			t.Errorf("version %d: hands are %v", version, hands)
		}
		late := c.addFrontend(200)
		late.watchClass(0)
		c.kernel.RunFor(time.Second)
		strokes := slices.Collect(late.state.Board.GetStrokes(0))
		if len(late.events) != 0 || len(strokes) != 4 || strokes[3].ID != 4 || late.state.Stage[1].User != "speaker" || late.state.Stage[1].Grant != 3 {
			t.Errorf("version %d: %d unstamped events, %d strokes, slot 1 is %+v", version, len(late.events), len(strokes), late.state.Stage[1])
		}
	}
}

func TestForeignStoreIsRefused(t *testing.T) {
	for expected, damage := range map[string]func(pairs map[string][]byte){
		"format version 2 is not": func(pairs map[string][]byte) { pairs[string(keyHeader)][1] = 2 },
		"no floor header":         func(pairs map[string][]byte) { delete(pairs, string(keyHeader)) },
	} {
		disk := readDiskSample(t, 1)
		damage(disk.pairs)
		if _, err := NewNode(Config{Self: 1, Shards: [][]link.NodeID{{1}}}, disk, nil, rand.New(rand.NewPCG(1, 1))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
