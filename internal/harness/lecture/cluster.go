package lecture

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recorder/archive"
	"zuhra.academy/classroom/internal/recording"
)

// WriteObjects writes objects into a recorder's data directory, without waiting for the disk.
func WriteObjects(directory string, objects []recording.Object) error {
	for _, object := range objects {
		path := filepath.Join(directory, object.Path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, object.Data, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// Cluster is a gateway's library and the archives that it reads, in one process. The archives do not copy from each other.
type Cluster struct {
	Library *replay.Library
	// Record is that of an ended class with the ID 1.
	Record floordirectory.ClassRecord
	// Archives has the archive of each copy.
	Archives []*archive.Archive
	// IsDown drops the queries for the archive with that index.
	IsDown []atomic.Bool
	// Board and ShownPages are what floor control has of the class.
	Board      *class.Board
	ShownPages []uint16
}

type sendFunction func(to link.Address, data []byte)

func (f sendFunction) Send(to link.Address, data []byte) { f(to, data) }

// StartCluster runs one archive for each of copies until the end of the test.
func StartCluster(tb testing.TB, copies ...[]recording.Object) *Cluster {
	c := &Cluster{IsDown: make([]atomic.Bool, len(copies))}
	c.Record = floordirectory.ClassRecord{Route: link.ClassRoute{ID: 1}, Ended: true, Milestones: floordirectory.MilestoneSettled}
	// Without any time of creation, the record would be an adopted one, whose end is unknown.
	c.Record.CreatedUnixSeconds = 1
	archives, nodes := make([]*archive.Archive, len(copies)), make([]link.NodeID, len(copies))
	recorders := replay.NewRecorders(sendFunction(func(to link.Address, data []byte) {
		if !c.IsDown[to.Node].Load() {
			archives[to.Node].HandleQuery(link.Address{}, data)
		}
	}), func() []link.NodeID { return nodes })
	for index, objects := range copies {
		directory := tb.TempDir()
		if err := WriteObjects(directory, objects); err != nil {
			tb.Fatal(err)
		}
		nodes[index], archives[index] = link.NodeID(index), archive.New(archive.Config{
			Store: archive.NewDirectoryStore(directory), Interval: time.Hour, Logger: slog.New(slog.DiscardHandler),
			Mesh: sendFunction(func(_ link.Address, data []byte) { recorders.HandleReply(link.NodeID(index), data) }),
		})
		var run sync.WaitGroup
		// Run returns nil.
		run.Go(func() { _ = archives[index].Run(tb.Context()) })
		tb.Cleanup(run.Wait)
	}
	c.Archives = archives
	c.Library = replay.NewLibrary(recorders, func(context.Context, *floordirectory.ClassRecord) (recording.FinalBoard, error) {
		return recording.FinalBoard{Board: c.Board, ShownPages: c.ShownPages}, nil
	})
	tb.Cleanup(c.Library.Close)
	return c
}

// ReadFile returns a file as an HTTP client does.
func (c *Cluster) ReadFile(ctx context.Context, name string) ([]byte, error) {
	file, err := c.Library.ReadFile(ctx, &c.Record, name)
	if err != nil || !file.IsGzip {
		return file.Data, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(file.Data))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
