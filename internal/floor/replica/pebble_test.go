package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *serverCluster) waitForState(id link.NodeID, expected State) {
	c.t.Helper()
	c.runUntil("state "+string(expected), func() bool { return c.servers[id].GetStatus()[0].State == expected })
}

// TestDamagedFilesAreRecovered damages each file of a store in each way, one at a time.
func TestDamagedFilesAreRecovered(t *testing.T) {
	t.Parallel()
	c := newServerCluster(t, 2<<10)
	var sequence uint32
	runRound := func() {
		c.startServers(1, 2, 3)
		sequence++
		if answer := c.drawStroke(sequence); uint32(answer.Index) != sequence {
			t.Fatalf("stroke %d has answer %+v", sequence, answer)
		}
		c.waitForState(1, StateServing)
		c.stopServers()
	}
	runRound()
	for _, pattern := range []string{"*.log", "*.sst", "MANIFEST-*", "OPTIONS-*", "marker.manifest.*"} {
		for _, damage := range []func(path string, data []byte) error{
			func(path string, _ []byte) error { return os.Remove(path) },
			func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
			func(path string, data []byte) error {
				copy(data[len(data)/8:], "not the original")
				return os.WriteFile(path, data, 0o600)
			},
		} {
			// A restart moves the log into a table.
			runRound()
			paths, _ := filepath.Glob(filepath.Join(c.getDataDirectory(1), "store", pattern))
			if len(paths) == 0 {
				t.Fatalf("no file matches %s", pattern)
			}
			data, err := os.ReadFile(paths[len(paths)-1])
			requireSuccess(t, errors.Join(err, damage(paths[len(paths)-1], data)))
			runRound()
		}
	}
	if kept, _ := filepath.Glob(filepath.Join(c.getDataDirectory(1), "damaged-*")); len(kept) == 0 {
		t.Error("no damaged store was kept")
	}
}

func TestStoreWithoutAnEarlierWriteIsDamaged(t *testing.T) {
	directory := t.TempDir()
	for round := range 2 {
		disk, err := openPebbleDisk(directory, vfs.Default, slog.New(slog.DiscardHandler))
		requireSuccess(t, err)
		if err := disk.Load([]byte{keyFile}, func(_, _ []byte) error { return nil }); errors.Is(err, link.ErrDamagedStore) != (round == 1) {
			t.Errorf("round %d: error is %v", round, err)
		}
		disk.writeCount++
		requireSuccess(t, errors.Join(disk.commitMutations(nil), disk.closeDatabase()))
	}
}

func TestFullDiskAcknowledgesNothingAndResumes(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	c := newServerCluster(t, 0)
	c.files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate) {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.startServers(1, 2, 3)
	c.drawStroke(1)
	isFull.Store(true)
	c.submitStroke(2)
	c.runUntil("a stalled node", func() bool {
		return slices.ContainsFunc([]link.NodeID{1, 2, 3}, func(id link.NodeID) bool {
			return c.servers[id].GetStatus()[0].State == StateDiskStalled
		})
	})
	if len(c.answers) > 0 || c.state.Index != 1 {
		t.Fatalf("%d answers and %d events with full disks", len(c.answers), c.state.Index)
	}
	isFull.Store(false)
	if answer := c.drawStroke(2); answer.Index != 2 {
		t.Errorf("answer is %+v", answer)
	}
	c.runUntil("all writes resume", func() bool {
		return !slices.ContainsFunc([]link.NodeID{1, 2, 3}, func(id link.NodeID) bool {
			return c.servers[id].disk.files.waitingCount.Load() > 0
		})
	})
}

func TestBackupRestoresCluster(t *testing.T) {
	t.Parallel()
	c := newServerCluster(t, 2<<10)
	c.startServers(1, 2, 3)
	for sequence := range uint32(25) {
		c.drawStroke(sequence + 1)
	}
	leader := slices.IndexFunc([]link.NodeID{1, 2, 3}, func(id link.NodeID) bool { return c.servers[id].GetStatus()[0].IsLeader })
	var backup bytes.Buffer
	requireSuccess(t, c.servers[link.NodeID(max(leader, 0)+1)].WriteBackup(&backup))
	c.stopServers()

	config := Config{Self: 1, Shards: c.config.Shards}
	for expected, data := range map[string][]byte{
		"must be moved away": backup.Bytes(), "unexpected EOF": backup.Bytes()[:backup.Len()-1], "invalid header": []byte("not a backup"),
	} {
		directory := c.getDataDirectory(1)
		if len(data) != backup.Len() {
			directory = t.TempDir()
		}
		err := RestoreBackups(t.Context(), config, directory, bytes.NewReader(data))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	c.directory = t.TempDir()
	for _, config.Self = range c.config.Shards[0] {
		requireSuccess(t, RestoreBackups(t.Context(), config, c.getDataDirectory(config.Self), bytes.NewReader(backup.Bytes())))
	}
	c.startServers(1, 2, 3)
	c.runUntil("the class in the new log epoch", func() bool {
		if c.client.IsRolledBack(c.getNow(), c.route) {
			c.route.LogEpoch = floor.GetLogEpoch(c.servers[1].GetStatus()[0].Term)
			c.client.Watch(c.getNow(), c.route, 0)
		}
		return c.state.Index > 0 && !slices.ContainsFunc(c.config.Shards[0], func(id link.NodeID) bool {
			return floor.GetLogEpoch(c.servers[id].GetStatus()[0].Term) != c.route.LogEpoch
		})
	})
	if answer := c.drawStroke(26); answer.Index != 26 || len(slices.Collect(c.state.Board.GetStrokes(0))) != 26 {
		t.Errorf("answer after the restore is %+v", answer)
	}
}

func TestWriteToANewDataDirectorySurvivesPowerLoss(t *testing.T) {
	const directory = "/data/floor-1"
	files := vfs.NewCrashableMem()
	for expectedCount := range uint64(2) {
		disk, err := openPebbleDisk(directory, files, slog.New(slog.DiscardHandler))
		requireSuccess(t, err)
		if disk.writeCount != expectedCount {
			t.Errorf("writeCount = %d, expected %d", disk.writeCount, expectedCount)
		}
		requireSuccess(t, disk.commitMutations(nil))
		files = files.CrashClone(vfs.CrashCloneCfg{})
		requireSuccess(t, disk.closeDatabase())
	}
}
