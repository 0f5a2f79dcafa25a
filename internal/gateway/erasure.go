package gateway

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/erasure"
)

// This file connects the HTTP API with package erasure.

const (
	studentPath    = api.StudentsPath + "/{user}"
	undeletionPath = classPath + "/undeletion"

	reasonNoCopies = "most floor nodes have not stored the record of this change, so a restore could undo it"
)

func (g *Gateway) newEraser() *erasure.Eraser {
	return erasure.New(erasure.Config{
		Floor: g.config.Directory, Recorders: g.config.Recorders, QueryNode: g.config.QueryNode, GetLogEpoch: g.getLogEpoch,
		GetCluster: func() *config.Cluster { return g.layout.Load().cluster }, GetTime: g.config.Clock.GetTime,
		HandleChange: func() { g.recordChangeCount.Add(1) }, LedgerDirectory: g.config.LedgerDirectory, Logger: g.config.Logger,
	})
}

func (g *Gateway) eraseStudent(ctx context.Context, request *http.Request) (any, error) {
	defer g.recordChangeCount.Add(1)
	user, userErr := parseUser(request)
	before, beforeErr := parseParameter(request, "before", 32, "the ID of a class")
	if err := errors.Join(userErr, beforeErr); err != nil {
		return nil, err
	}
	selection := erasure.Request{
		User: user, Course: request.URL.Query().Get("course"), Before: class.ID(before), Actor: GetActor(ctx),
		Recorders: g.queryRole(ctx, config.RoleRecorder),
	}
	page, err := g.eraser.EraseStudent(ctx, selection)
	if err == nil && page.NextBefore == 0 {
		orphaned, unchecked := g.findOrphanedRecordings(ctx, selection.Recorders, math.MaxInt)
		page.Pending = append(page.Pending, describeUnreachedRecordings(orphaned, unchecked)...)
		page.Unconfirmed = g.listUnconfirmedReplicas(ctx)
		err = g.eraser.EraseFromOrphans(ctx, selection, orphaned)
	}
	if err != nil {
		return nil, describeListError(err, directory.EndedQuery{Before: selection.Before})
	}
	// The last page covers the tombstones of any earlier page that has erased nothing.
	if page.NextBefore == 0 || len(page.Erased) > 0 {
		copies := g.eraser.CopyTombstones(context.WithoutCancel(ctx))
		page.Unconfirmed = slices.Compact(slices.Sorted(slices.Values(append(page.Unconfirmed, copies.DescribeFailures()...))))
		if !copies.HasMajority {
			page.Pending = append(page.Pending, api.PendingClass{Reason: reasonNoCopies})
		}
	}
	return page, nil
}

// describeUnreachedRecordings takes the results of findOrphanedRecordings.
func describeUnreachedRecordings(orphaned, unchecked []class.ID) (pending []api.PendingClass) {
	for _, id := range orphaned {
		pending = append(pending, api.PendingClass{ClassReference: api.ClassReference{ID: id}, Reason: describeOrphanedRecording(id)})
	}
	for _, id := range unchecked {
		pending = append(pending,
			api.PendingClass{ClassReference: api.ClassReference{ID: id}, Reason: "a recorder has not found the class in floor control yet"})
	}
	return pending
}

// revokeDeletion changes no data. It only keeps the next restore from deleting the class again.
func (g *Gateway) revokeDeletion(ctx context.Context, request *http.Request) (any, error) {
	includesRecording, err := parseFlag(request, "includes_recording")
	if err != nil {
		return nil, err
	}
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	switch isRevoked, err := g.eraser.RevokeDeletions(ctx, record.Route.ID, includesRecording); {
	case err != nil:
		return nil, newUnavailableError(err)
	case !isRevoked && !record.IsDeleted && (!includesRecording || !record.Recording.IsDeleted):
		return nil, newError(http.StatusConflict, api.CodeRefused, "class %q with ID %d is not deleted", record.Name, record.Route.ID)
	}
	if copies := g.eraser.CopyTombstones(ctx); !copies.HasMajority {
		return nil, newError(http.StatusServiceUnavailable, api.CodeUnavailable, "%s; repeat the request: %s", reasonNoCopies,
			errors.Join(copies.Failures...))
	}
	return struct{}{}, nil
}

// readStudentFile is readFile for a file that names students. The reply must omit those for whom isErased is true.
func (g *Gateway) readStudentFile(
	ctx context.Context, record directory.ClassRecord, file floor.FileID, description string,
) (data []byte, isErased func(class.UserID) bool, err error) {
	isErased, err = g.eraser.GuardRead(ctx, &record, func() (err error) {
		data, err = g.readFile(ctx, record, file, description)
		return err
	})
	if errors.Is(err, erasure.ErrPending) {
		err = newError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"an erasure from class %q is pending after a restore of floor control; repeat the request", record.Name)
	}
	return data, isErased, err
}
