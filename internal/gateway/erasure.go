package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/gateway/redaction"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// This file erases one student from all classes. No index leads from a student to classes, and a restore of floor control rolls back
// what the directory and the files say about a recording. So it searches every store of every class.

const (
	studentPath = api.StudentsPath + "/{user}"
	// A request starts no further batch of erasureBatchLength classes after erasureDuration. erasureTimeout covers the largest classes.
	erasureDuration    = 2 * time.Second
	erasureTimeout     = 2 * time.Minute
	erasureBatchLength = 8
	// recorderErasureTimeout bounds a search, and a removal, at the recorders. It exceeds their own timeout.
	recorderErasureTimeout = 35 * time.Second

	reasonRunning        = "the class is running"
	reasonAcceptsReports = "the class accepts reports of attendance until 15 minutes after its end"
	reasonKeepsEvents    = "floor control keeps the events of the class until its recording is final or deleted"
	reasonInUse          = "the student has the lesson open, or its events may name the student"
	reasonRecordedEarly  = "the recording has the student, and can be changed only after the end of the lesson"
	reasonUnknownCourse  = "the class has lost its course, and has the student; erase without a course to include it"
	reasonUnknownSpeaker = "the recording has a voice whose speaker is unknown; delete the recording"
)

// classErasure erases user from the class of record.
type classErasure struct {
	gateway   *Gateway
	user      class.UserID
	record    directory.ClassRecord
	recorders []api.NodeStatus
	// course is that of the request, or empty for all.
	course string
	// directoryEpoch precedes the read of record.
	directoryEpoch link.LogEpoch
	// isRepeated says that the ledger has the erasure, which covers the log epochs up to cutoffEpoch.
	isRepeated  bool
	cutoffEpoch link.LogEpoch

	// isErased says that a store had data of user, whose removal is now committed.
	isErased bool
	// needsListing says that a backup can have data of user which the class has lost without an entry in the ledger.
	needsListing bool
	// pendingReasons describes each store that may still hold such data, or accept more.
	pendingReasons []string
}

func (g *Gateway) eraseStudent(ctx context.Context, request *http.Request) (any, error) {
	defer g.recordChangeCount.Add(1)
	defer g.copyNewLedgerEntries(ctx)
	user, userErr := parseUser(request)
	before, beforeErr := parseParameter(request, "before", 32, "the ID of a class")
	if err := errors.Join(userErr, beforeErr); err != nil {
		return nil, err
	}
	// A filter for the course would omit the classes whose record a rollback has lost.
	query, course := directory.EndedQuery{Before: class.ID(before), IncludesRunning: true}, request.URL.Query().Get("course")
	template := classErasure{gateway: g, user: user, course: course, directoryEpoch: g.getDirectoryEpoch()}
	records, err := g.config.Directory.ListEndedClasses(ctx, query)
	if err != nil {
		return nil, describeListError(err, query)
	}
	template.recorders = g.queryRole(ctx, config.RoleRecorder)
	var ledgerErr error
	if before == 0 {
		ledgerErr = template.addEarlierEpochsToLedger()
	}
	page, startedAt := api.ErasurePage{Erased: []api.ClassReference{}, Pending: []api.PendingClass{}}, time.Now()
	var listed []directory.ClassRecord
	for batch := range slices.Chunk(records, erasureBatchLength) {
		if time.Since(startedAt) > erasureDuration {
			return page, errors.Join(ledgerErr, template.addClassListToLedger(listed))
		}
		listed = append(listed, g.eraseFromClasses(ctx, batch, template, &page)...)
		page.NextBefore = batch[len(batch)-1].Route.ID
	}
	if len(records) < directory.EndedPageLength {
		page.NextBefore, page.Unconfirmed = 0, g.listUnconfirmedReplicas(ctx)
		page.Pending = append(page.Pending, g.listUnreachedRecordings(ctx, template.recorders)...)
	}
	return page, errors.Join(ledgerErr, template.addClassListToLedger(listed))
}

// listUnreachedRecordings returns the recordings to which no record of the directory is known to lead.
func (g *Gateway) listUnreachedRecordings(ctx context.Context, recorders []api.NodeStatus) (pending []api.PendingClass) {
	orphaned, unchecked := g.findOrphanedRecordings(ctx, recorders)
	for _, id := range orphaned {
		pending = append(pending, api.PendingClass{ClassReference: api.ClassReference{ID: id}, Reason: describeOrphanedRecording(id)})
	}
	for _, id := range unchecked {
		pending = append(pending,
			api.PendingClass{ClassReference: api.ClassReference{ID: id}, Reason: "a recorder has not found the class in floor control yet"})
	}
	return pending
}

// eraseFromClasses lists a class whose erasure fails as pending, so that it does not keep the erasure from older classes.
// template has no record. The result has the classes with needsListing.
func (g *Gateway) eraseFromClasses(
	ctx context.Context, records []directory.ClassRecord, template classErasure, page *api.ErasurePage,
) (listed []directory.ClassRecord) {
	var calls sync.WaitGroup
	erasures := make([]classErasure, len(records))
	for index, record := range records {
		erasures[index] = template
		erasures[index].record = record
		calls.Go(func() { erasures[index].eraseFromStores(ctx) })
	}
	calls.Wait()
	for index, record := range records {
		erasure, reference := &erasures[index], api.ClassReference{Name: record.Name, ID: record.Route.ID}
		if erasure.needsListing {
			listed = append(listed, record)
		}
		if erasure.isErased {
			page.Erased = append(page.Erased, reference)
		}
		if reasons := slices.Compact(slices.Sorted(slices.Values(erasure.pendingReasons))); len(reasons) > 0 {
			page.Pending = append(page.Pending, api.PendingClass{ClassReference: reference, Reason: strings.Join(reasons, "; ")})
		}
	}
	return listed
}

func (e *classErasure) eraseFromStores(ctx context.Context) {
	switch record := &e.record; {
	case e.course != "" && record.Schedule.Course != e.course:
		if record.IsAdopted() && !record.IsDeleted {
			e.searchAdoptedClass(ctx)
		}
		return
	case record.IsDeleted:
		e.needsListing = true
	case mayBeRunning(record, e.gateway.config.Clock.GetTime()):
		e.pendingReasons = append(e.pendingReasons, reasonRunning)
		return
	default:
		isInFiles, err := e.eraseFromFiles(ctx)
		e.addFailure("the attendance", err)
		e.addFailure("the recording", e.eraseFromRecording(ctx, isInFiles))
		// After a restore no search finds the student again, but downloads and late objects must still be recognized.
		classEpoch := e.cutoffEpoch
		if !e.isRepeated {
			classEpoch = e.gateway.getClassEpoch(record, e.directoryEpoch)
		}
		e.addFailure("the recording", e.gateway.addListingsToLedger(record, e.user, e.directoryEpoch, classEpoch))
	}
	ctx, cancel := context.WithTimeout(ctx, recorderErasureTimeout)
	defer cancel()
	e.pendingReasons = append(e.pendingReasons, e.gateway.waitForRecorders(ctx, e.recorders, &e.record)...)
}

// searchAdoptedClass changes nothing, because the class may be of another course.
func (e *classErasure) searchAdoptedClass(ctx context.Context) {
	erasure, err := redaction.PlanErasure(e.user, e.gateway.newFileReader(ctx, e.record.Route))
	e.addFailure("the attendance", err)
	if found, _ := e.searchRecorders(ctx); len(erasure.Chunks) > 0 || found.IsInContent || found.IsInViews {
		e.pendingReasons = append(e.pendingReasons, reasonUnknownCourse)
	}
}

// mayBeRunning is false for a future lesson that has only been opened early.
func mayBeRunning(record *directory.ClassRecord, now time.Time) bool {
	isDue := time.Unix(record.Schedule.StartUnixSeconds, 0).Sub(now) <= placementLeadTime
	return !record.Ended && record.IsPlaced() && (isDue || record.Milestones&directory.MilestoneStarted != 0)
}

func (e *classErasure) addFailure(store string, err error) {
	if err != nil {
		e.pendingReasons = append(e.pendingReasons, fmt.Sprintf("the erasure from %s failed: %s", store, err))
	}
}

// eraseFromFiles reports whether the files of the class have named the student. It changes only an archived class, or one that has
// not started. It never archives one, which would discard the late reports of other students.
func (e *classErasure) eraseFromFiles(ctx context.Context) (isInFiles bool, err error) {
	if !e.record.Ended && !e.record.MayHaveRun() {
		// The class has admitted nobody, and a read would start its attendance.
		return false, nil
	}
	for {
		report, err := e.gateway.config.Directory.ReadLifecycle(ctx, e.record.Route)
		if err != nil {
			return isInFiles, err
		}
		erasure, err := e.gateway.planErasure(ctx, e.record, &report, e.user)
		isInFiles = isInFiles || len(erasure.Chunks) > 0
		switch {
		case err != nil:
			return isInFiles, err
		case !erasure.WasArchived && e.record.Ended:
			e.pendingReasons = append(e.pendingReasons, reasonAcceptsReports)
			return isInFiles, nil
		case !erasure.WasArchived && isInFiles:
			return true, e.eraseBeforeStart(ctx, report.ErasureCutoff)
		case report.KeepsEvents && (!e.record.Schedule.IsRecorded || e.record.Milestones&directory.MilestoneSettled != 0):
			// A restore has undone the release, or has lost the record, so no settlement repeats it.
			if err := e.gateway.config.Directory.ReleaseEvents(ctx, e.record.Route); err != nil {
				return isInFiles, err
			}
			continue
		case report.KeepsEvents:
			// The purge that follows the erasure must cover those files too.
			e.pendingReasons = append(e.pendingReasons, reasonKeepsEvents)
			return isInFiles, nil
		case len(erasure.Chunks) == 0:
			e.isErased = isInFiles
			e.needsListing, err = e.mayHaveUnlistedErasure(ctx, &report)
			return isInFiles, err
		}
		epoch, _ := e.gateway.selectLogEpoch(e.record.Route)
		if err := e.addToLedger(ledgerEntry{Kind: erasureFromEndedClass, Cutoff: getEpochCutoff(epoch)}); err != nil {
			return true, err
		}
		// A refusal is no error, because the files are read again in either case.
		err = e.gateway.config.Directory.CommitErasure(ctx, e.record.Route, erasure)
		if err != nil && !errors.Is(err, floorclient.ErrRefused) {
			return true, err
		}
	}
}

// getEpochCutoff selects all that a class has got up to the end of epoch.
func getEpochCutoff(epoch link.LogEpoch) floor.ErasureCutoff {
	return floor.ErasureCutoff{Generation: replicated.GetFirstGeneration(epoch+1) - 1}
}

// eraseBeforeStart erases the student from a future lesson that the student has opened. The ledger gets no erasure that is refused.
func (e *classErasure) eraseBeforeStart(ctx context.Context, cutoff floor.ErasureCutoff) error {
	erasure := floor.Erasure{
		Member: floor.ComputeUserDigest(e.record.Route.ID, e.user), Cutoff: cutoff, IsPreparation: true, Actor: GetActor(ctx),
	}
	err := e.gateway.config.Directory.CommitErasure(ctx, e.record.Route, erasure)
	if err == nil {
		err = e.addToLedger(ledgerEntry{Kind: erasureBeforeStart, Cutoff: cutoff})
	}
	if err == nil {
		erasure.IsPreparation = false
		err = e.gateway.config.Directory.CommitErasure(ctx, e.record.Route, erasure)
	}
	if errors.Is(err, floorclient.ErrRefused) {
		e.pendingReasons = append(e.pendingReasons, reasonInUse)
		return nil
	}
	e.isErased = err == nil
	return err
}

// addToLedger gives entry the class and the student. It precedes the commit, after which no repeated request would find the student.
func (e *classErasure) addToLedger(entry ledgerEntry) error {
	if e.isRepeated {
		return nil
	}
	entry.Name, entry.Route = e.record.Name, link.ClassRoute{ID: e.record.Route.ID, Shard: e.record.Route.Shard}
	entry.Route.LogEpoch, _ = e.gateway.selectLogEpoch(entry.Route)
	entry.Digest, entry.UnixSeconds = floor.ComputeUserDigest(entry.Route.ID, e.user), uint32(e.gateway.config.Clock.GetTime().Unix())
	return e.gateway.erasures.addEntry(entry)
}

func (g *Gateway) getDirectoryEpoch() link.LogEpoch {
	epoch, _ := g.selectLogEpoch(link.ClassRoute{Shard: uint8(floor.DirectoryGroup)})
	return epoch
}

// getClassEpoch returns the last log epoch that a new erasure from the class of record covers.
func (g *Gateway) getClassEpoch(record *directory.ClassRecord, directoryEpoch link.LogEpoch) link.LogEpoch {
	// A record that a rollback has lost or reverted has a lower epoch than the class's recording.
	classEpoch, isCurrent := g.selectLogEpoch(record.Route)
	if !isCurrent {
		classEpoch = max(classEpoch, directoryEpoch)
	}
	return classEpoch
}

// addListingsToLedger adds an entry for each list in the recording's settings that has user in classEpoch. record is committed, so an
// erasure that has failed never takes effect later. epoch is getDirectoryEpoch from before record was read.
func (g *Gateway) addListingsToLedger(record *directory.ClassRecord, user class.UserID, epoch, classEpoch link.LogEpoch) (err error) {
	id := record.Route.ID
	for _, kind := range []erasureKind{erasureOfVoice, erasureOfName} {
		entry := ledgerEntry{
			Name: record.Name, Route: link.ClassRoute{ID: id, Shard: uint8(floor.DirectoryGroup), LogEpoch: epoch},
			Digest: floor.ComputeUserDigest(id, user), Kind: kind, Listed: recording.AddUser(id, nil, user)[0],
			ClassEpoch: classEpoch,
		}
		if recording.ListsUser(id, recording.SelectForEpoch(*kind.selectList(&record.Recording), classEpoch), user) {
			err = errors.Join(err, g.erasures.addEntry(entry))
		}
	}
	return err
}

func (g *Gateway) newFileReader(ctx context.Context, route link.ClassRoute) redaction.ReadFile {
	return func(file floor.FileID) ([]byte, error) {
		data, err := g.config.Directory.ReadFile(ctx, route, file)
		if errors.Is(err, floorclient.ErrNoFile) {
			return nil, nil
		}
		return data, err
	}
}

// planErasure returns an erasure without chunks if the files of record do not name user. report precedes the call.
func (g *Gateway) planErasure(
	ctx context.Context, record directory.ClassRecord, report *floor.LifecycleReport, user class.UserID,
) (floor.Erasure, error) {
	erasure, err := redaction.PlanErasure(user, g.newFileReader(ctx, record.Route))
	erasure.AuditCount, erasure.Actor, erasure.WasArchived = report.AuditCount, GetActor(ctx), report.IsArchived
	return erasure, err
}

// searchRecorders returns the union of the recorders' findings. isComplete says that each has answered.
func (e *classErasure) searchRecorders(ctx context.Context) (found recording.Findings, isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, recorderErasureTimeout)
	defer cancel()
	var mutex sync.Mutex
	failures := callRecorders(e.recorders, func(node link.NodeID) error {
		findings, err := e.gateway.config.Recorders.SearchUser(ctx, node, e.record.Route.ID, e.user)
		mutex.Lock()
		defer mutex.Unlock()
		found.AddFindings(findings)
		return err
	})
	e.pendingReasons = append(e.pendingReasons, failures...)
	return found, len(failures) == 0
}

// eraseFromRecording adds the student to the recording's settings, which bind every gateway and recorder, if it may have the student.
func (e *classErasure) eraseFromRecording(ctx context.Context, isInFiles bool) (err error) {
	found, isComplete := e.searchRecorders(ctx)
	if found.HasUnknownSpeaker {
		e.pendingReasons = append(e.pendingReasons, reasonUnknownSpeaker)
	}
	if !e.record.Ended {
		// The settings would also remove what the student says in the lesson.
		if found.IsBeyondExclusions || found.IsInViews {
			e.pendingReasons = append(e.pendingReasons, reasonRecordedEarly)
		}
		return nil
	}
	// Until a later request knows, replays omit what may belong to a student who has attended.
	isInContent := found.IsInContent || isInFiles && e.mayMissContent(found, isComplete)
	for (isInContent || found.IsInViews) && !e.record.IsDeleted {
		needsLimit := false
		if e.isRepeated {
			needsLimit, err = e.gateway.needsEpochLimit(ctx, e.record.Route.ID, e.coversEpoch)
			e.addFailure("the recording", err)
			if !needsLimit {
				e.cutoffEpoch = max(e.cutoffEpoch, e.record.Route.LogEpoch)
			}
		}
		changed := e.record
		settings := &changed.Recording
		settings.HiddenUsers = e.addToList(settings.HiddenUsers, needsLimit)
		if isInContent && !settings.IsDeleted {
			settings.ErasedUsers = e.addToList(settings.ErasedUsers, needsLimit)
		}
		switch stored := &e.record.Recording; {
		case len(settings.HiddenUsers) == len(stored.HiddenUsers) && len(settings.ErasedUsers) == len(stored.ErasedUsers):
			e.isErased = e.isErased || found.IsInContent || found.IsInViews
			return nil
		case len(settings.HiddenUsers) > maxHiddenUserCount:
			return fmt.Errorf("%d students are erased from it, which is the limit; delete the class", maxHiddenUserCount)
		}
		settings.Revision++
		// The result lacks the change if another has preceded it.
		if changed, err = e.gateway.config.Directory.SetRecording(ctx, changed); err != nil {
			return err
		}
		e.record = changed
	}
	return nil
}

// coversEpoch reports whether a repeated erasure may remove the student from epoch of the recording. The epoch of the record can name
// the student if a restore has made the class run again, and repeatEntry has found no later visit in its attendance.
func (e *classErasure) coversEpoch(epoch link.LogEpoch) bool {
	id := e.record.Route.ID
	// The recording's settings can still lack an entry of the ledger, because the directory's new log epoch can be seen last.
	isCoveredBy := func(entry ledgerEntry) bool {
		return entry.Kind == erasureOfName && entry.Digest == floor.ComputeUserDigest(id, e.user) && epoch <= entry.ClassEpoch
	}
	return epoch <= e.cutoffEpoch || epoch == e.record.Route.LogEpoch ||
		slices.ContainsFunc(e.gateway.erasures.listClassEntries(id), isCoveredBy)
}

// addToList returns users, a list of the recording's settings, with the student. needsLimit spares the log epochs above cutoffEpoch.
func (e *classErasure) addToList(users []class.UserID, needsLimit bool) []class.UserID {
	id := e.record.Route.ID
	if !needsLimit {
		return recording.AddUser(id, users, e.user)
	} else if recording.ListsUser(id, recording.SelectForEpoch(users, e.cutoffEpoch), e.user) {
		return users
	}
	return append(slices.Clip(users), recording.LimitToEpoch(recording.AddUser(id, nil, e.user)[0], e.cutoffEpoch))
}

// mayMissContent reports whether a replay can have more of the student than the search has found.
func (e *classErasure) mayMissContent(found recording.Findings, isComplete bool) bool {
	return found.HasUnknownSpeaker || !isComplete && e.record.Schedule.IsRecorded
}

// selectLogEpoch returns the current epoch of the shard of route, or else the later of route's and the last confirmed one.
func (g *Gateway) selectLogEpoch(route link.ClassRoute) (epoch link.LogEpoch, isCurrent bool) {
	if epoch, isCurrent = g.getLogEpoch(route.Shard); !isCurrent {
		epoch = max(epoch, route.LogEpoch)
	}
	return epoch, isCurrent
}
