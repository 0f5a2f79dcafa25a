package volatile

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Open opens or creates the file of key, and fails if it is already open.
func Open(key string) (*File, error) {
	path := fmt.Sprintf("/dev/shm/classroom-%x", sha256.Sum256([]byte(key)))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	opened := &File{file: file}
	if err := opened.loadRecord(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return opened, nil
}

// loadRecord also locks the file, and allocates its page, so that no Save needs space.
func (f *File) loadRecord() error {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	descriptor := int(f.file.Fd())
	if err := errors.Join(unix.Fstatfs(descriptor, &fileSystem), unix.Fstat(descriptor, &status)); err != nil {
		return err
	}
	if fileSystem.Type != unix.TMPFS_MAGIC || int(status.Uid) != os.Geteuid() || status.Nlink != 1 {
		return fmt.Errorf("the file must be on tmpfs, belong to user %d and have one link", os.Geteuid())
	}
	if err := unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	if err := unix.Fallocate(descriptor, 0, 0, fileSize); err != nil {
		return fmt.Errorf("allocate %d bytes: %w", fileSize, err)
	}
	page := make([]byte, fileSize)
	_, err := f.file.ReadAt(page, 0)
	if length := int(binary.BigEndian.Uint16(page)); length > 0 && length <= fileSize-lengthSize {
		f.record = page[lengthSize:][:length]
	}
	return err
}
