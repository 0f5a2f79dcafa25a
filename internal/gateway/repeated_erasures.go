package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/gateway/redaction"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

// This file repeats the erasures of the ledger after a restore or a forced recovery has given their group another log epoch.

const (
	epochCheckInterval = 250 * time.Millisecond
	// erasureRetryInterval applies while a restored class runs or accepts reports, or a store does not answer.
	erasureRetryInterval = 10 * time.Second
)

// restoreActor is the actor in the audit record of a repeated erasure.
var restoreActor = floor.Actor{Role: "rollback"}

// erasureRepeater belongs to one goroutine.
type erasureRepeater struct {
	gateway *Gateway
	// users has the students of unfinished repetitions, whom the files may no longer name.
	users map[floor.UserDigest]class.UserID
}

// repeatErasures runs until ctx is canceled.
func (g *Gateway) repeatErasures(ctx context.Context) {
	ctx = context.WithValue(ctx, actorKey{}, restoreActor)
	repeater := erasureRepeater{gateway: g, users: map[floor.UserDigest]class.UserID{}}
	var checkedEpochs map[uint8]link.LogEpoch
	var retry <-chan time.Time
	for ticks := time.Tick(epochCheckInterval); ; {
		select {
		case <-ticks:
		case <-retry:
			checkedEpochs = nil
		case <-ctx.Done():
			return
		}
		epochs, hasChanged := map[uint8]link.LogEpoch{}, g.erasures.hasNewCopies.Swap(false)
		groups := []uint8{uint8(floor.DirectoryGroup)}
		for shard := range uint8(len(g.layout.Load().cluster.Floor.Shards)) {
			groups = append(groups, shard)
		}
		for _, shard := range groups {
			if epoch, isCurrent := g.selectLogEpoch(link.ClassRoute{Shard: shard}); isCurrent {
				checked, isChecked := checkedEpochs[shard]
				epochs[shard], hasChanged = epoch, hasChanged || !isChecked || checked != epoch
			}
		}
		if !hasChanged {
			// A group that is briefly not current stays checked, because no attempt has skipped it.
			continue
		}
		checkedEpochs = epochs
		if !repeater.repeatOutdatedEntries(ctx, epochs) {
			retry = time.After(erasureRetryInterval)
		}
	}
}

// repeatOutdatedEntries reports whether every entry of the shards in epochs holds in its shard's epoch.
func (r *erasureRepeater) repeatOutdatedEntries(ctx context.Context, epochs map[uint8]link.LogEpoch) (isComplete bool) {
	entries, err := r.gateway.erasures.readEntries()
	outdated := map[class.ID][]ledgerEntry{}
	var deletedClassEntries []ledgerEntry
	isComplete = true
	for _, entry := range entries {
		epoch, isCurrent := epochs[entry.Route.Shard]
		if !isCurrent || epoch == entry.Route.LogEpoch {
			continue
		}
		repeated := entry
		repeated.Route.LogEpoch = epoch
		switch entry.Kind {
		case erasureFromEndedClass:
			outdated[entry.Route.ID] = append(outdated[entry.Route.ID], repeated)
		case erasureFromDeletedClasses, erasureFromEarlierEpochs:
			deletedClassEntries = append(deletedClassEntries, entry)
		case erasureBeforeStart:
			err = errors.Join(err, r.repeatBeforeCutoff(ctx, repeated))
		default:
			// A class that the directory lacks is reported as an orphaned recording, and can still be adopted from its shard.
			if recordingErr := r.repeatInRecording(ctx, repeated); errors.Is(recordingErr, floorclient.ErrClassNotFound) {
				isComplete = false
			} else {
				err = errors.Join(err, recordingErr)
			}
		}
	}
	for _, classEntries := range outdated {
		err = errors.Join(err, r.repeatInClass(ctx, classEntries))
	}
	if len(deletedClassEntries) > 0 {
		err = errors.Join(err, r.repeatInDeletedClasses(ctx, deletedClassEntries, epochs))
	}
	if err != nil && ctx.Err() == nil {
		r.gateway.config.Logger.Warn("erasures that a restore may have undone are pending, and will be repeated", slog.Any("error", err))
	}
	return isComplete && err == nil
}

// findEntryRecord also finds a class that a restore has renamed to lost-ID, or has given back its name.
func (g *Gateway) findEntryRecord(ctx context.Context, entry *ledgerEntry) (directory.ClassRecord, error) {
	record, err := g.config.Directory.LookupClass(ctx, entry.Name, entry.Route.ID)
	if !errors.Is(err, floorclient.ErrClassNotFound) && !errors.Is(err, floorclient.ErrClassName) {
		return record, err
	}
	// This fails unless the directory has the ID.
	if _, err := g.config.Directory.ListEndedClasses(ctx, directory.EndedQuery{Before: entry.Route.ID}); err != nil {
		return record, err
	}
	for listed, err := range g.iterateEndedClasses(ctx, directory.EndedQuery{IncludesRunning: true}) {
		if err != nil || listed.Route.ID == entry.Route.ID {
			entry.Name = cmp.Or(listed.Name, entry.Name)
			return listed, err
		}
	}
	return record, floorclient.ErrClassNotFound
}

// repeatInClass takes entries of one class, and stores each once no store has its student.
func (r *erasureRepeater) repeatInClass(ctx context.Context, entries []ledgerEntry) error {
	ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	g, route := r.gateway, entries[0].Route
	for _, entry := range entries {
		// A class that the backup has in memory loses the student at once, unless its events name the student.
		if err := g.config.Directory.CommitErasure(ctx, route, entry.getMemberErasure()); err == nil {
			g.recordChangeCount.Add(1)
		} else if !errors.Is(err, floorclient.ErrRefused) {
			return err
		}
	}
	users, err := redaction.ListUsers(g.newFileReader(ctx, route))
	if err != nil {
		return err
	}
	for _, user := range users {
		digest := floor.ComputeUserDigest(route.ID, user)
		if slices.ContainsFunc(entries, func(entry ledgerEntry) bool { return entry.Digest == digest }) {
			r.users[digest] = user
		}
	}
	for _, entry := range entries {
		err = errors.Join(err, r.repeatEntry(ctx, entry))
	}
	if err == nil {
		// Several entries can have one student.
		for _, entry := range entries {
			delete(r.users, entry.Digest)
		}
	}
	return err
}

func (r *erasureRepeater) repeatEntry(ctx context.Context, entry ledgerEntry) error {
	g := r.gateway
	if user, isFound := r.users[entry.Digest]; isFound {
		// The ledger's entry must keep its epoch until every store has confirmed.
		erasure := classErasure{gateway: g, user: user, isRepeated: true, directoryEpoch: g.getDirectoryEpoch()}
		erasure.cutoffEpoch = replicated.GetLogEpoch(entry.Cutoff.Generation)
		var err error
		erasure.record, err = g.findEntryRecord(ctx, &entry)
		if err != nil {
			return err
		}
		row, err := redaction.FindRow(user, erasure.record.Route.StartUnixSeconds, g.newFileReader(ctx, entry.Route))
		if err != nil {
			return err
		} else if row.JoinedAt > entry.getClassTime(&erasure.record) {
			// A lesson that a restore has undone can be taught again, and the student can attend.
			return g.erasures.writeEntry(entry)
		} else if row.LeftAt > entry.getClassTime(&erasure.record) {
			// The shard has refused the erasure of the earlier visits, and eraseFromStores would take the later data too.
			return r.repeatBeforeCutoff(ctx, entry)
		}
		erasure.recorders = g.queryRole(ctx, config.RoleRecorder)
		erasure.eraseFromStores(ctx)
		g.recordChangeCount.Add(1)
		if len(erasure.pendingReasons) > 0 {
			return errors.New("class " + entry.Name + ": " + erasure.pendingReasons[0])
		}
	}
	return g.erasures.writeEntry(entry)
}

// getClassTime returns the end of the second of e on the clock of the class of record, whose origin a restore can change.
func (e *ledgerEntry) getClassTime(record *directory.ClassRecord) timeline.ClassTime {
	if record.Route.StartUnixSeconds == 0 {
		// A class that a rollback has dropped from the directory has no dates.
		return class.MaxStamp
	}
	return timeline.ClassOrigin.Add(max(replicated.SubtractSeconds(e.UnixSeconds+1, record.Route.StartUnixSeconds), 0))
}

// getMemberErasure returns the repetition of e in the log epoch of e.Route.
func (e *ledgerEntry) getMemberErasure() floor.Erasure {
	erasure := floor.Erasure{Member: e.Digest, Cutoff: e.Cutoff, Actor: restoreActor}
	if epoch := e.Route.LogEpoch; epoch != 0 {
		// With wrong wall clocks, a restore can start an epoch below the cutoff's.
		erasure.Cutoff.Generation = min(e.Cutoff.Generation, replicated.GetFirstGeneration(epoch)-1)
	}
	return erasure
}

// repeatBeforeCutoff stores entry once its class has no data of the student from before the cutoff, whether or not it has started since.
func (r *erasureRepeater) repeatBeforeCutoff(ctx context.Context, entry ledgerEntry) error {
	ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	g := r.gateway
	erasure := entry.getMemberErasure()
	err := g.config.Directory.CommitErasure(ctx, entry.Route, erasure)
	if errors.Is(err, floorclient.ErrRefused) {
		err = g.eraseFromArchive(ctx, entry, erasure)
	}
	if err != nil {
		return fmt.Errorf("class %s: %w", entry.Name, err)
	}
	g.recordChangeCount.Add(1)
	return g.erasures.writeEntry(entry)
}

// eraseFromArchive carries out in the files an erasure of a member that the shard has refused.
func (g *Gateway) eraseFromArchive(ctx context.Context, entry ledgerEntry, refused floor.Erasure) error {
	route := entry.Route
	report, err := g.config.Directory.ReadLifecycle(ctx, route)
	if err != nil {
		return err
	} else if !report.IsArchived {
		return errors.New(reasonInUse)
	}
	record, err := g.findEntryRecord(ctx, &entry)
	if err != nil {
		return err
	}
	if record.Route.StartUnixSeconds != 0 {
		refused.Cutoff.VisitsThrough = entry.getClassTime(&record)
	}
	erasure, err := redaction.PlanErasureBefore(record.Route, refused.Member, refused.Cutoff, g.newFileReader(ctx, route))
	if err != nil || len(erasure.Chunks) == 0 {
		return err
	} else if report.KeepsEvents {
		return errors.New(reasonKeepsEvents)
	}
	erasure.AuditCount, erasure.Actor, erasure.WasArchived = report.AuditCount, refused.Actor, true
	return g.config.Directory.CommitErasure(ctx, route, erasure)
}

// repeatInRecording stores entry once the recording's settings have it, which binds every recorder, or need it no more.
func (r *erasureRepeater) repeatInRecording(ctx context.Context, entry ledgerEntry) error {
	ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
	defer cancel()
	g := r.gateway
	record, err := g.findEntryRecord(ctx, &entry)
	limited := recording.LimitToEpoch(entry.Listed, entry.ClassEpoch)
	isCovered := func(epoch link.LogEpoch) bool { return epoch <= entry.ClassEpoch }
	var limitErr error
	for err == nil {
		listed := entry.Kind.selectList(&record.Recording)
		// An earlier attempt may have set the limit only because a recorder was silent.
		isMissing := entry.isMissingFrom(&record)
		if !isMissing && (!slices.Contains(*listed, limited) || slices.Contains(*listed, entry.Listed)) {
			break
		}
		// The lesson can be taught again, or has been.
		needsLimit := !record.Ended || !isCovered(record.Route.LogEpoch)
		if !needsLimit {
			needsLimit, limitErr = g.needsEpochLimit(ctx, record.Route.ID, isCovered)
		}
		if needsLimit && !isMissing {
			break
		}
		added := entry.Listed
		if needsLimit {
			added = limited
		}
		*listed = append(slices.Clip(*listed), added)
		record.Recording.Revision++
		// The result lacks the change if another has preceded it.
		record, err = g.config.Directory.SetRecording(ctx, record)
		g.recordChangeCount.Add(1)
	}
	if err = cmp.Or(err, limitErr); err != nil {
		return err
	}
	return g.erasures.writeEntry(entry)
}

// needsEpochLimit reports whether the recording of the class id can have a log epoch that a repeated erasure must spare, because
// isCovered is false for it. Only the recorders know of a lesson that was taught again before a restore brought back its earlier record.
// The result is true with an error. An element with a limit hides no views, so the caller must then retry.
func (g *Gateway) needsEpochLimit(ctx context.Context, id class.ID, isCovered func(link.LogEpoch) bool) (bool, error) {
	if len(g.layout.Load().cluster.GetNodes(config.RoleRecorder)) == 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, replay.ReadTimeout)
	defer cancel()
	epochs, err := g.getLibrary().ListEpochs(ctx, id)
	if len(slices.DeleteFunc(epochs, isCovered)) > 0 {
		return true, nil
	}
	return err != nil, err
}
