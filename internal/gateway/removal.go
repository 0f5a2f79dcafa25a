package gateway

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
	"zuhra.academy/classroom/internal/gateway/replay"
)

// This file finds the stores that have not confirmed an erasure or a deletion.

const (
	// confirmationTimeout bounds the wait of a deletion's reply for the recorders, including the query for a silent one.
	confirmationTimeout = queryTimeout + time.Second
	// maxRemovalSeconds exceeds a recorder's timeout of one attempt.
	maxRemovalSeconds = 60
	// maxOrphanCheckCount bounds the lookups of orphaned recordings for one status.
	maxOrphanCheckCount = 16
)

func (g *Gateway) queryRole(ctx context.Context, role config.Role) []api.NodeStatus {
	return g.queryNodes(ctx, g.layout.Load().cluster, status.Query{}, role)
}

// listUnconfirmedReplicas describes the floor nodes that may lack a committed removal.
func (g *Gateway) listUnconfirmedReplicas(ctx context.Context) (unconfirmed []string) {
	nodes := g.queryRole(ctx, config.RoleFloor)
	markLaggingReplicas(nodes)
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

// confirmRemoval gives a successful deletion the reply api.Removal. isInFloor says that floor nodes store some of the deleted data.
func (g *Gateway) confirmRemoval(remove apiHandler, isInFloor bool) apiHandler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		if _, err := remove(ctx, request); err != nil {
			return nil, err
		}
		// The removal is committed, so the request can no longer fail.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), confirmationTimeout)
		defer cancel()
		var replicas []string
		var copies erasure.Copies
		var queries sync.WaitGroup
		queries.Go(func() { copies = g.eraser.CopyTombstones(ctx) })
		if isInFloor {
			queries.Go(func() { replicas = g.listUnconfirmedReplicas(ctx) })
		}
		unconfirmed := []string{"floor control did not answer, so no recorder has confirmed"}
		if record, err := g.findReportedClass(ctx, request); err == nil {
			unconfirmed = g.eraser.WaitForRecorders(ctx, g.queryRole(ctx, config.RoleRecorder), &record)
		}
		queries.Wait()
		unconfirmed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(unconfirmed, replicas, copies.DescribeFailures()))))
		if !copies.HasMajority {
			unconfirmed = append(unconfirmed, reasonNoCopies)
		}
		return api.Removal{Unconfirmed: unconfirmed}, nil
	}
}

// findOrphanedRecordings returns the classes that recorders store and the directory lacks, as after the restore of an earlier backup.
// unchecked holds those that may be orphaned too, because it looks up at most maxCount.
func (g *Gateway) findOrphanedRecordings(ctx context.Context, nodes []api.NodeStatus, maxCount int) (orphaned, unchecked []class.ID) {
	isUnknown := map[class.ID]bool{}
	for _, node := range nodes {
		for _, id := range getRecorder(node).UnknownClasses {
			isUnknown[id] = true
		}
	}
	for _, running := range g.classes.getSnapshot().classes {
		delete(isUnknown, running.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for index, id := range slices.Sorted(maps.Keys(isUnknown)) {
		if index >= maxCount || ctx.Err() != nil {
			unchecked = append(unchecked, id)
			continue
		}
		_, err := g.config.Directory.ListEndedClasses(ctx, directory.EndedQuery{Before: id})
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

func (g *Gateway) findRemovalProblems(ctx context.Context, nodes []api.NodeStatus) (problems []string) {
	for _, node := range nodes {
		for _, removal := range getRecorder(node).PendingRemovals {
			if removal.Error != "" || removal.AgeSeconds > maxRemovalSeconds {
				problems = append(problems, fmt.Sprintf("%s has not removed erased or deleted data of class ID %d, since %d s: %s",
					node.Name, removal.Class, removal.AgeSeconds, cmp.Or(removal.Error, replay.ErrRemovalUnfinished.Error())))
			}
		}
	}
	orphaned, _ := g.findOrphanedRecordings(ctx, nodes, maxOrphanCheckCount)
	for _, id := range orphaned {
		problems = append(problems, describeOrphanedRecording(id))
	}
	if failure := g.retentionFailure.Load(); failure != nil {
		problems = append(problems, fmt.Sprintf("%s cannot delete the classes past retention_days: %s", g.config.Self.Name, *failure))
	}
	return append(problems, g.eraser.ListProblems()...)
}
