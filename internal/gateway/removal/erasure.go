package removal

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

// This file connects the HTTP API with package erasure.

const (
	reasonNoCopies = "most floor nodes have not stored the record of this change, so a restore could undo it"
	reasonMeasured = "a gateway keeps the student's quality records until the class has ended"
)

// EraseStudent erases a student from one page of classes, and lists the classes and stores that are still pending.
func (s *Service) EraseStudent(ctx context.Context, request *http.Request) (any, error) {
	defer s.store.InvalidateRecords()
	user, userErr := httpapi.ParseUser(request)
	before, beforeErr := httpapi.ParseParameter(request, "before", 32, "the ID of a class")
	if err := errors.Join(userErr, beforeErr); err != nil {
		return nil, err
	}
	selection := erasure.Request{
		User: user, Course: request.URL.Query().Get("course"), Before: class.ID(before), Actor: httpapi.GetActor(ctx),
		Recorders: s.fleet.QueryRole(ctx, config.RoleRecorder),
	}
	// A student who has never reached a relay is in no other store. Gateways apply the tombstone by themselves, so this comes first.
	var measured []api.ClassReference
	if before == 0 {
		measured = s.quality.FindClasses(ctx, user, selection.Course)
	}
	page, err := s.store.Eraser.EraseStudent(ctx, selection)
	if err == nil && page.NextBefore == 0 {
		orphaned, unchecked := s.findOrphanedRecordings(ctx, selection.Recorders, math.MaxInt)
		page.Pending = append(page.Pending, describeUnreachedRecordings(orphaned, unchecked)...)
		page.Unconfirmed = s.listUnconfirmedReplicas(ctx)
		err = s.store.Eraser.EraseFromOrphans(ctx, selection, orphaned)
	}
	if err != nil {
		return nil, store.DescribeListError(err, directory.EndedQuery{Before: selection.Before})
	}
	if before == 0 || page.NextBefore == 0 {
		s.eraseQualityRecords(ctx, &selection, measured, &page)
	}
	// The last page covers the tombstones of any earlier page that has erased nothing.
	if page.NextBefore == 0 || len(page.Erased) > 0 {
		copies := s.store.Eraser.CopyTombstones(context.WithoutCancel(ctx))
		page.Unconfirmed = slices.Compact(slices.Sorted(slices.Values(append(page.Unconfirmed, copies.DescribeFailures()...))))
		if !copies.HasMajority {
			page.Pending = append(page.Pending, api.PendingClass{Reason: reasonNoCopies})
		}
	}
	return page, nil
}

// eraseQualityRecords waits for the gateways to apply the erasure of request. measured has the classes that had records of the student
// before. It adds each to page, as erased or as pending.
func (s *Service) eraseQualityRecords(ctx context.Context, request *erasure.Request, measured []api.ClassReference, page *api.ErasurePage) {
	page.Unconfirmed = append(page.Unconfirmed, s.quality.ConfirmRemovals(ctx)...)
	if len(measured) == 0 {
		return
	}
	remaining := s.quality.FindClasses(ctx, request.User, request.Course)
	for _, reference := range measured {
		switch {
		case slices.ContainsFunc(page.Pending, func(pending api.PendingClass) bool { return pending.ID == reference.ID }):
		case slices.Contains(remaining, reference):
			page.Pending = append(page.Pending, api.PendingClass{ClassReference: reference, Reason: reasonMeasured})
		case !slices.Contains(page.Erased, reference):
			page.Erased = append(page.Erased, reference)
		}
	}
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

// RevokeDeletion changes no data. It only keeps the next restore from deleting the class again.
func (s *Service) RevokeDeletion(ctx context.Context, request *http.Request) (any, error) {
	includesRecording, err := httpapi.ParseFlag(request, "includes_recording")
	if err != nil {
		return nil, err
	}
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	switch isRevoked, err := s.store.Eraser.RevokeDeletions(ctx, record.Route.ID, includesRecording); {
	case err != nil:
		return nil, httpapi.NewUnavailableError(err)
	case !isRevoked && !record.IsDeleted && (!includesRecording || !record.Recording.IsDeleted):
		return nil, httpapi.NewError(http.StatusConflict, api.CodeRefused,
			"class %q with ID %d is not deleted", record.Name, record.Route.ID)
	}
	if copies := s.store.Eraser.CopyTombstones(ctx); !copies.HasMajority {
		return nil, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable, "%s; repeat the request: %s", reasonNoCopies,
			errors.Join(copies.Failures...))
	}
	return struct{}{}, nil
}
