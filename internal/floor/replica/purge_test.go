package replica

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func readStoreFiles(t *testing.T, files vfs.FS, storePath string) (content []byte) {
	names, err := files.List(storePath)
	for _, name := range names {
		// Pebble can remove a listed file.
		if file, openErr := files.Open(filepath.Join(storePath, name)); openErr == nil {
			data, _ := io.ReadAll(file)
			content, err = append(content, data...), file.Close()
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// The marker is in an entry, a part and a file, after a varying amount of other writes that leave it in any of Pebble's files.
// In two cases, a power loss precedes the purge.
func TestPurgeRemovesErasedDataFromEveryFileAndKeepsTheRest(t *testing.T) {
	const group, owner = 0, 7
	for seed, action := range slices.Repeat([]floor.AuditAction{floor.AuditErase, floor.AuditDelete}, 3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			files, random := vfs.NewCrashableMem(), rand.NewChaCha8([32]byte{byte(seed)})
			newValue := func(size int) []byte {
				value := make([]byte, size)
				_, _ = random.Read(value)
				return value
			}
			openDisk := func(files vfs.FS) *pebbleDisk {
				disk, err := openPebbleDisk("/floor", files, slog.New(slog.DiscardHandler))
				if err != nil || disk.damage != nil {
					t.Fatal(err, disk)
				}
				t.Cleanup(func() { _ = disk.closeDatabase() })
				return disk
			}
			disk, expected := openDisk(files), map[string][]byte{}
			commit := func(mutations ...link.Mutation) {
				if err := disk.commitMutations(mutations); err != nil {
					t.Fatal(err)
				}
			}
			commitOtherData := func(count int) {
				for range count {
					key := fmt.Append(newPartKey(group, owner+1), len(expected))
					expected[string(key)] = newValue(100 << 10)
					commit(link.Mutation{Key: key, Value: expected[string(key)]})
				}
			}
			newChunk := func(file floor.FileID, index uint64, data []byte) link.Mutation {
				chunks := []floor.Chunk{{File: file, Data: data, IsLast: true}}
				return encodeFileChange(group, &floor.FileChange{Class: owner, Index: index, Chunks: chunks})[0]
			}
			// Random bytes survive compression.
			marker := newValue(64)
			commitOtherData(15 * seed)
			commit(link.Mutation{Key: newEntryKey(group, 1), Value: marker}, link.Mutation{Key: newPartKey(group, owner), Value: marker},
				newChunk(floor.FirstAttendanceFile, 1, marker))
			commitOtherData(25 * seed)
			if !bytes.Contains(readStoreFiles(t, files, disk.getStorePath()), marker) {
				t.Fatal("no file has the marker before the erasure")
			}
			commit(newChunk(floor.FirstAttendanceFile, 2, []byte("*")),
				newChunk(floor.FirstAuditFile, 2, floor.EncodeBody(&floor.AuditRecord{Action: action})))
			commit(link.Mutation{Key: newPartKey(group, owner), Value: []byte("*")},
				link.Mutation{Key: newEntryKey(group, 0), End: newEntryKey(group, 3)})
			if seed == 2 || seed == 3 {
				files = files.CrashClone(vfs.CrashCloneCfg{})
				disk = openDisk(files)
			}
			deadline := time.Now().Add(time.Minute)
			for ; bytes.Contains(readStoreFiles(t, files, disk.getStorePath()), marker); time.Sleep(purgeDelay / 4) {
				if time.Now().After(deadline) {
					t.Fatal("a file still has the marker")
				}
			}
			// These reuse the logs that the purge has removed.
			commitOtherData(100)
			err := openDisk(files.CrashClone(vfs.CrashCloneCfg{})).Scan(nil, nil, func(key, value []byte) error {
				if bytes.Equal(expected[string(key)], value) {
					delete(expected, string(key))
				}
				return nil
			})
			if err != nil || len(expected) > 0 {
				t.Errorf("%d other values are lost after a power loss, with the error %v", len(expected), err)
			}
		})
	}
}

// A replica that was down during an erasure has a log that ends before it, and gets the erasure in a snapshot.
func TestReceivedSnapshotStartsThePurgesThatItCovers(t *testing.T) {
	for _, id := range []floor.Group{0, floor.DirectoryGroup} {
		disk, err := openPebbleDisk("/floor", vfs.NewMem(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = disk.closeDatabase() })
		g := &group{id: id, node: &Node{storage: &storage{disk: disk}}, lastPosition: logPosition{Term: 1, Index: 3}}
		g.snapshots.group = g
		if id != floor.DirectoryGroup {
			disk.purger.awaitSnapshot(purgedChange{group: id, owner: 7, index: 8})
		}
		g.storeSnapshot(newSnapshot(nil, logPosition{Term: 1, Index: 9}))
		if due, err := disk.preparePurges(g.node.storage.mutations); err != nil || len(due) != 1 {
			t.Errorf("group %d: the due purges are %v with the error %v, expected one", id, due, err)
		}
	}
}

func TestCrashBetweenAnAuditRecordAndItsSnapshotLosesNoPurge(t *testing.T) {
	files := vfs.NewCrashableMem()
	audit := []floor.Chunk{{File: floor.FirstAuditFile, Data: floor.EncodeBody(&floor.AuditRecord{Action: floor.AuditErase}), IsLast: true}}
	for crashCount := range 3 {
		disk, err := openPebbleDisk("/floor", files, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = disk.closeDatabase() })
		expected := []purgedChange{{owner: 7, index: 8}}
		switch crashCount {
		case 0:
			err = disk.commitMutations(encodeFileChange(0, &floor.FileChange{Class: 7, Index: 8, Chunks: audit}))
		case 1:
			// This purge precedes the snapshot, so it does not suffice.
			err = disk.purgeChanges(t.Context(), expected)
		default:
			var due []purgedChange
			due, err = disk.preparePurges([]link.Mutation{{Key: newEntryKey(0, 0), End: newEntryKey(0, 10)}})
			if !slices.Equal(due, expected) {
				t.Errorf("the snapshot starts the purges %v, expected %v", due, expected)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		files = files.CrashClone(vfs.CrashCloneCfg{})
	}
}
