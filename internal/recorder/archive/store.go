package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

// Store holds objects under slash-separated paths. Its methods are safe for concurrent use.
type Store interface {
	// WriteObject returns nil once object is durable.
	WriteObject(ctx context.Context, object recording.Object) error
	ReadObject(ctx context.Context, objectPath string) (recording.Object, error)
	// ListDirectory returns the sorted paths directly below directory, which is "" for the root. A missing directory is empty.
	ListDirectory(ctx context.Context, directory string) ([]string, error)
	// RemoveAll removes an object, or a directory with its content.
	RemoveAll(ctx context.Context, target string) error
}

// ReadClass returns every object of a class.
func ReadClass(ctx context.Context, store Store, id class.ID) (objects []recording.Object, err error) {
	groups, err := store.ListDirectory(ctx, recording.GetClassDirectory(id))
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		paths, err := store.ListDirectory(ctx, group)
		if err != nil {
			return nil, err
		}
		for _, objectPath := range paths {
			object, err := store.ReadObject(ctx, objectPath)
			if err != nil {
				return nil, err
			}
			objects = append(objects, object)
		}
	}
	return objects, nil
}

// temporaryDirectory, below a DirectoryStore, holds the files that are being written.
const temporaryDirectory = "incomplete"

// DirectoryStore is a Store in the local directory with this path.
type DirectoryStore string

// OpenDirectory creates root if necessary, and removes the incomplete files of a previous process.
func OpenDirectory(root string) (DirectoryStore, error) {
	return DirectoryStore(root), errors.Join(os.RemoveAll(filepath.Join(root, temporaryDirectory)), os.MkdirAll(root, 0o700),
		syncDirectory(filepath.Dir(root)))
}

func (s DirectoryStore) resolvePath(relative string) string {
	return filepath.Join(string(s), relative)
}

func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// WriteObject implements Store. The file gets its name only when its content is on the disk.
func (s DirectoryStore) WriteObject(_ context.Context, object recording.Object) error {
	group := path.Dir(object.Path)
	if err := errors.Join(os.MkdirAll(s.resolvePath(temporaryDirectory), 0o700), os.MkdirAll(s.resolvePath(group), 0o700)); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.resolvePath(temporaryDirectory), "")
	if err != nil {
		return err
	}
	_, err = file.Write(object.Data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), s.resolvePath(object.Path))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return errors.Join(syncDirectory(s.resolvePath(group)), syncDirectory(s.resolvePath(path.Dir(group))), syncDirectory(string(s)))
}

// ReadObject implements Store.
func (s DirectoryStore) ReadObject(_ context.Context, objectPath string) (recording.Object, error) {
	data, err := os.ReadFile(s.resolvePath(objectPath))
	return recording.Object{Path: objectPath, Data: data}, err
}

// ListDirectory implements Store.
func (s DirectoryStore) ListDirectory(_ context.Context, directory string) (paths []string, err error) {
	entries, err := os.ReadDir(s.resolvePath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		paths = append(paths, path.Join(directory, entry.Name()))
	}
	return paths, err
}

// RemoveAll implements Store.
func (s DirectoryStore) RemoveAll(_ context.Context, target string) error {
	return os.RemoveAll(s.resolvePath(target))
}
