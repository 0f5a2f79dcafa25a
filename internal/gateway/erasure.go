package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/redaction"
)

// This file erases one student from all classes. No index leads from a student to classes, so it searches each.

const (
	studentPath = api.StudentsPath + "/{user}"
	// A request starts no further batch of erasureBatchLength classes after erasureDuration. erasureTimeout covers the largest classes.
	erasureDuration    = 2 * time.Second
	erasureTimeout     = 2 * time.Minute
	erasureBatchLength = 8
	// minErasureAge is the time after its end from which a class is archived for an erasure. It covers the last reports of visits.
	minErasureAge = 2 * attendance.MaxReportDelay
)

// erasureOutcome is what an erasure has done in one class.
type erasureOutcome uint8

const (
	studentAbsent erasureOutcome = iota
	studentErased
	studentPending
)

func (g *Gateway) eraseStudent(ctx context.Context, request *http.Request) (any, error) {
	defer g.recordChangeCount.Add(1)
	user, userErr := parseUser(request)
	before, beforeErr := parseParameter(request, "before", 32, "the ID of a class")
	if err := errors.Join(userErr, beforeErr); err != nil {
		return nil, err
	}
	query := directory.EndedQuery{Before: class.ID(before), Filter: directory.Filter{Course: request.URL.Query().Get("course")}}
	query.IncludesRunning = true
	records, err := g.config.Directory.ListEndedClasses(ctx, query)
	if err != nil {
		return nil, describeListError(err, query)
	}
	page, startedAt := api.ErasurePage{Erased: []api.ClassReference{}, Pending: []api.ClassReference{}}, time.Now()
	for batch := range slices.Chunk(records, erasureBatchLength) {
		if time.Since(startedAt) > erasureDuration {
			return page, nil
		}
		if err := g.eraseFromClasses(ctx, batch, user, &page); err != nil {
			return nil, err
		}
		page.NextBefore = batch[len(batch)-1].Route.ID
	}
	if len(records) < directory.EndedPageLength {
		page.NextBefore = 0
	}
	return page, nil
}

func (g *Gateway) eraseFromClasses(ctx context.Context, records []directory.ClassRecord, user class.UserID, page *api.ErasurePage) error {
	var erasures errgroup.Group
	outcomes := make([]erasureOutcome, len(records))
	for index, record := range records {
		erasures.Go(func() (err error) {
			outcomes[index], err = g.eraseFromClass(ctx, record, user)
			return err
		})
	}
	err := erasures.Wait()
	for index, record := range records {
		switch reference := (api.ClassReference{Name: record.Name, ID: record.Route.ID}); outcomes[index] {
		case studentErased:
			page.Erased = append(page.Erased, reference)
		case studentPending:
			page.Pending = append(page.Pending, reference)
		case studentAbsent:
		}
	}
	return err
}

// eraseFromClass changes the recording before the files. Only the files show that the recording's events may name the student, so a
// request that fails in between can be repeated.
func (g *Gateway) eraseFromClass(ctx context.Context, record directory.ClassRecord, user class.UserID) (erasureOutcome, error) {
	if record.IsDeleted || !record.MayHaveRun() {
		return studentAbsent, nil
	}
	for outcome := studentAbsent; ; {
		erasure, hasEnded, err := g.planErasure(ctx, record, user)
		if err != nil {
			return outcome, newUnavailableError(err)
		}
		isInFiles := len(erasure.Chunks) > 0
		isInRecording, err := g.isInRecording(ctx, &record, user, isInFiles)
		switch {
		case err != nil || !isInFiles && !isInRecording:
			return outcome, err
		case !erasure.WasArchived && (!hasEnded || !record.Ended ||
			time.Since(convertUnixSeconds(record.EndUnixSeconds)) < minErasureAge):
			return studentPending, nil
		case isInRecording:
			record, err = g.eraseFromRecording(ctx, record, user)
		default:
			err = g.commitErasure(ctx, record, erasure)
		}
		if err != nil {
			return outcome, err
		}
		outcome = studentErased
	}
}

// commitErasure takes a refusal for no error, because the caller reads the files again in either case.
func (g *Gateway) commitErasure(ctx context.Context, record directory.ClassRecord, erasure floor.Erasure) error {
	if err := g.config.Directory.CommitErasure(ctx, record.Route, erasure); err != nil && !errors.Is(err, floorclient.ErrRefused) {
		return newUnavailableError(err)
	}
	return nil
}

// planErasure returns an erasure without chunks if the files of record do not name user, and whether the class has ended in its shard.
func (g *Gateway) planErasure(
	ctx context.Context, record directory.ClassRecord, user class.UserID,
) (erasure floor.Erasure, hasEnded bool, err error) {
	report, err := g.config.Directory.ReadLifecycle(ctx, record.Route)
	if err != nil {
		return erasure, false, err
	}
	erasure, err = redaction.PlanErasure(user, func(file floor.FileID) ([]byte, error) {
		data, err := g.config.Directory.ReadFile(ctx, record.Route, file)
		if errors.Is(err, floorclient.ErrNoFile) {
			return nil, nil
		}
		return data, err
	})
	erasure.AuditCount, erasure.Actor, erasure.WasArchived = report.AuditCount, GetActor(ctx), report.IsArchived
	return erasure, report.HasEnded, err
}

// isInRecording reports whether the recording of record may still show user. It needs every recorder, because each can have other views.
func (g *Gateway) isInRecording(ctx context.Context, record *directory.ClassRecord, user class.UserID, hasAttended bool) (bool, error) {
	if !record.Schedule.IsRecorded || slices.Contains(record.Recording.HiddenUsers, user) {
		return false, nil
	} else if hasAttended {
		return true, nil
	}
	views, isComplete := g.getLibrary().SumViews(ctx, record.Route.ID)
	if _, hasViewed := views[user]; hasViewed || isComplete {
		return hasViewed, nil
	}
	return false, newError(http.StatusServiceUnavailable, api.CodeUnavailable, "a recorder did not answer; repeat the request")
}

// eraseFromRecording returns the newest record, which lacks the change if another has preceded it.
func (g *Gateway) eraseFromRecording(ctx context.Context, record directory.ClassRecord, user class.UserID) (directory.ClassRecord, error) {
	settings := &record.Recording
	if len(settings.HiddenUsers) == maxHiddenUserCount {
		return record, newError(http.StatusConflict, api.CodeRefused,
			"%d students are erased from class %q with ID %d, which is the limit; delete the class", maxHiddenUserCount, record.Name,
			record.Route.ID)
	}
	settings.Revision, settings.HiddenUsers = settings.Revision+1, append(slices.Clip(settings.HiddenUsers), user)
	isSpeaker, err := g.getLibrary().HasSpeaker(ctx, &record, user)
	if err != nil && !settings.IsDeleted {
		return record, convertReplayError(err)
	}
	if isSpeaker && !slices.Contains(settings.ErasedUsers, user) {
		settings.ErasedUsers = append(slices.Clip(settings.ErasedUsers), user)
	}
	if record, err = g.config.Directory.SetRecording(ctx, record); err != nil {
		return record, newUnavailableError(err)
	}
	return record, nil
}
