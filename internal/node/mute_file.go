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
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/floor"
)

// muteFileRetryInterval repeats a write of a muteFile that has failed.
const muteFileRetryInterval = time.Second

// muteFile keeps a core's mutes on its disk, so that they survive a restart of every node while floor control has no quorum.
type muteFile struct {
	path   string
	logger *slog.Logger
	// pending holds the newest list that is not written yet.
	pending chan []core.StoredMutes
}

func (p *process) getMuteFilePath() string {
	if p.enrolled != nil {
		return filepath.Join(p.enrolled.StateDirectory, "mutes")
	}
	return p.getCluster().GetDataDirectory(p.self) + ".mutes"
}

func newMuteFile(path string, logger *slog.Logger) *muteFile {
	return &muteFile{path: path, logger: logger, pending: make(chan []core.StoredMutes, 1)}
}

// loadMutes returns nil for a file that cannot be read, because the class's other cores have the same mutes.
func (f *muteFile) loadMutes() (mutes []core.StoredMutes) {
	data, err := os.ReadFile(f.path)
	if err == nil {
		err = floor.DecodeBody(data, &mutes)
	}
	if err == nil {
		return mutes
	}
	if !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("cannot read the stored mutes", "path", f.path, "error", err)
	}
	return nil
}

// saveMutes implements core.Config.SaveMutes. Only one goroutine may call it.
func (f *muteFile) saveMutes(mutes []core.StoredMutes) {
	select {
	case <-f.pending:
	default:
	}
	f.pending <- mutes
}

// writeOnChange runs until ctx is canceled and nothing is pending.
func (f *muteFile) writeOnChange(ctx context.Context) error {
	var (
		mutes []core.StoredMutes
		retry <-chan time.Time
	)
	for ctx.Err() == nil || len(f.pending) > 0 {
		select {
		case mutes = <-f.pending:
		case <-retry:
		case <-ctx.Done():
			continue
		}
		err := os.MkdirAll(filepath.Dir(f.path), 0o750)
		if err == nil {
			err = config.ReplaceFile(f.path, floor.EncodeBody(mutes), 0o600)
		}
		if err != nil && retry == nil {
			f.logger.Warn("cannot store the mutes that floor control lacks", "path", f.path, "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(muteFileRetryInterval)
		}
	}
	return nil
}
