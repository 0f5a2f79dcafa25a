package replica

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// backupPair is one key of a store. A backup is a gzip stream of them in CBOR, in key order, so it has
// the store's format version and gzip's checksum.
type backupPair struct {
	Key   []byte `cbor:"1,keyasint"`
	Value []byte `cbor:"2,keyasint"`
}

// WriteBackup writes a consistent copy of the store while the node runs. It is safe for concurrent use.
func (s *Server) WriteBackup(output io.Writer) error {
	s.diskMutex.RLock()
	defer s.diskMutex.RUnlock()
	if s.isClosed {
		return errors.New("the node has stopped")
	}
	for _, status := range s.GetStatus() {
		if status.State != StateServing {
			return fmt.Errorf("the replica of group %d may lack data: %s", status.Group, status.DescribeState())
		}
	}
	return writeBackup(output, s.disk)
}

func writeBackup(output io.Writer, disk Disk) error {
	compressor := gzip.NewWriter(output)
	encoder := cbor.NewEncoder(compressor)
	if err := disk.Load(func(key, value []byte) error { return encoder.Encode(backupPair{Key: key, Value: value}) }); err != nil {
		return err
	}
	return compressor.Close()
}

// readBackup reads the backup of any node.
func readBackup(input io.Reader) (map[floor.Group]*storedLog, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	return loadLogs(func(visit func(key, value []byte) error) error {
		for decoder := cbor.NewDecoder(decompressor); ; {
			var pair backupPair
			if err := decoder.Decode(&pair); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			if err := visit(pair.Key, pair.Value); err != nil {
				return err
			}
		}
	}, anyNode)
}

// anyNode makes loadLogs accept the store of any node.
const anyNode link.NodeID = 0

// VerifyBackup checks that input is a whole backup of a supported version.
func VerifyBackup(input io.Reader) error {
	_, err := readBackup(input)
	return err
}

// RestoreBackups creates the store of a stopped node in dataDirectory, which must hold none. Each of the
// node's groups comes from the first of backups that has it.
func RestoreBackups(config Config, dataDirectory string, backups ...io.Reader) (err error) {
	logs := make(map[floor.Group]*storedLog)
	for index, backup := range slices.Backward(backups) {
		loaded, err := readBackup(backup)
		if err != nil {
			return fmt.Errorf("read backup %d: %w", index+1, err)
		}
		for id, log := range loaded {
			logs[id] = log
		}
	}
	var restored storage
	restored.putHeader(config.Self)
	for id, replicas := range config.listGroups() {
		if logs[id] == nil {
			return fmt.Errorf("no backup holds group %d; add the backup of one of the nodes %v", id, replicas)
		}
		logs[id].snapshot.Metadata.ConfState = newInitialLog(replicas, false).snapshot.Metadata.ConfState
		restored.putLog(id, logs[id])
	}
	disk, err := openPebbleDisk(dataDirectory, vfs.Default, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.closeDatabase()) }()
	if err := disk.Load(func(_, _ []byte) error { return errors.New("it holds data") }); err != nil {
		return fmt.Errorf("data directory %s must be moved away first: %w", dataDirectory, err)
	}
	return disk.commitMutations(restored.mutations)
}
