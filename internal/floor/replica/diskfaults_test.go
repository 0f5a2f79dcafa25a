package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
)

func openTestDisk(t *testing.T, directory string, files vfs.FS) *pebbleDisk {
	t.Helper()
	disk, err := openPebbleDisk(directory, files, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	return disk
}

// encodeNoiseFile returns the mutations of a file of 1 MiB that does not compress.
func encodeNoiseFile(owner class.ID, file floor.FileID) []link.Mutation {
	const chunkCount = 1 << 20 / floor.ChunkSize
	change, noise := floor.FileChange{Class: owner, Index: 2}, rand.NewChaCha8([32]byte{byte(owner), byte(file)})
	for number := range uint16(chunkCount) {
		data := make([]byte, floor.ChunkSize)
		_, _ = noise.Read(data) // It never fails.
		change.Chunks = append(change.Chunks, floor.Chunk{File: file, Number: number, Data: data, IsLast: number == chunkCount-1})
	}
	return encodeFileChange(0, &change)
}

func measureTableSize(directory string) (size int64) {
	paths, _ := filepath.Glob(filepath.Join(directory, "store", "*.sst"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return size
}

func waitForTableSize(t *testing.T, directory string, maxSize int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); measureTableSize(directory) > maxSize; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the tables take %d bytes, expected at most %d", measureTableSize(directory), maxSize)
		}
	}
}

func TestStoreOfANewerPebbleFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, openTestDisk(t, directory, vfs.Default).closeDatabase())
	markers, _ := filepath.Glob(filepath.Join(directory, "store", "marker.format-version.*"))
	requireSuccess(t, os.Rename(markers[0], strings.TrimSuffix(markers[0], filepath.Ext(markers[0]))+".040"))
	_, err := openPebbleDisk(directory, vfs.Default, slog.New(slog.DiscardHandler))
	if !strings.Contains(fmt.Sprint(err), "newer release") {
		t.Errorf("the start has error %v, expected a refusal", err)
	}
}

// TestIOErrorAtTheStartIsNoDamage fails each reading operation of a start, one at a time.
func TestIOErrorAtTheStartIsNoDamage(t *testing.T) {
	t.Parallel()
	original := vfs.NewCrashableMem()
	disk := openTestDisk(t, "/data", original)
	const keyCount = 4
	for key := range byte(keyCount) {
		requireSuccess(t, disk.commitMutations([]link.Mutation{{Key: []byte{key}, Value: make([]byte, 40<<10)}}))
		if key < keyCount/2 {
			requireSuccess(t, disk.database.Flush())
		}
	}
	requireSuccess(t, disk.closeDatabase())
	for failedIndex := int32(1); ; failedIndex++ {
		var (
			readCount atomic.Int32
			failed    atomic.Pointer[errorfs.Op]
		)
		files := errorfs.Wrap(original.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() != errorfs.OpIsRead || readCount.Add(1) != failedIndex {
				return nil
			}
			failed.Store(&op)
			return syscall.EIO
		}))
		if disk, err := openPebbleDisk("/data", files, slog.New(slog.DiscardHandler)); err == nil {
			loadedCount := 0
			err = disk.Load([]byte{keyFile}, func(_, _ []byte) error { loadedCount++; return nil })
			if errors.Is(err, link.ErrDamagedStore) || err == nil && loadedCount != keyCount {
				t.Errorf("after EIO in %+v, the start loads %d of %d keys, with error %v", failed.Load(), loadedCount, keyCount, err)
			}
			_ = disk.closeDatabase() // The injected error can occur here.
		}
		if failed.Load() == nil {
			return
		}
	}
}

func TestIOErrorStopsTheServerAndKeepsItsStore(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{"read": errorfs.OpFileReadAt, "flush": errorfs.OpFileWrite} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			directory, files := t.TempDir(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFailing.Load() && op.Kind == kind && strings.HasSuffix(op.Path, ".sst") {
					return syscall.EIO
				}
				return nil
			}))
			config := Config{Self: 1, Shards: [][]link.NodeID{{1}}}
			server, err := openServer(config, files, directory, serverMesh{cluster: &serverCluster{}})
			requireSuccess(t, err)
			requireSuccess(t, errors.Join(server.disk.commitMutations(encodeNoiseFile(1, 1)), server.disk.database.Flush(),
				server.disk.commitMutations(encodeNoiseFile(1, 2))))
			isFailing.Store(true)
			_, _ = readFiles(server.disk, 0, 1, 1, 3) // WatchDisk reports the error.
			_, err = server.disk.database.AsyncFlush()
			requireSuccess(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if err := server.WatchDisk(ctx); !errors.Is(err, syscall.EIO) {
				t.Errorf("WatchDisk has error %v, expected EIO", err)
			}
			cancel()
			requireSuccess(t, server.Run(ctx))
			disk := openTestDisk(t, directory, vfs.Default)
			if data, err := readFiles(disk, 0, 1, 1, 3); err != nil || len(data) != 2<<20 {
				t.Errorf("the next start reads %d bytes, with error %v", len(data), err)
			}
			requireSuccess(t, disk.closeDatabase())
		})
	}
}

func TestFullDiskGetsSpaceBackFromACompactionAndADeletion(t *testing.T) {
	t.Parallel()
	const fileCount = 12
	var maxSize atomic.Int64
	directory := t.TempDir()
	disk := openTestDisk(t, directory, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if limit := maxSize.Load(); limit != 0 && op.Kind == errorfs.OpFileWrite && measureTableSize(directory) > limit {
			return syscall.ENOSPC
		}
		return nil
	})))
	for file := range floor.FileID(fileCount) {
		requireSuccess(t, disk.commitMutations(append(encodeNoiseFile(1, file), encodeNoiseFile(2, file)[0])))
	}
	requireSuccess(t, disk.database.Flush())
	storedSize := measureTableSize(directory)
	maxSize.Store(storedSize + 2<<20)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := disk.database.Compact(ctx, []byte{0}, []byte{0xFF}, false); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the compaction has error %v, expected ENOSPC", err)
	}
	waitForTableSize(t, directory, storedSize)

	requireSuccess(t, disk.commitMutations(encodeFileChange(0, &floor.FileChange{Class: 1, DeleteBelow: fileCount})))
	waitForTableSize(t, directory, 1<<20)
	chunkCount := 0
	requireSuccess(t, scanChunks(disk, []byte{keyFile}, []byte{keyFile + 1}, func(*storedChunk) error { chunkCount++; return nil }))
	if chunkCount != fileCount {
		t.Errorf("%d chunks remain, expected the %d of the other class", chunkCount, fileCount)
	}
	requireSuccess(t, disk.closeDatabase())
}

func TestSilentReplicaDoesNotCountAsFreeSpace(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, 3, 0)
	gateway, leader := c.addGateway(100), c.findLeader()
	follower, silent := leader%3+1, (leader+1)%3+1
	c.killNode(silent)
	for index, expected := range []error{nil, floorclient.ErrFull, nil} {
		c.nodes[follower].config.ObserveConditions = func() floor.Conditions { return floor.Conditions{IsDiskFull: expected != nil} }
		c.kernel.RunFor(2 * capacityLifetime)
		if _, err := gateway.createClass(fmt.Sprint("class", index)); !errors.Is(err, expected) {
			t.Errorf("creation %d has error %v, expected %v", index, err, expected)
		}
	}
}
