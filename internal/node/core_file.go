package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
)

// coreFileRetryInterval repeats a write of a coreFile that has failed.
const coreFileRetryInterval = time.Second

// coreFile keeps a list of a core or a gateway on its disk, so that it survives a restart without floor control's help.
type coreFile[Entry any] struct {
	path   string
	logger *slog.Logger
	// pending holds the newest list that is not written yet.
	pending chan []Entry
}

// getCorePath returns the path of the core's file or directory with the extension name.
func (p *process) getCorePath(name string) string {
	if p.enrolled != nil {
		return filepath.Join(p.enrolled.StateDirectory, name)
	}
	return p.getCluster().GetDataDirectory(p.self) + "." + name
}

// startCoreFile writes the file with the extension name until ctx is canceled.
func startCoreFile[Entry any](ctx context.Context, p *process, name string) *coreFile[Entry] {
	file := newCoreFile[Entry](p.getCorePath(name), p.logger)
	p.startTask(ctx, file.writeOnChange)
	return file
}

func newCoreFile[Entry any](path string, logger *slog.Logger) *coreFile[Entry] {
	return &coreFile[Entry]{path: path, logger: logger, pending: make(chan []Entry, 1)}
}

// loadEntries returns nil for a file that cannot be read, because other nodes have the same entries.
func (f *coreFile[Entry]) loadEntries() (entries []Entry) {
	data, err := os.ReadFile(f.path)
	if err == nil {
		err = floor.DecodeBody(data, &entries)
	}
	if err == nil {
		return entries
	}
	if !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("cannot read the node's stored state", "path", f.path, "error", err)
	}
	return nil
}

// saveEntries does not wait for the write. Only one goroutine may call it.
func (f *coreFile[Entry]) saveEntries(entries []Entry) {
	select {
	case <-f.pending:
	default:
	}
	f.pending <- entries
}

// writeOnChange runs until ctx is canceled and nothing is pending.
func (f *coreFile[Entry]) writeOnChange(ctx context.Context) error {
	var (
		entries []Entry
		retry   <-chan time.Time
	)
	for ctx.Err() == nil || len(f.pending) > 0 {
		select {
		case entries = <-f.pending:
		case <-retry:
		case <-ctx.Done():
			continue
		}
		err := os.MkdirAll(filepath.Dir(f.path), 0o750)
		if err == nil {
			err = config.ReplaceFile(f.path, floor.EncodeBody(entries), 0o600)
		}
		if err != nil && retry == nil {
			f.logger.Warn("cannot store the node's state", "path", f.path, "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(coreFileRetryInterval)
		}
	}
	return nil
}
