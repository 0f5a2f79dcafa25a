package archive

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

// writeObject keeps silenced speech out of the store. A release or a mute is written only after the speech that it silences is gone, so
// after a crash in between, the peer's copy of it repeats the removal. The catalog includes the queued objects, and so object itself.
func (a *Archive) writeObject(ctx context.Context, id class.ID, object recording.Object) (isTrimmed bool, err error) {
	key, _ := recording.ParsePath(object.Path)
	if _, isVoice := key.Track.GetGrant(); isVoice {
		voiceWrites := a.getVoiceWrites(id)
		if err := voiceWrites.Acquire(ctx, 1); err != nil {
			return false, err
		}
		defer voiceWrites.Release(1)
		_, summaries, catalogErr := a.readClassCatalog(ctx, id, false)
		trimmed, err := summaries.TrimObject(object)
		if err = errors.Join(catalogErr, err); err != nil {
			return false, err
		}
		if err := errors.Join(a.writeQueuedUnmutes(ctx, id), a.markLateSpeech(ctx, id, summaries, object)); err != nil {
			return false, err
		}
		isTrimmed = trimmed.Path != object.Path
		if isTrimmed && a.isDamaged(object.Path) {
			return true, a.replaceObject(ctx, id, object, trimmed)
		}
		if trimmed.Path != "" {
			err = a.config.Store.WriteObject(ctx, trimmed)
		}
		return isTrimmed, err
	}
	if canSilence := recording.NewSilencedFilter(object); canSilence != nil {
		if err := a.trimStoredVoices(ctx, id, canSilence); err != nil {
			return false, err
		}
	}
	return false, a.config.Store.WriteObject(ctx, object)
}

// writeQueuedUnmutes precedes the write of a voice to a shared store, in which another recorder that has only the mute would trim it.
// It requires that the class has a queued object.
func (a *Archive) writeQueuedUnmutes(ctx context.Context, id class.ID) error {
	if !a.config.IsShared {
		return nil
	}
	var mutes []*queuedObject
	a.runLocked(func() { mutes = slices.Collect(maps.Keys(a.classQueues[id].uncheckedMutes)) })
	for _, mute := range mutes {
		content, err := a.readQueuedObject(ctx, mute)
		if err == nil && recording.NewSilencedFilter(content) == nil {
			err = a.config.Store.WriteObject(ctx, content)
		}
		// The object's own writer removes it from the spool and the queue after its write.
		if err != nil && !errors.Is(err, errLeftQueue) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		a.runLocked(func() { delete(a.classQueues[id].uncheckedMutes, mute) })
	}
	return nil
}

// markLateSpeech precedes the trimming of voice, so that no crash leaves the loss without its gap.
func (a *Archive) markLateSpeech(ctx context.Context, id class.ID, summaries recording.Summaries, voice recording.Object) error {
	mark := summaries.MarkLateSpeech(voice)
	if mark.Path == "" {
		return nil
	}
	defer a.recordRemoval(groupID{id, path.Dir(mark.Path)})
	return a.config.Store.WriteObject(ctx, mark)
}

// getVoiceWrites requires that the class has a queued object.
func (a *Archive) getVoiceWrites(id class.ID) (voiceWrites *semaphore.Weighted) {
	a.runLocked(func() { voiceWrites = a.classQueues[id].voiceWrites })
	return voiceWrites
}

func (a *Archive) trimStoredVoices(ctx context.Context, id class.ID, canSilence func(recording.Key) bool) error {
	if err := a.waitForVoiceWrites(ctx, id); err != nil {
		return err
	}
	if a.config.IsShared {
		if err := a.refreshCatalog(ctx, id); err != nil {
			return err
		}
	}
	paths, summaries, err := a.readClassCatalog(ctx, id, false)
	if err != nil {
		return err
	}
	originals, err := a.readObjects(ctx, selectPaths(paths, canSilence))
	if a.config.IsShared && slices.ContainsFunc(originals, func(voice recording.Object) bool {
		trimmed, _ := summaries.TrimObject(voice)
		return trimmed.Path != voice.Path
	}) {
		// The first listing can have passed the group of an unmute before another recorder wrote that and then a voice.
		refreshErr := a.refreshCatalog(ctx, id)
		var catalogErr error
		if _, summaries, catalogErr = a.readClassCatalog(ctx, id, false); refreshErr != nil || catalogErr != nil {
			return errors.Join(refreshErr, catalogErr)
		}
	}
	for _, original := range originals {
		if markErr := a.markLateSpeech(ctx, id, summaries, original); markErr != nil {
			return markErr
		}
		trimmed, trimErr := summaries.TrimObject(original)
		err = errors.Join(err, trimErr, a.replaceObject(ctx, id, original, trimmed))
		if a.config.IsShared && trimmed.Path != original.Path {
			// A bucket can retain the original as an old version.
			a.runLocked(func() { a.uncheckedErasures[id] = true })
		}
	}
	return err
}

// waitForVoiceWrites waits for the writes that may have read the catalog before the caller's object was queued.
func (a *Archive) waitForVoiceWrites(ctx context.Context, id class.ID) error {
	voiceWrites := a.getVoiceWrites(id)
	err := voiceWrites.Acquire(ctx, maxVoiceWriteCount)
	if err == nil {
		voiceWrites.Release(maxVoiceWriteCount)
	}
	return err
}

// refreshCatalog outdates the groups of a class that another recorder has changed in a shared store.
func (a *Archive) refreshCatalog(ctx context.Context, id class.ID) error {
	directories, listErr := a.listWithQueue(ctx, recording.GetClassDirectory(id))
	_, err := mapConcurrently(directories, func(directory string) (struct{}, error) {
		paths, err := a.listWithQueue(ctx, directory)
		if entry, isCached := a.catalog.GetIfPresent(directory); !isCached || !slices.Equal(entry.paths, paths) {
			a.catalog.Invalidate(directory)
		}
		return struct{}{}, err
	})
	return errors.Join(listErr, err)
}

// replaceObject writes replacement before it removes original, so a crash in between loses nothing. replacement can be the zero Object.
func (a *Archive) replaceObject(ctx context.Context, id class.ID, original, replacement recording.Object) error {
	if replacement.Path == original.Path {
		return nil
	}
	defer a.recordRemoval(groupID{id, path.Dir(original.Path)})
	if replacement.Path != "" {
		if err := a.config.Store.WriteObject(ctx, replacement); err != nil {
			return err
		}
	}
	return a.config.Store.RemoveAll(ctx, original.Path)
}
