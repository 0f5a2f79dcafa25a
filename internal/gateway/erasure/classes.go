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
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/gateway/redaction"
	"zuhra.academy/classroom/internal/link"
)

// This file erases one student from all classes. No index leads from a student to classes, and a restore of floor control rolls back
// what the directory and the files say about a recording. So it searches every store of every class.

const (
	// A request starts no further batch of batchLength classes after pageDuration.
	pageDuration = 2 * time.Second
	batchLength  = 8

	reasonRunning        = "the class is running"
	reasonAcceptsReports = "the class accepts reports of attendance until 15 minutes after its end"
	reasonKeepsEvents    = "floor control keeps the events of the class until its recording is final or deleted"
	reasonInUse          = "the student has the lesson open, or its events may name the student"
	reasonRecordedEarly  = "the recording has the student, and can be changed only after the end of the lesson"
	reasonUnknownCourse  = "the class has lost its course, and has the student; erase without a course to include it"
	reasonUnknownSpeaker = "the recording has a voice whose speaker is unknown; delete the recording"
)

// Request asks for the erasure of User from the classes of Course, or from all classes if that is empty.
type Request struct {
	User   class.UserID
	Course string
	// Before, unless it is 0, continues an erasure with the classes that were created before that one.
	Before class.ID
	Actor  floor.Actor
	// Recorders has the recorders' current reports.
	Recorders []api.NodeStatus
}

// classErasure erases user from the class of record.
type classErasure struct {
	eraser *Eraser
	user   class.UserID
	record directory.ClassRecord
	actor  floor.Actor
	// silentRecorders has the recorders that have just failed to answer, so that no class waits for them.
	silentRecorders []link.NodeID
	// isRepeated says that a tombstone covers the erasure.
	isRepeated bool
	// lastEpoch, if set, spares the later log epochs of the recording.
	lastEpoch *link.LogEpoch

	// isErased says that a store had data of user, whose removal is now committed.
	isErased bool
	// pendingReasons describes each store that may still hold such data, or accept more.
	pendingReasons []string
}

// EraseStudent searches as many classes as it can within pageDuration. The caller must then call CopyTombstones.
func (e *Eraser) EraseStudent(ctx context.Context, request Request) (page api.ErasurePage, err error) {
	// A filter for the course would omit the classes whose record a rollback has lost.
	records, err := e.config.Floor.ListEndedClasses(ctx, directory.EndedQuery{Before: request.Before, IncludesRunning: true})
	if err == nil && request.Before == 0 {
		err = e.addTombstones(ctx, &tombstone.Tombstone{
			Kind: tombstone.KindErasure, Student: tombstone.ComputeDigest(tombstone.AllClasses, request.User), Course: request.Course,
			ShardEpochs: e.listShardEpochs(),
		})
	}
	if err == nil {
		_, err = e.loadTombstones(ctx)
	}
	if err != nil {
		return page, err
	}
	page, startedAt := api.ErasurePage{Erased: []api.ClassReference{}, Pending: []api.PendingClass{}}, time.Now()
	for batch := range slices.Chunk(records, batchLength) {
		if time.Since(startedAt) > pageDuration {
			return page, nil
		}
		e.eraseFromClasses(ctx, batch, &request, &page)
		page.NextBefore = batch[len(batch)-1].Route.ID
	}
	if len(records) < directory.EndedPageLength {
		page.NextBefore = 0
	}
	return page, nil
}

// eraseFromClasses lists a class whose erasure fails as pending, so that it does not keep the erasure from older classes.
func (e *Eraser) eraseFromClasses(ctx context.Context, records []directory.ClassRecord, request *Request, page *api.ErasurePage) {
	var calls sync.WaitGroup
	erasures := make([]classErasure, len(records))
	for index, record := range records {
		erasures[index] = classErasure{
			eraser: e, user: request.User, record: record, actor: request.Actor, silentRecorders: listSilentNodes(request.Recorders),
		}
		calls.Go(func() { erasures[index].eraseFromStores(ctx, request.Course) })
	}
	calls.Wait()
	for index, record := range records {
		erasure, reference := &erasures[index], api.ClassReference{Name: record.Name, ID: record.Route.ID}
		if erasure.isErased {
			page.Erased = append(page.Erased, reference)
		}
		if reasons := slices.Compact(slices.Sorted(slices.Values(erasure.pendingReasons))); len(reasons) > 0 {
			page.Pending = append(page.Pending, api.PendingClass{ClassReference: reference, Reason: strings.Join(reasons, "; ")})
		}
	}
}

func (c *classErasure) eraseFromStores(ctx context.Context, course string) {
	switch record := &c.record; {
	case course != "" && record.Schedule.Course != course:
		if record.IsAdopted() && !record.IsDeleted {
			c.searchAdoptedClass(ctx)
		}
		return
	case record.IsDeleted:
	case mayBeRunning(record, c.eraser.config.GetTime()):
		c.pendingReasons = append(c.pendingReasons, reasonRunning)
		return
	default:
		isInFiles, err := c.eraseFromFiles(ctx)
		c.addFailure("the attendance", err)
		c.addFailure("the recording", c.eraseFromRecording(ctx, isInFiles))
	}
	ctx, cancel := context.WithTimeout(ctx, recorderTimeout)
	defer cancel()
	c.pendingReasons = append(c.pendingReasons, c.eraser.waitForRecorders(ctx, c.silentRecorders, &c.record)...)
}

// searchAdoptedClass changes nothing, because the class may be of another course.
func (c *classErasure) searchAdoptedClass(ctx context.Context) {
	erasure, err := redaction.PlanErasure(c.user, c.eraser.newFileReader(ctx, c.record.Route))
	c.addFailure("the attendance", err)
	if found, _ := c.searchRecorders(ctx); len(erasure.Chunks) > 0 || found.IsInContent || found.IsInViews {
		c.pendingReasons = append(c.pendingReasons, reasonUnknownCourse)
	}
}

// mayBeRunning is false for a future lesson that has only been opened early.
func mayBeRunning(record *directory.ClassRecord, now time.Time) bool {
	isDue := time.Unix(record.Schedule.StartUnixSeconds, 0).Sub(now) <= directory.PlacementLeadTime
	return !record.Ended && record.IsPlaced() && (isDue || record.Milestones&directory.MilestoneStarted != 0)
}

func (c *classErasure) addFailure(store string, err error) {
	if err != nil {
		c.pendingReasons = append(c.pendingReasons, fmt.Sprintf("the erasure from %s failed: %s", store, err))
	}
}

// eraseFromFiles reports whether the files of the class have named the student. It changes only an archived class, or one that has
// not started. It never archives one, which would discard the late reports of other students.
func (c *classErasure) eraseFromFiles(ctx context.Context) (isInFiles bool, err error) {
	if !c.record.Ended && !c.record.MayHaveRun() {
		// The class has admitted nobody, and a read would start its attendance.
		return false, nil
	}
	for {
		report, err := c.eraser.config.Floor.ReadLifecycle(ctx, c.record.Route)
		if err != nil {
			return isInFiles, err
		}
		erasure, err := redaction.PlanErasure(c.user, c.eraser.newFileReader(ctx, c.record.Route))
		erasure.AuditCount, erasure.Actor, erasure.WasArchived = report.AuditCount, c.actor, report.IsArchived
		isInFiles = isInFiles || len(erasure.Chunks) > 0
		switch {
		case err != nil:
			return isInFiles, err
		case !erasure.WasArchived && c.record.Ended:
			c.pendingReasons = append(c.pendingReasons, reasonAcceptsReports)
			return isInFiles, nil
		case !erasure.WasArchived && isInFiles:
			return true, c.eraseBeforeStart(ctx, report.ErasureCutoff)
		case report.KeepsEvents && (!c.record.Schedule.IsRecorded || c.record.Milestones&directory.MilestoneSettled != 0):
			// A restore has undone the release, or has lost the record, so no settlement repeats it.
			if err := c.eraser.config.Floor.ReleaseEvents(ctx, c.record.Route); err != nil {
				return isInFiles, err
			}
			continue
		case report.KeepsEvents:
			// The purge that follows the erasure must cover those files too.
			c.pendingReasons = append(c.pendingReasons, reasonKeepsEvents)
			return isInFiles, nil
		case len(erasure.Chunks) == 0:
			c.isErased = isInFiles
			return isInFiles, nil
		}
		if err := c.ensureTombstone(ctx, nil); err != nil {
			return true, err
		}
		// A refusal is no error, because the files are read again in either case.
		err = c.eraser.config.Floor.CommitErasure(ctx, c.record.Route, erasure)
		if err != nil && !errors.Is(err, floorclient.ErrRefused) {
			return true, err
		}
	}
}

// eraseBeforeStart erases the student from a future lesson that the student has opened. An erasure that is refused gets no tombstone.
func (c *classErasure) eraseBeforeStart(ctx context.Context, cutoff floor.ErasureCutoff) error {
	erasure := floor.Erasure{
		Member: floor.ComputeUserDigest(c.record.Route.ID, c.user), Cutoff: cutoff, IsPreparation: true, Actor: c.actor,
	}
	err := c.eraser.config.Floor.CommitErasure(ctx, c.record.Route, erasure)
	if err == nil {
		err = c.ensureTombstone(ctx, &tombstone.Cutoff{Generation: cutoff.Generation, VisitsThrough: cutoff.VisitsThrough})
	}
	if err == nil {
		erasure.IsPreparation = false
		err = c.eraser.config.Floor.CommitErasure(ctx, c.record.Route, erasure)
	}
	if errors.Is(err, floorclient.ErrRefused) {
		c.pendingReasons = append(c.pendingReasons, reasonInUse)
		return nil
	}
	c.isErased = err == nil
	return err
}

// ensureTombstone precedes the commit of an erasure from the files, after which no repeated request would find the student. The
// request's own tombstone covers neither a future lesson nor a class that has ended since.
func (c *classErasure) ensureTombstone(ctx context.Context, cutoff *tombstone.Cutoff) error {
	student, isCovered := tombstone.ComputeDigest(tombstone.AllClasses, c.user), false
	c.eraser.runLocked(func() {
		isCovered = slices.ContainsFunc(c.eraser.tombstones.ListErasures(c.record.GetTombstoneClass()), func(t *tombstone.Tombstone) bool {
			return t.Student == student && t.Cutoff == nil
		})
	})
	if isCovered || c.isRepeated {
		return nil
	}
	epoch, _ := c.eraser.config.GetLogEpoch(c.record.Route.Shard)
	return c.eraser.addTombstones(ctx, &tombstone.Tombstone{
		Kind: tombstone.KindClassErasure, Classes: []class.ID{c.record.Route.ID}, Student: student, LogEpoch: epoch, Cutoff: cutoff,
	})
}

func (e *Eraser) newFileReader(ctx context.Context, route link.ClassRoute) redaction.ReadFile {
	return func(file floor.FileID) ([]byte, error) {
		data, err := e.config.Floor.ReadFile(ctx, route, file)
		if errors.Is(err, floorclient.ErrNoFile) {
			return nil, nil
		}
		return data, err
	}
}
