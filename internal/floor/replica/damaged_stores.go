package replica

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const damagedStorePrefix = "damaged-"

// damagedStores are those that pebbleDisk.Replace has set aside in directory. It is safe for concurrent use.
type damagedStores struct {
	directory string
	// isRedundant is set once each of the node's groups has a leader, which holds whatever the stores do.
	isRedundant atomic.Bool
}

func (d *damagedStores) observeStatus(getStatus func() []GroupStatus) {
	if !d.isRedundant.Load() && !slices.ContainsFunc(getStatus(), func(status GroupStatus) bool { return status.Leader == 0 }) {
		d.isRedundant.Store(true)
	}
}

// removeIfRedundant gives the stores' space to a write that waits for some. Its next attempt repeats what fails.
func (d *damagedStores) removeIfRedundant(files vfs.FS, logger *slog.Logger) {
	names, _ := files.List(d.directory)
	for _, name := range names {
		if d.isRedundant.Load() && strings.HasPrefix(name, damagedStorePrefix) && files.RemoveAll(filepath.Join(d.directory, name)) == nil {
			logger.Warn("deleted a damaged store, because the disk is full", slog.String("name", name))
		}
	}
}

// ListDamagedStores returns the paths of the stores that have been set aside in dataDirectory. No deletion of a class reaches them.
func ListDamagedStores(dataDirectory string) (paths []string) {
	names, _ := vfs.Default.List(dataDirectory)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, damagedStorePrefix) {
			paths = append(paths, filepath.Join(dataDirectory, name))
		}
	}
	return paths
}
