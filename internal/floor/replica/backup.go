package replica

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

const (
	// anyNode makes a logLoader accept the store of any node.
	anyNode link.NodeID = 0
	// restoreBatchSize bounds the memory of a restore.
	restoreBatchSize = 1 << 20
)

var errStopped = errors.New("the node has stopped")

// storedPair is one key of a store. A backup is a gzip stream of them in CBOR, in key order, so it has
// the store's format version and gzip's checksum and time.
type storedPair struct {
	Key   []byte `cbor:"1,keyasint"`
	Value []byte `cbor:"2,keyasint"`
}

// WriteBackup writes a consistent copy of the store while the node runs, which is stale unless WaitUntilCurrent precedes it.
// It is safe for concurrent use.
func (s *Server) WriteBackup(output io.Writer) error {
	s.diskMutex.RLock()
	defer s.diskMutex.RUnlock()
	if s.isClosed {
		return errStopped
	}
	for _, status := range s.GetStatus() {
		if status.HasLostData {
			return fmt.Errorf("the replica of group %d has lost its data: %s", status.Group, status.DescribeState())
		}
	}
	return writeBackup(output, s.disk)
}

func (s *Server) checkServing() error {
	for _, status := range s.GetStatus() {
		if status.State != StateServing && status.State != StateLagging {
			return fmt.Errorf("the replica of group %d may lack data: %s", status.Group, status.DescribeState())
		}
	}
	return nil
}

func writeBackup(output io.Writer, disk link.Disk) error {
	// Most bytes are slides, which are compressed already.
	compressor, err := gzip.NewWriterLevel(output, gzip.BestSpeed)
	if err != nil {
		return err
	}
	compressor.ModTime = time.Now()
	encoder := cbor.NewEncoder(compressor)
	encodePair := func(key, value []byte) error { return encoder.Encode(storedPair{key, value}) }
	if err := disk.Scan(nil, []byte{keyFile + 1}, encodePair); err != nil {
		return err
	}
	return compressor.Close()
}

// readBackup checks the backup of any node, and passes each pair to visit, which may retain it.
func readBackup(input io.Reader, visit func(pair storedPair, loader *logLoader) error) error {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return err
	}
	loader := newLogLoader(anyNode)
	loader.omitsParts = true
	for decoder := cbor.NewDecoder(decompressor); ; {
		var pair storedPair
		if err := decoder.Decode(&pair); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := loader.loadPair(pair.Key, pair.Value); err != nil {
			return err
		}
		if err := visit(pair, loader); err != nil {
			return err
		}
	}
}

// VerifyBackup checks that input is a whole backup of a supported version.
func VerifyBackup(input io.Reader) error {
	return readBackup(input, func(storedPair, *logLoader) error { return nil })
}

// RestoreBackups creates the store of a stopped node in dataDirectory, which must hold none. Each of the
// node's groups comes from the first backup that holds it.
//
// Pebble cannot abandon a write. So after a full disk or the end of ctx the store stays open, and the process must exit.
func RestoreBackups(ctx context.Context, config Config, dataDirectory string, backups ...io.ReadSeeker) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	files := vfs.OnDiskFull(vfs.Default, func() {
		cancel(fmt.Errorf("data directory %s: %w", dataDirectory, syscall.ENOSPC))
		select {}
	})
	var createdPath atomic.Pointer[string]
	restore := func() error {
		disk, err := openPebbleDisk(dataDirectory, files, slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		if err := disk.Load([]byte{keyFile}, func(_, _ []byte) error { return errors.New("it holds data") }); err != nil {
			return errors.Join(fmt.Errorf("data directory %s must be moved away first: %w", dataDirectory, err), disk.closeDatabase())
		}
		createdPath.Store(new(disk.getStorePath()))
		return errors.Join(restoreGroups(config, disk.commitMutations, backups), disk.closeDatabase())
	}
	results := make(chan error, 1)
	go func() { results <- restore() }()
	var err error
	select {
	case err = <-results:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if path := createdPath.Load(); err != nil && path != nil {
		return errors.Join(err, os.RemoveAll(*path))
	}
	return err
}

// restoreGroups commits the header last, so that no node starts on the store of an interrupted restore.
func restoreGroups(config Config, commit func([]link.Mutation) error, backups []io.ReadSeeker) error {
	var (
		batch     storage
		batchSize int
	)
	missing, version := make(map[floor.Group][]link.NodeID), uint16(formatVersion)
	for id, replicas := range config.listGroups() {
		missing[id] = replicas
	}
	for index, backup := range backups {
		selected := make(map[floor.Group]bool)
		err := readBackup(backup, func(pair storedPair, loader *logLoader) error {
			if pair.Key[0] == keyHeader {
				return nil
			}
			id := floor.Group(pair.Key[1])
			if id != floor.DirectoryGroup && int(id) >= len(config.Shards) {
				return fmt.Errorf("it holds shard %d, but floor.shards of the cluster file ends with shard %d", id, len(config.Shards)-1)
			}
			if pair.Key[0] == keySnapshot && missing[id] != nil {
				snapshot := loader.logs[id].snapshot
				if snapshot.GetMetadata().GetConfState() == nil {
					return fmt.Errorf("the snapshot of group %d lists no replicas", id)
				}
				snapshot.Metadata.ConfState.Voters = getVoters(missing[id])
				batch.putSnapshot(id, snapshot)
				selected[id], missing[id], version = true, nil, min(version, loader.version)
			} else if selected[id] {
				batch.putMutations([]link.Mutation{{Key: pair.Key, Value: pair.Value}})
			}
			if batchSize += len(pair.Value); batchSize < restoreBatchSize {
				return nil
			}
			mutations := batch.mutations
			batch.mutations, batchSize = nil, 0
			return commit(mutations)
		})
		if err != nil {
			return fmt.Errorf("read backup %d: %w", index+1, err)
		}
	}
	for id, replicas := range config.listGroups() {
		if missing[id] != nil {
			return fmt.Errorf("no backup holds group %d; add the backup of one of the nodes %v", id, replicas)
		}
		batch.putLossFlag(id, flagRestored)
	}
	// The node upgrades an older format when it starts.
	batch.putHeader(version, config.Self)
	return commit(batch.mutations)
}
