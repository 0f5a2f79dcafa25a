package archive

import (
	"cmp"
	"context"
	"errors"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

func (a *Archive) getHiddenUsers(id class.ID) (users []class.UserID) {
	a.runLocked(func() { users = a.erasures[id].HiddenUsers })
	return users
}

// redactClass replaces the objects that name a hidden user.
func (a *Archive) redactClass(ctx context.Context, id class.ID) error {
	users := a.getHiddenUsers(id)
	if len(users) == 0 {
		return nil
	}
	directories, listErr := a.listWithQueue(ctx, recording.GetClassDirectory(id))
	_, err := mapConcurrently(directories, func(directory string) (struct{}, error) {
		return struct{}{}, a.redactGroup(ctx, groupID{id, directory}, users)
	})
	return errors.Join(listErr, err)
}

func (a *Archive) redactGroup(ctx context.Context, id groupID, users []class.UserID) error {
	// In a shared store, another recorder may have replaced the objects already.
	defer a.recordRemoval(id)
	_, originals, failure := a.readObjectsWithUsers(ctx, id.directory)
	for _, original := range originals {
		redacted, err := recording.RedactObject(original, users)
		if redacted.Path != original.Path && a.isQueued(original.Path) {
			failure = cmp.Or(failure, errObjectQueued)
			continue
		}
		failure = cmp.Or(failure, err, a.replaceObject(ctx, id.classID, original, redacted))
	}
	return failure
}

// readObjectsWithUsers returns the paths of a group, and its events and views. It fails if one of those stays listed but unreadable.
func (a *Archive) readObjectsWithUsers(ctx context.Context, directory string) (paths []string, objects []recording.Object, err error) {
	err = repeatWhileListChanges(func() (_ []string, err error) {
		if paths, err = a.listWithQueue(ctx, directory); err == nil {
			objects, err = a.readObjects(ctx, selectPaths(paths, func(key recording.Key) bool {
				return key.Track == recording.TrackEvents || key.Track == recording.TrackViews
			}))
		}
		return paths, err
	})
	return paths, objects, err
}

// groupSearch is the part of a search that one group contributes.
type groupSearch struct {
	recording.Findings
	voices    []recording.Key
	summaries recording.Summaries
}

// searchClass reads the store and the queue, and not the catalog, which has no names and can be outdated.
func (a *Archive) searchClass(ctx context.Context, id class.ID, user class.UserID) (found recording.Findings, err error) {
	users := []class.UserID{user}
	directories, listErr := a.listWithQueue(ctx, recording.GetClassDirectory(id))
	groups, err := mapConcurrently(directories, func(directory string) (groupSearch, error) { return a.searchGroup(ctx, directory, users) })
	var voices []recording.Key
	var summaries []recording.Summaries
	for _, group := range groups {
		found.AddFindings(group.Findings)
		voices, summaries = append(voices, group.voices...), append(summaries, group.summaries)
	}
	merged := recording.MergeSummaries(summaries, false)
	for _, key := range voices {
		speaker, _ := merged.FindSpeaker(key)
		isOwn := recording.IsRedactedSpeaker(id, speaker, users)
		found.AddFindings(recording.Findings{IsInContent: isOwn, IsBeyondExclusions: isOwn, HasUnknownSpeaker: speaker == ""})
	}
	if (found.IsInContent || found.IsInViews) && recording.ListsUser(id, a.getHiddenUsers(id), user) {
		// The data has arrived after an attempt, or that attempt is unfinished.
		a.catalog.InvalidateAll()
		a.runLocked(func() { a.scheduleRemoval(id) })
	}
	return found, errors.Join(listErr, err, a.checkNoUnmovedCopy(ctx, id))
}

func (a *Archive) searchGroup(ctx context.Context, directory string, users []class.UserID) (search groupSearch, err error) {
	paths, objects, err := a.readObjectsWithUsers(ctx, directory)
	for _, objectPath := range paths {
		key, _ := recording.ParsePath(objectPath)
		if _, isVoice := key.Track.GetGrant(); isVoice {
			search.voices = append(search.voices, key)
		}
	}
	var events []recording.Object
	for _, object := range objects {
		redacted, redactErr := recording.RedactObject(object, users)
		err = cmp.Or(err, redactErr)
		key, _ := recording.ParsePath(object.Path)
		if key.Track == recording.TrackViews {
			search.IsInViews = search.IsInViews || redacted.Path != object.Path
			continue
		}
		if events = append(events, object); redacted.Path != object.Path {
			// RedactObject has decoded the same data.
			isNamed, _ := recording.NamesUsersBeyondExclusions(key.Class, object.Data, users)
			search.AddFindings(recording.Findings{IsInContent: true, IsBeyondExclusions: isNamed})
		}
	}
	parts, mergeErr := recording.MergeObjects(events)
	search.summaries = recording.Summaries{}
	for _, part := range parts {
		search.summaries[part.LogEpoch] = part.BuildSummary()
	}
	return search, cmp.Or(err, mergeErr)
}
