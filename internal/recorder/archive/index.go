package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// A round spends at most these fractions of Config.Interval on indexing stored classes, and on verifying objects.
const indexTimeDivisor, scrubTimeDivisor = 2, 50

// groupID names the directory of a group of objects.
type groupID struct {
	classID   class.ID
	directory string
}

// group summarizes a directory that has objects. Their paths stay on the disk, so that memory does not grow with each of them.
type group struct {
	digest uint64
	// confirmedBy lists the peers that have reported the same digest. unsavedSince is zero once that is all of them.
	confirmedBy  []link.Address
	unsavedSince time.Time
	// includedAt is when each peer last offered all objects that the group had then. One that keeps changing has no equal digests.
	includedAt map[link.Address]time.Time
}

// advanceUnsavedSince takes the time up to which all of peers are known to have the objects.
func (g *group) advanceUnsavedSince(peers []link.Address) {
	if len(peers) == 0 {
		return
	}
	slowest := slices.MinFunc(peers, func(a, b link.Address) int { return g.includedAt[a].Compare(g.includedAt[b]) })
	if includedAt := g.includedAt[slowest]; includedAt.After(g.unsavedSince) {
		g.unsavedSince = includedAt
	}
}

// classIndex holds a class's groups by directory.
type classIndex map[string]*group

func (c classIndex) getDigest() (digest uint64) {
	for _, g := range c {
		digest ^= g.digest
	}
	return digest
}

// maintainStore is one round of maintenance.
func (a *Archive) maintainStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	startedAt := time.Now()
	err := errors.Join(a.scanClasses(ctx), a.scrubGroups(ctx), a.recheckDamagedObjects(ctx), a.indexChangedGroups(ctx))
	a.reportTaskResult("maintenance", startedAt, err)
	a.reportFailedWrites()
	a.publishUnsavedClasses()
	a.sendDigests()
	return err
}

// scanClasses has the deleted classes removed from the store, and indexes those that an earlier process wrote.
func (a *Archive) scanClasses(ctx context.Context) error {
	directories, err := a.config.Store.ListDirectory(ctx, "")
	deadline := time.Now().Add(a.config.Interval / indexTimeDivisor)
	var unknown []class.ID
	for _, directory := range directories {
		number, parseErr := strconv.ParseUint(directory, 10, 32)
		if parseErr != nil {
			continue
		}
		id := class.ID(number)
		isDeleted, isKnown := a.getClassState(id)
		if !isKnown {
			unknown = append(unknown, id)
		}
		if isDeleted {
			a.runLocked(func() { a.uncheckedErasures[id] = true })
		} else if !a.config.IsShared && time.Now().Before(deadline) {
			err = errors.Join(err, a.indexClass(ctx, id))
		}
	}
	a.runLocked(func() {
		a.status.UnknownClasses = unknown
		maps.DeleteFunc(a.index, func(id class.ID, _ classIndex) bool { return a.isDeleted[id] })
	})
	return err
}

// indexClass adds a class to the index, unless it is there.
func (a *Archive) indexClass(ctx context.Context, id class.ID) error {
	if a.index[id] != nil {
		return nil
	}
	directories, err := a.config.Store.ListDirectory(ctx, recording.GetClassDirectory(id))
	if err != nil {
		return err
	}
	a.index[id] = classIndex{}
	for _, directory := range directories {
		_, groupErr := a.indexGroup(ctx, groupID{id, directory})
		err = errors.Join(err, groupErr)
	}
	return err
}

func (a *Archive) indexChangedGroups(ctx context.Context) (err error) {
	var changed map[groupID]bool
	a.runLocked(func() { changed, a.changedGroups = a.changedGroups, map[groupID]bool{} })
	for id := range changed {
		_, groupErr := a.indexGroup(ctx, id)
		err = errors.Join(err, groupErr)
	}
	return err
}

// indexGroup updates the index from the store, and returns the paths of the group's objects.
func (a *Archive) indexGroup(ctx context.Context, id groupID) ([]string, error) {
	paths, err := a.config.Store.ListDirectory(ctx, id.directory)
	if err = errors.Join(err, a.indexClass(ctx, id.classID)); err != nil {
		a.runLocked(func() { a.changedGroups[id] = true })
		return nil, err
	}
	paths = slices.DeleteFunc(paths, func(objectPath string) bool {
		_, err := recording.ParsePath(objectPath)
		// A queued object can have its name before that is durable.
		return err != nil || a.isQueued(objectPath) || a.isDamaged(objectPath)
	})
	groups := a.index[id.classID]
	hash := sha256.Sum256([]byte(strings.Join(paths, "\n")))
	updated, previous := &group{digest: binary.BigEndian.Uint64(hash[:]), unsavedSince: time.Now()}, groups[id.directory]
	updated.includedAt = map[link.Address]time.Time{}
	if previous != nil && !previous.unsavedSince.IsZero() {
		updated.unsavedSince, updated.includedAt = previous.unsavedSince, previous.includedAt
	}
	if len(paths) == 0 {
		delete(groups, id.directory)
	} else if previous == nil || previous.digest != updated.digest {
		groups[id.directory] = updated
	}
	return paths, nil
}

func (a *Archive) isQueued(objectPath string) (isQueued bool) {
	a.runLocked(func() { isQueued = a.queued[objectPath] != nil })
	return isQueued
}

// scrubGroups continues an endless pass over all objects. It takes lost and damaged ones out of the index, so a peer supplies them.
func (a *Archive) scrubGroups(ctx context.Context) (err error) {
	if len(a.scrubQueue) == 0 {
		for id, groups := range a.index {
			for directory := range maps.Keys(groups) {
				a.scrubQueue = append(a.scrubQueue, groupID{id, directory})
			}
		}
	}
	for deadline := time.Now().Add(a.config.Interval / scrubTimeDivisor); len(a.scrubQueue) > 0 && time.Now().Before(deadline); {
		paths, groupErr := a.indexGroup(ctx, a.scrubQueue[0])
		a.scrubQueue, err = a.scrubQueue[1:], errors.Join(err, groupErr, a.verifyObjects(ctx, paths))
	}
	return err
}

// publishUnsavedClasses updates Status.UnsavedSince. Without a peer, nothing in a directory counts as saved.
func (a *Archive) publishUnsavedClasses() {
	peers, unsaved := a.config.GetPeers(), map[class.ID]time.Time{}
	addClass := func(id class.ID, since time.Time) {
		if oldest, isListed := unsaved[id]; !isListed || since.Before(oldest) {
			unsaved[id] = since
		}
	}
	for id, groups := range a.index {
		for _, g := range groups {
			if len(peers) > 0 &&
				!slices.ContainsFunc(peers, func(peer link.Address) bool { return !slices.Contains(g.confirmedBy, peer) }) {
				g.unsavedSince = time.Time{}
				continue
			}
			if g.unsavedSince.IsZero() {
				g.unsavedSince = time.Now()
			}
			g.advanceUnsavedSince(peers)
			addClass(id, g.unsavedSince)
		}
	}
	a.runLocked(func() {
		for _, object := range a.queued {
			addClass(object.classID, object.queuedAt)
		}
		a.status.UnsavedSince = unsaved
	})
}
