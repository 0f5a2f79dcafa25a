package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func TestDamagedSlideIsFoundByItsReadAndReplacesTheStore(t *testing.T) {
	directory := t.TempDir()
	openDisk := func() (*pebbleDisk, error) {
		disk, err := openPebbleDisk(directory, vfs.Default, slog.New(slog.DiscardHandler))
		requireSuccess(t, err)
		return disk, disk.Load([]byte{keyFile}, func(_, _ []byte) error { return nil })
	}
	disk, _ := openDisk()
	change := floor.FileChange{Class: 1, Index: 2}
	for number := range uint16(16) {
		data := make([]byte, floor.ChunkSize)
		_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(data) // It never fails.
		change.Chunks = append(change.Chunks, floor.Chunk{File: 1, Number: number, Data: data, IsLast: number == 15})
	}
	requireSuccess(t, errors.Join(disk.commitMutations(encodeFileChange(0, &change)), disk.database.Flush(), disk.closeDatabase()))
	tables, _ := filepath.Glob(filepath.Join(disk.getStorePath(), "*.sst"))
	table, err := os.ReadFile(tables[0])
	table[len(table)/2]++
	requireSuccess(t, errors.Join(err, os.WriteFile(tables[0], table, 0o600)))

	disk, err = openDisk()
	requireSuccess(t, err)
	if _, err := readFiles(disk, 0, 1, 1, 2); !errors.Is(err, link.ErrDamagedStore) || len(disk.corruptions) != 1 {
		t.Errorf("the read has error %v, and the server is told %d times", err, len(disk.corruptions))
	}
	requireSuccess(t, disk.closeDatabase())
	disk, err = openDisk()
	if !errors.Is(err, link.ErrDamagedStore) {
		t.Errorf("the next start has error %v", err)
	}
	requireSuccess(t, errors.Join(disk.Replace(nil), disk.Load([]byte{keyFile}, func(_, _ []byte) error { return nil }),
		disk.closeDatabase()))
}
