package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/recording"
)

// Store holds objects under slash-separated paths. Its methods are safe for concurrent use.
type Store interface {
	// WriteObject returns nil once object is durable.
	WriteObject(ctx context.Context, object recording.Object) error
	ReadObject(ctx context.Context, objectPath string) (recording.Object, error)
	// ListDirectory returns the sorted paths directly below directory, which is "" for the root. A missing directory is empty.
	ListDirectory(ctx context.Context, directory string) ([]string, error)
	// RemoveAll durably removes an object, or a directory with its content.
	RemoveAll(ctx context.Context, target string) error
	// RemoveOldVersions removes what the store retains of the removed objects below directory.
	RemoveOldVersions(ctx context.Context, directory string) error
}

// listClass returns the path of every object of a class.
func listClass(ctx context.Context, store Store, id class.ID) (paths []string, err error) {
	groups, err := store.ListDirectory(ctx, recording.GetClassDirectory(id))
	for _, group := range groups {
		groupPaths, listErr := store.ListDirectory(ctx, group)
		paths, err = append(paths, groupPaths...), errors.Join(err, listErr)
	}
	return paths, err
}

// ReadClass returns every object of a class.
func ReadClass(ctx context.Context, store Store, id class.ID) (objects []recording.Object, err error) {
	paths, err := listClass(ctx, store, id)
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
	return objects, nil
}

// temporaryDirectory, below a DirectoryStore, holds the files that are being written.
const temporaryDirectory = "incomplete"

// DirectoryStore is a Store in a local directory.
type DirectoryStore struct {
	files vfs.FS
	root  string
}

// NewDirectoryStore returns the store at root, which it does not access yet.
func NewDirectoryStore(root string) DirectoryStore { return DirectoryStore{vfs.Default, root} }

// OpenDirectory creates root if necessary, and removes the incomplete files of a previous process.
func OpenDirectory(root string) (DirectoryStore, error) {
	store := NewDirectoryStore(root)
	return store, store.prepareRoot()
}

func (s DirectoryStore) prepareRoot() error {
	return errors.Join(s.files.RemoveAll(s.resolvePath(temporaryDirectory)), durable.CreateDirectory(s.files, s.root))
}

func (s DirectoryStore) resolvePath(relative string) string { return filepath.Join(s.root, relative) }

// WriteObject implements Store. The file gets its name only when its content is on the disk.
func (s DirectoryStore) WriteObject(_ context.Context, object recording.Object) error {
	group, temporaryPath := s.resolvePath(path.Dir(object.Path)), s.resolvePath(path.Join(temporaryDirectory, rand.Text()))
	if err := errors.Join(s.files.MkdirAll(filepath.Dir(temporaryPath), 0o700), s.files.MkdirAll(group, 0o700)); err != nil {
		return err
	}
	file, err := s.files.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may modify the slice that it writes.
	_, err = file.Write(slices.Clone(object.Data))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = s.files.Rename(temporaryPath, s.resolvePath(object.Path))
	}
	if err != nil {
		return errors.Join(err, s.files.Remove(temporaryPath))
	}
	// A concurrent write can have created these directories, and not synced them yet.
	for _, directory := range []string{group, filepath.Dir(group), s.root} {
		err = errors.Join(err, durable.SyncDirectory(s.files, directory))
	}
	return err
}

// ReadObject implements Store.
func (s DirectoryStore) ReadObject(_ context.Context, objectPath string) (recording.Object, error) {
	file, err := s.files.Open(s.resolvePath(objectPath))
	if err != nil {
		return recording.Object{Path: objectPath}, err
	}
	var data bytes.Buffer
	if info, err := file.Stat(); err == nil {
		data.Grow(int(info.Size()) + bytes.MinRead)
	}
	_, err = data.ReadFrom(file)
	return recording.Object{Path: objectPath, Data: data.Bytes()}, errors.Join(err, file.Close())
}

// ListDirectory implements Store.
func (s DirectoryStore) ListDirectory(_ context.Context, directory string) (paths []string, err error) {
	names, err := s.files.List(s.resolvePath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		paths = append(paths, path.Join(directory, name))
	}
	return paths, err
}

// RemoveAll implements Store.
func (s DirectoryStore) RemoveAll(_ context.Context, target string) error {
	if err := s.files.RemoveAll(s.resolvePath(target)); err != nil {
		return err
	}
	if err := durable.SyncDirectory(s.files, filepath.Dir(s.resolvePath(target))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
