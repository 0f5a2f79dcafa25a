package archive

import (
	"context"
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

// checkNoUnmovedCopy returns an error if Config.EarlierStore has a class, because no erasure changes that copy. It can be the only one.
func (a *Archive) checkNoUnmovedCopy(ctx context.Context, id class.ID) error {
	store, directory := a.config.EarlierStore, recording.GetClassDirectory(id)
	if store == nil {
		return nil
	}
	groups, err := store.ListDirectory(ctx, directory)
	// A move of each file leaves the directories.
	hasFile := slices.ContainsFunc(groups, func(group string) bool {
		paths, listErr := store.ListDirectory(ctx, group)
		return len(paths) > 0 || listErr != nil
	})
	if hasFile {
		return fmt.Errorf("%s has a copy from before recording_bucket was set; move it into the bucket, or remove it if it is there",
			store.resolvePath(directory))
	}
	return err
}
