package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// This file erases a student from recordings.

const (
	// recorderTimeout bounds a search, and a removal, at the recorders. It exceeds their own timeout.
	recorderTimeout = 35 * time.Second
	// MaxHiddenUserCount bounds the students who are erased from a recorded class, and so the size of its record in the directory.
	MaxHiddenUserCount = 4096
)

func listSilentNodes(nodes []api.NodeStatus) (ids []link.NodeID) {
	for _, node := range nodes {
		if node.Report == nil {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// callRecorders runs call concurrently for each recorder that is not among silent. It describes each other one, and each error.
func (e *Eraser) callRecorders(silent []link.NodeID, call func(link.NodeID) error) []string {
	recorders := e.config.GetCluster().GetNodes(config.RoleRecorder)
	failures := make([]string, len(recorders))
	var calls sync.WaitGroup
	for index, node := range recorders {
		calls.Go(func() {
			if slices.Contains(silent, node.ID) {
				failures[index] = silentNodeError(node.Name).Error()
			} else if err := call(node.ID); err != nil {
				text := strings.TrimPrefix(err.Error(), replay.ErrUnavailable.Error()+"\n")
				failures[index] = fmt.Sprintf("%s has not confirmed: %s", node.Name, strings.ReplaceAll(text, "\n", "; "))
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(failures, func(failure string) bool { return failure == "" })
}

// WaitForRecorders describes the recorders that may still store what record erases or deletes. recorders has their current reports.
func (e *Eraser) WaitForRecorders(ctx context.Context, recorders []api.NodeStatus, record *directory.ClassRecord) []string {
	return e.waitForRecorders(ctx, listSilentNodes(recorders), record)
}

func (e *Eraser) waitForRecorders(ctx context.Context, silent []link.NodeID, record *directory.ClassRecord) []string {
	return e.callRecorders(silent, func(node link.NodeID) error { return e.config.Recorders.WaitForRemoval(ctx, node, record) })
}

// searchRecorders returns the union of the recorders' findings. isComplete says that each has answered.
func (c *classErasure) searchRecorders(ctx context.Context) (found recording.Findings, isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, recorderTimeout)
	defer cancel()
	var mutex sync.Mutex
	failures := c.eraser.callRecorders(c.silentRecorders, func(node link.NodeID) error {
		findings, err := c.eraser.config.Recorders.SearchUser(ctx, node, c.record.Route.ID, c.user)
		mutex.Lock()
		defer mutex.Unlock()
		found.AddFindings(findings)
		return err
	})
	c.pendingReasons = append(c.pendingReasons, failures...)
	return found, len(failures) == 0
}

// eraseFromRecording adds the student to the recording's settings, which bind every gateway and recorder, if it may have the student.
// The directory adds the tombstone.
func (c *classErasure) eraseFromRecording(ctx context.Context, isInFiles bool) (err error) {
	found, isComplete := c.searchRecorders(ctx)
	if found.HasUnknownSpeaker {
		c.pendingReasons = append(c.pendingReasons, reasonUnknownSpeaker)
	}
	if !c.record.Ended {
		// The settings would also remove what the student says in the lesson.
		if found.IsBeyondExclusions || found.IsInViews {
			c.pendingReasons = append(c.pendingReasons, reasonRecordedEarly)
		}
		return nil
	}
	// Until a later request knows, replays omit what may belong to a student who has attended.
	isInContent := found.IsInContent || isInFiles && c.mayMissContent(found, isComplete)
	for (isInContent || found.IsInViews) && !c.record.IsDeleted {
		changed := c.record
		settings := &changed.Recording
		settings.HiddenUsers = c.addToList(settings.HiddenUsers)
		if isInContent && !settings.IsDeleted {
			settings.ErasedUsers = c.addToList(settings.ErasedUsers)
		}
		switch stored := &c.record.Recording; {
		case len(settings.HiddenUsers) == len(stored.HiddenUsers) && len(settings.ErasedUsers) == len(stored.ErasedUsers):
			c.isErased = c.isErased || found.IsInContent || found.IsInViews
			return nil
		case len(settings.HiddenUsers) > MaxHiddenUserCount:
			return fmt.Errorf("%d students are erased from it, which is the limit; delete the class", MaxHiddenUserCount)
		}
		settings.Revision++
		// The result lacks the change if another has preceded it.
		if changed, err = c.eraser.config.Floor.SetRecording(ctx, changed); err != nil {
			return err
		}
		c.record = changed
	}
	return nil
}

// addToList returns users, a list of the recording's settings, with the student.
func (c *classErasure) addToList(users []class.UserID) []class.UserID {
	id := c.record.Route.ID
	if c.lastEpoch == nil {
		return recording.AddUser(id, users, c.user)
	} else if recording.ListsUser(id, recording.SelectForEpoch(users, *c.lastEpoch), c.user) {
		return users
	}
	return append(slices.Clip(users), recording.LimitToEpoch(recording.AddUser(id, nil, c.user)[0], *c.lastEpoch))
}

// mayMissContent reports whether a replay can have more of the student than the search has found.
func (c *classErasure) mayMissContent(found recording.Findings, isComplete bool) bool {
	return found.HasUnknownSpeaker || !isComplete && c.record.Schedule.IsRecorded
}

// EraseFromOrphans adds tombstones for the student in the recordings of the classes ids, which a rollback has dropped from the directory.
// Such a tombstone takes effect when another restore brings its class back. Without their courses, an erasure from a course spares them.
func (e *Eraser) EraseFromOrphans(ctx context.Context, request Request, ids []class.ID) (err error) {
	for index := 0; index < len(ids) && request.Course == ""; index++ {
		erasure := classErasure{eraser: e, user: request.User, silentRecorders: listSilentNodes(request.Recorders)}
		erasure.record.Route.ID = ids[index]
		found, _ := erasure.searchRecorders(ctx)
		redaction := tombstone.Tombstone{
			Kind: tombstone.KindRedaction, Classes: []class.ID{ids[index]}, Names: recording.AddUser(ids[index], nil, request.User),
		}
		if found.IsInContent {
			redaction.Voices = redaction.Names
		}
		if found.IsInContent || found.IsInViews {
			err = errors.Join(err, e.addTombstones(ctx, &redaction))
		}
	}
	return err
}
