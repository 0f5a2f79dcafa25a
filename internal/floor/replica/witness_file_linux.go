package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const witnessDirectory = "/dev/shm"

// openWitness opens or creates the witness of the store in dataDirectory, whose lock the caller must hold.
func openWitness(dataDirectory string) (*fileWitness, error) {
	absolutePath, err := filepath.Abs(dataDirectory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(witnessDirectory, fmt.Sprintf("classroom-floor-%x", sha256.Sum256([]byte(absolutePath))))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600) //nolint:gosec // The name is a hash.
	if err != nil {
		return nil, err
	}
	witness := &fileWitness{file: file, record: make([]byte, writeIDSize)}
	if err := witness.loadRecord(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return witness, nil
}

// loadRecord also allocates the file's page, so that no Save needs space.
func (w *fileWitness) loadRecord() error {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	descriptor := int(w.file.Fd())
	if err := errors.Join(unix.Fstatfs(descriptor, &fileSystem), unix.Fstat(descriptor, &status)); err != nil {
		return err
	}
	if fileSystem.Type != unix.TMPFS_MAGIC || int(status.Uid) != os.Geteuid() || status.Nlink != 1 {
		return fmt.Errorf("the file must be on tmpfs, belong to user %d and have one link", os.Geteuid())
	}
	if err := unix.Fallocate(descriptor, 0, 0, writeIDSize); err != nil {
		return err
	}
	_, err := w.file.ReadAt(w.record, 0)
	return err
}
