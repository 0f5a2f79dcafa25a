package removal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/erasure"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/store"
)

// This file finds the stores that have not confirmed an erasure or a deletion.

const (
	// confirmationTimeout bounds the wait of a deletion's reply for the recorders, including the query for a silent one.
	confirmationTimeout = fleet.QueryTimeout + time.Second
	// maxRemovalSeconds exceeds a recorder's timeout of one attempt.
	maxRemovalSeconds = 60
	// maxOrphanCheckCount bounds the lookups of orphaned recordings for one status.
	maxOrphanCheckCount = 16
)

// listUnconfirmedReplicas describes the floor nodes that may lack a committed removal.
func (s *Service) listUnconfirmedReplicas(ctx context.Context) (unconfirmed []string) {
	nodes := s.fleet.QueryRole(ctx, config.RoleFloor)
	fleet.MarkLaggingReplicas(nodes)
	for _, node := range nodes {
		if node.Report == nil {
			unconfirmed = append(unconfirmed, node.Name+" does not answer")
			continue
		}
		if slices.ContainsFunc(node.Report.Replicas, func(replica status.Replica) bool { return !replica.IsServing }) {
			unconfirmed = append(unconfirmed, node.Name+" has not caught up")
		}
		for _, path := range node.Report.DamagedStores {
			unconfirmed = append(unconfirmed, fmt.Sprintf("%s keeps the damaged store %s until you remove it", node.Name, path))
		}
	}
	return unconfirmed
}

// ConfirmRemoval gives a successful deletion the reply api.Removal. isInFloor says that it deletes a whole class, of which floor nodes
// and gateways store parts.
func (s *Service) ConfirmRemoval(remove httpapi.Handler, isInFloor bool) httpapi.Handler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		if _, err := remove(ctx, request); err != nil {
			return nil, err
		}
		// The removal is committed, so the request can no longer fail.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), confirmationTimeout)
		defer cancel()
		var replicas, gateways []string
		var copies erasure.Copies
		var queries sync.WaitGroup
		queries.Go(func() { copies = s.store.Eraser.CopyTombstones(ctx) })
		if isInFloor {
			queries.Go(func() { replicas = s.listUnconfirmedReplicas(ctx) })
			queries.Go(func() { gateways = s.quality.ConfirmRemovals(ctx) })
		}
		unconfirmed := []string{"floor control did not answer, so no recorder has confirmed"}
		if record, err := s.store.FindReportedClass(ctx, request); err == nil {
			unconfirmed = s.store.Eraser.WaitForRecorders(ctx, s.fleet.QueryRole(ctx, config.RoleRecorder), &record)
		}
		queries.Wait()
		unconfirmed = slices.Concat(unconfirmed, replicas, gateways, copies.DescribeFailures())
		unconfirmed = slices.Compact(slices.Sorted(slices.Values(unconfirmed)))
		if !copies.HasMajority {
			unconfirmed = append(unconfirmed, reasonNoCopies)
		}
		return api.Removal{Unconfirmed: unconfirmed}, nil
	}
}

// findOrphanedRecordings returns the classes that recorders store and the directory lacks, as after the restore of an earlier backup.
// unchecked holds those that may be orphaned too, because it looks up at most maxCount.
func (s *Service) findOrphanedRecordings(ctx context.Context, nodes []api.NodeStatus, maxCount int) (orphaned, unchecked []class.ID) {
	isUnknown := map[class.ID]bool{}
	for _, node := range nodes {
		for _, id := range fleet.GetRecorder(node).UnknownClasses {
			isUnknown[id] = true
		}
	}
	for _, running := range s.store.Classes.GetSnapshot().Classes {
		delete(isUnknown, running.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, fleet.QueryTimeout)
	defer cancel()
	for index, id := range slices.Sorted(maps.Keys(isUnknown)) {
		if index >= maxCount || ctx.Err() != nil {
			unchecked = append(unchecked, id)
			continue
		}
		_, err := s.store.Directory.ListEndedClasses(ctx, directory.EndedQuery{Before: id})
		if errors.Is(err, floorclient.ErrClassNotFound) {
			orphaned = append(orphaned, id)
		} else if err != nil {
			unchecked = append(unchecked, id)
		}
	}
	return orphaned, unchecked
}

func describeOrphanedRecording(id class.ID) string {
	return fmt.Sprintf("floor control lacks class ID %d, so no erasure or deletion reaches its recording; "+
		"remove the directory %d from every recorder while they are stopped, or from the bucket", id, id)
}

// FindRemovalProblems describes the erasures and deletions that are overdue, or that cannot reach a recording.
func (s *Service) FindRemovalProblems(ctx context.Context, nodes []api.NodeStatus) (problems []string) {
	for _, node := range nodes {
		for _, removal := range fleet.GetRecorder(node).PendingRemovals {
			if removal.Error != "" || removal.AgeSeconds > maxRemovalSeconds {
				problems = append(problems, fmt.Sprintf("%s has not removed erased or deleted data of class ID %d, since %d s: %s",
					node.Name, removal.Class, removal.AgeSeconds, cmp.Or(removal.Error, replay.ErrRemovalUnfinished.Error())))
			}
		}
	}
	orphaned, _ := s.findOrphanedRecordings(ctx, nodes, maxOrphanCheckCount)
	for _, id := range orphaned {
		problems = append(problems, describeOrphanedRecording(id))
	}
	if failure := s.retentionFailure.Load(); failure != nil {
		problems = append(problems, fmt.Sprintf("%s cannot delete the classes past retention_days: %s", s.fleet.Self.Name, *failure))
	}
	return append(problems, s.store.Eraser.ListProblems()...)
}

// DeleteAttendance deletes an ended class with its slides, board and reports.
func (s *Service) DeleteAttendance(ctx context.Context, request *http.Request) (any, error) {
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := s.store.CheckSelection(ctx, request, record); err != nil {
		return nil, err
	}
	if err := s.store.CheckNoPendingCopy(ctx, record); err != nil {
		return nil, err
	}
	if err = s.milestones.CommitStartMilestone(ctx, record); err == nil {
		err = s.store.Directory.DeleteClass(ctx, record)
	}
	if errors.Is(err, store.ErrRefused) {
		return nil, httpapi.NewError(http.StatusConflict, api.CodeRefused, "class %q is running; end it before deleting its attendance",
			record.Name)
	} else if err != nil {
		return nil, httpapi.NewUnavailableError(err)
	}
	return struct{}{}, nil
}
