// Package durable changes directories so that the change survives a power loss.
package durable

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory creates directory and its missing ancestors, and syncs the parent of each directory that it creates.
func CreateDirectory(files vfs.FS, directory string) error {
	parentPath := filepath.Dir(directory)
	if _, err := files.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parentPath == directory {
		return err
	}
	if err := CreateDirectory(files, parentPath); err != nil {
		return err
	}
	if err := files.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(files, parentPath)
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(files vfs.FS, directory string) error {
	file, err := files.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
