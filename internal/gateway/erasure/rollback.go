package erasure

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/gateway/redaction"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// This file repeats the erasures that a rollback of a shard may have undone in the files of its classes.

const (
	epochCheckInterval = 100 * time.Millisecond
	// synchronizationInterval bounds the time for which a returning node lacks a tombstone, or is alone in having one.
	synchronizationInterval = 10 * time.Second
	retryInterval           = time.Second
	// repetitionInterval applies for good after a rollback, because the directory can adopt a class at any later time.
	repetitionInterval = time.Minute
	// repetitionRetryInterval applies while a class accepts reports, or a store does not answer.
	repetitionRetryInterval = 10 * time.Second
)

// ErrPending says that a rollback may have undone an erasure whose student a reply cannot simply omit.
var ErrPending = errors.New("an erasure is pending after a restore of floor control")

// Run imports the ledger, keeps the copies of the tombstones equal and repeats erasures, until ctx is canceled.
func (e *Eraser) Run(ctx context.Context) {
	wake := make(chan struct{}, 1)
	go e.repeatErasures(ctx, wake)
	var dueAt time.Time
	// attemptedEpochs is from the last synchronization, and synchronizedEpochs from the last that has succeeded.
	var attemptedEpochs, synchronizedEpochs []link.LogEpoch
	for ticks := time.Tick(epochCheckInterval); ; {
		directoryEpoch, _ := e.config.GetLogEpoch(uint8(floor.DirectoryGroup))
		if epochs := append(e.listShardEpochs(), directoryEpoch); !slices.Equal(epochs, attemptedEpochs) || time.Now().After(dueAt) {
			err := e.importLedger(ctx)
			if err == nil {
				err = e.synchronize(ctx, synchronizedEpochs == nil)
			}
			attemptedEpochs, dueAt = epochs, time.Now().Add(retryInterval)
			if err == nil {
				if !slices.Equal(epochs, synchronizedEpochs) && len(wake) == 0 {
					wake <- struct{}{}
				}
				synchronizedEpochs, dueAt = epochs, time.Now().Add(synchronizationInterval)
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (e *Eraser) repeatErasures(ctx context.Context, wake <-chan struct{}) {
	for interval := repetitionInterval; ; {
		select {
		case <-wake:
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
		interval = repetitionInterval
		if err := e.repeatInAllClasses(ctx); err != nil && ctx.Err() == nil {
			e.config.Logger.Warn("erasures that a restore may have undone are pending, and will be repeated", slog.Any("error", err))
			interval = repetitionRetryInterval
		}
	}
}

// repeatInAllClasses returns the first error. It reads nothing in a cluster that has had no rollback.
func (e *Eraser) repeatInAllClasses(ctx context.Context) error {
	if !slices.ContainsFunc(e.listShardEpochs(), func(epoch link.LogEpoch) bool { return epoch != 0 }) {
		return nil
	}
	var calls errgroup.Group
	calls.SetLimit(batchLength)
	for query := (directory.EndedQuery{IncludesRunning: true}); ; {
		records, err := e.config.Floor.ListEndedClasses(ctx, query)
		for _, record := range records {
			query.Before = record.Route.ID
			calls.Go(func() error { return e.repeatInClass(ctx, record) })
		}
		if len(records) < directory.EndedPageLength {
			return errors.Join(err, calls.Wait())
		}
	}
}

// unconfirmedErasures holds the erasures that a rollback may have undone in one class.
type unconfirmedErasures struct {
	tombstones []*tombstone.Tombstone
	logEpoch   link.LogEpoch
	// check identifies both, and becomes directory.ClassRecord.ErasureCheck.
	check uint64
	// needsCutoffs is set until this gateway has repeated those with a cutoff.
	needsCutoffs bool
}

func (e *Eraser) findUnconfirmedErasures(ctx context.Context, record *directory.ClassRecord) (found unconfirmedErasures, err error) {
	shard, isLoaded := record.Route.Shard, false
	found.logEpoch, _ = e.config.GetLogEpoch(shard)
	if found.logEpoch == 0 || record.IsDeleted {
		return found, nil
	}
	checkLoaded := func() { isLoaded = e.loadedEpochs[shard] == found.logEpoch }
	if e.runLocked(checkLoaded); !isLoaded {
		_, err = e.loadTombstones(ctx)
		if e.runLocked(checkLoaded); !isLoaded {
			return found, errors.Join(ErrPending, err)
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	identity := binary.BigEndian.AppendUint32(nil, uint32(found.logEpoch))
	for _, t := range e.tombstones.ListErasures(record.GetTombstoneClass()) {
		if t.GetLogEpoch(shard) != found.logEpoch {
			found.tombstones, identity = append(found.tombstones, t), binary.BigEndian.AppendUint64(identity, uint64(t.ID))
			found.needsCutoffs = found.needsCutoffs || t.Cutoff != nil
		}
	}
	sum := sha256.Sum256(identity)
	found.check = binary.BigEndian.Uint64(sum[:])
	if found.check == record.ErasureCheck {
		return unconfirmedErasures{logEpoch: found.logEpoch}, nil
	}
	found.needsCutoffs = found.needsCutoffs && e.cutoffChecks[record.Route.ID] != found.check
	return found, nil
}

// GuardRead calls read, which reads a file of the class of record that names students. The reply must omit those for whom isErased is
// true. Only the shard can separate a student's data at a cutoff, so GuardRead repeats such an erasure first, or fails with
// ErrPending.
func (e *Eraser) GuardRead(
	ctx context.Context, record *directory.ClassRecord, read func() error,
) (isErased func(class.UserID) bool, err error) {
	for {
		unconfirmed, err := e.findUnconfirmedErasures(ctx, record)
		if err == nil && unconfirmed.needsCutoffs {
			err = e.repeatCutoffs(ctx, *record, unconfirmed.check)
		}
		if err == nil {
			err = read()
		}
		// The read itself can have revealed a rollback.
		if epoch, _ := e.config.GetLogEpoch(record.Route.Shard); err == nil && epoch != unconfirmed.logEpoch {
			continue
		}
		students := unconfirmed.indexStudents(false)
		return func(user class.UserID) bool { return len(students.find(record.Route.ID, user)) > 0 }, err
	}
}

// HasUnconfirmedErasure reports whether a rollback may have returned data of an erased student to the events of the class of record.
// An erasure with a cutoff does not count, because it is refused if the events name the student.
func (e *Eraser) HasUnconfirmedErasure(ctx context.Context, record *directory.ClassRecord) (bool, error) {
	unconfirmed, err := e.findUnconfirmedErasures(ctx, record)
	return len(unconfirmed.indexStudents(false)) > 0, err
}

// repeatCutoffs does not wait for the periodic repetition, which can be far from the class of record, or can precede its adoption.
// Concurrent readers share one attempt, which outlasts their requests.
func (e *Eraser) repeatCutoffs(ctx context.Context, record directory.ClassRecord, check uint64) (err error) {
	select {
	case <-e.repetitions.DoChan(fmt.Sprint(record.Route.ID), func() (any, error) {
		return nil, e.repeatInClass(context.WithoutCancel(ctx), record)
	}):
	case <-ctx.Done():
	}
	e.runLocked(func() {
		if e.cutoffChecks[record.Route.ID] != check {
			err = ErrPending
		}
	})
	return err
}

// studentIndex holds erasures by their Student.
type studentIndex map[tombstone.Digest][]*tombstone.Tombstone

// indexStudents selects the erasures that have a cutoff, or those that have none.
func (u *unconfirmedErasures) indexStudents(hasCutoff bool) studentIndex {
	index := studentIndex{}
	for _, t := range u.tombstones {
		if (t.Cutoff != nil) == hasCutoff {
			index[t.Student] = append(index[t.Student], t)
		}
	}
	return index
}

func (x studentIndex) find(id class.ID, user class.UserID) []*tombstone.Tombstone {
	if len(x) == 0 {
		return nil
	}
	return slices.Concat(x[tombstone.ComputeDigest(tombstone.AllClasses, user)], x[tombstone.ComputeDigest(id, user)])
}

// repeatInClass repeats the unconfirmed erasures of a class. It confirms them in the directory only once the class is archived, because
// until then a late report can add a student.
func (e *Eraser) repeatInClass(ctx context.Context, record directory.ClassRecord) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	unconfirmed, err := e.findUnconfirmedErasures(ctx, &record)
	if err != nil || len(unconfirmed.tombstones) == 0 {
		return err
	}
	report, err := e.config.Floor.ReadLifecycle(ctx, record.Route)
	var users []class.UserID
	if err == nil {
		users, err = redaction.ListUsers(e.newFileReader(ctx, record.Route))
	}
	if err != nil {
		return err
	}
	var cutoffErr error
	whole, partial := unconfirmed.indexStudents(false), unconfirmed.indexStudents(true)
	for _, user := range slices.Compact(slices.Sorted(slices.Values(users))) {
		erasure := classErasure{eraser: e, user: user, record: record, actor: floorclient.RollbackActor, isRepeated: true}
		if len(whole.find(record.Route.ID, user)) > 0 {
			err = errors.Join(err, erasure.repeatErasure(ctx))
			continue
		}
		for _, t := range partial.find(record.Route.ID, user) {
			cutoffErr = errors.Join(cutoffErr, erasure.repeatBeforeCutoff(ctx, t.Cutoff, unconfirmed.logEpoch))
		}
	}
	if cutoffErr == nil && unconfirmed.needsCutoffs {
		e.runLocked(func() { e.cutoffChecks[record.Route.ID] = unconfirmed.check })
	}
	if err = errors.Join(err, cutoffErr); err == nil && report.IsArchived {
		_, err = e.config.Floor.RunCommand(ctx,
			directory.Command{Operation: directory.OperationSetErasureCheck, Route: record.Route, ErasureCheck: unconfirmed.check})
	}
	if err != nil {
		return fmt.Errorf("class %q with ID %d: %w", record.Name, record.Route.ID, err)
	}
	return nil
}

// repeatErasure removes the student, whom the files name, from an ended class. The recording comes first, because only the files lead
// from a tombstone to the student's ID. The recording's settings bind the recorders, so a silent one delays nothing.
func (c *classErasure) repeatErasure(ctx context.Context) error {
	defer c.eraser.config.HandleChange()
	if !c.record.Ended {
		return errors.New(reasonRunning)
	}
	if err := c.eraseFromRecording(ctx, true); err != nil {
		return err
	}
	c.pendingReasons = nil
	if _, err := c.eraseFromFiles(ctx); err != nil || len(c.pendingReasons) == 0 {
		return err
	}
	return errors.New(strings.Join(c.pendingReasons, "; "))
}

// repeatBeforeCutoff removes the student's data up to cutoff from a class whose shard is in logEpoch.
func (c *classErasure) repeatBeforeCutoff(ctx context.Context, cutoff *tombstone.Cutoff, logEpoch link.LogEpoch) error {
	defer c.eraser.config.HandleChange()
	route, readFile := c.record.Route, c.eraser.newFileReader(ctx, c.record.Route)
	erasure := floor.Erasure{Member: floor.ComputeUserDigest(route.ID, c.user), Actor: c.actor, Cutoff: floor.ErasureCutoff{
		// With wrong wall clocks, a restore can start an epoch below the cutoff's.
		Generation: min(cutoff.Generation, replicated.GetFirstGeneration(logEpoch)-1), VisitsThrough: cutoff.VisitsThrough,
	}}
	if err := c.eraser.config.Floor.CommitErasure(ctx, route, erasure); !errors.Is(err, floorclient.ErrRefused) {
		return err
	}
	if cutoff.UnixSeconds != 0 {
		// The class ID can have had a second history, with another origin of its clock.
		erasure.Cutoff.VisitsThrough = getClassTime(cutoff.UnixSeconds, route)
		row, err := redaction.FindRow(c.user, route.StartUnixSeconds, readFile)
		if err != nil {
			return err
		} else if row.User != "" && row.LeftAt <= erasure.Cutoff.VisitsThrough {
			c.lastEpoch = new(replicated.GetLogEpoch(cutoff.Generation))
			return c.repeatErasure(ctx)
		}
	}
	report, err := c.eraser.config.Floor.ReadLifecycle(ctx, route)
	if err != nil {
		return err
	} else if !report.IsArchived {
		return errors.New(reasonInUse)
	}
	planned, err := redaction.PlanErasureBefore(route, erasure.Member, erasure.Cutoff, readFile)
	if err != nil || len(planned.Chunks) == 0 {
		return err
	} else if report.KeepsEvents {
		return errors.New(reasonKeepsEvents)
	}
	planned.AuditCount, planned.Actor, planned.WasArchived = report.AuditCount, c.actor, true
	return c.eraser.config.Floor.CommitErasure(ctx, route, planned)
}

// getClassTime returns the end of the second unixSeconds on the clock of the class of route.
func getClassTime(unixSeconds uint32, route link.ClassRoute) timeline.ClassTime {
	if route.StartUnixSeconds == 0 {
		// A class that a rollback has dropped from the directory has no dates.
		return class.MaxStamp
	}
	return timeline.ClassOrigin.Add(max(replicated.SubtractSeconds(unixSeconds+1, route.StartUnixSeconds), 0))
}
