package erasure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/tombstone"
	"zuhra.academy/classroom/internal/link"
)

// This file makes the tombstones of the directory, of this gateway's memory and of every Copy equal.

// queryTimeout bounds one query of a node.
const queryTimeout = 2 * time.Second

var errMerging = errors.New("floor control is merging the erasures and deletions after a restore")

// exchange sends one request to the directory or to a Copy.
type exchange func(tombstone.Request) (tombstone.Reply, error)

// reconcile gives this gateway all tombstones of a peer, and the peer all of this gateway's. It returns the peer's first reply.
func (e *Eraser) reconcile(send exchange) (first tombstone.Reply, err error) {
	first, err = send(tombstone.Request{})
	var lastID tombstone.ID
	e.runLocked(func() { lastID = e.tombstones.GetLastID() })
	// Two sets mostly differ only in their newest tombstones.
	reply := first
	for _, after := range slices.Compact([]tombstone.ID{min(lastID, first.LastID), 0}) {
		var isEqual bool
		if e.runLocked(func() { isEqual = e.tombstones.GetDigest() == reply.Digest }); isEqual || err != nil {
			break
		}
		reply, err = e.transferAfter(send, after)
	}
	return first, err
}

// transferAfter reconciles the tombstones that follow after, and returns the peer's last reply. An undeletion has a higher ID than its
// deletion. So the gateway takes the peer's tombstones all at once and sends its own in descending order, and no interrupted transfer
// leaves a revoked deletion in force.
func (e *Eraser) transferAfter(send exchange, after tombstone.ID) (reply tombstone.Reply, err error) {
	var received []*tombstone.Tombstone
	isReceived := map[tombstone.ID]bool{}
	for request := (tombstone.Request{ReadsPage: true, After: after}); ; {
		if reply, err = send(request); err != nil {
			return reply, err
		}
		for _, t := range reply.Page {
			received, isReceived[t.ID], request.After = append(received, t), true, t.ID
		}
		if len(reply.Page) == 0 || request.After >= reply.LastID {
			break
		}
	}
	var missing []*tombstone.Tombstone
	e.runLocked(func() {
		e.tombstones.Add(received...)
		missing = slices.Clone(e.tombstones.ListAfter(after))
	})
	missing = slices.DeleteFunc(missing, func(t *tombstone.Tombstone) bool { return isReceived[t.ID] })
	slices.Reverse(missing)
	for len(missing) > 0 && err == nil {
		page := tombstone.TakePage(missing)
		reply, err = send(tombstone.Request{Added: page})
		missing = missing[len(page):]
	}
	return reply, err
}

// loadTombstones reconciles with the directory, and returns its log epoch, also with errMerging.
func (e *Eraser) loadTombstones(ctx context.Context) (directoryEpoch link.LogEpoch, err error) {
	loaded := map[uint8]link.LogEpoch{}
	for shard, epoch := range e.listShardEpochs() {
		loaded[uint8(shard)] = epoch
	}
	var isImported bool
	e.runLocked(func() { isImported = e.isImported })
	var epochs []link.LogEpoch
	reply, err := e.reconcile(func(request tombstone.Request) (tombstone.Reply, error) {
		command := directory.Command{Operation: directory.OperationExchangeTombstones, Tombstones: request}
		result, err := e.config.Floor.RunCommand(ctx, command)
		epochs = append(epochs, result.LogEpoch)
		return result.Tombstones, err
	})
	switch {
	case err != nil:
		return 0, err
	case !reply.IsComplete || len(slices.Compact(slices.Clone(epochs))) > 1:
		// If a rollback has interrupted the transfer, the first epoch is outdated and completes no merge.
		return epochs[0], errMerging
	case isImported:
		e.runLocked(func() { e.loadedEpochs = loaded })
	}
	return epochs[0], nil
}

func (e *Eraser) newNodeExchange(ctx context.Context, node *config.Node) exchange {
	return func(request tombstone.Request) (reply tombstone.Reply, _ error) {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		query := status.Query{Tombstones: &status.TombstoneMessage{Body: floor.EncodeBody(&request)}}
		switch report, err := e.config.QueryNode(ctx, node.ID, query); {
		case err != nil || report.Tombstones == nil:
			return reply, silentNodeError(node.Name)
		case report.Tombstones.Error != "":
			return reply, fmt.Errorf("%s cannot store the record of erasures and deletions: %s", node.Name, report.Tombstones.Error)
		default:
			err = floor.DecodeBody(report.Tombstones.Body, &reply)
			if err == nil && slices.Contains(reply.Page, nil) {
				err = fmt.Errorf("%s has sent a null tombstone", node.Name)
			}
			return reply, err
		}
	}
}

// silentNodeError has the name of a node that does not answer.
type silentNodeError string

func (e silentNodeError) Error() string { return string(e) + " does not answer" }

// Copies is the result of one reconciliation with every Copy.
type Copies struct {
	// Failures has an error for each node that may lack tombstones, or have further ones.
	Failures []error
	// HasMajority says that most of the directory's floor nodes have complete copies with every tombstone. Any two majorities share a node,
	// so a later merge that has read one has these tombstones.
	HasMajority bool
}

// DescribeFailures returns the text of each of c.Failures.
func (c *Copies) DescribeFailures() (texts []string) {
	for _, err := range c.Failures {
		texts = append(texts, err.Error())
	}
	return texts
}

// reconcileCopies asks every floor node and gateway. isComplete says that this gateway has all acknowledged tombstones.
func (e *Eraser) reconcileCopies(ctx context.Context, isComplete bool) (copies Copies) {
	cluster := e.config.GetCluster()
	nodes := slices.Concat(cluster.GetNodes(config.RoleFloor), cluster.GetNodes(config.RoleGateway))
	replies, errs := make([]tombstone.Reply, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			send := e.newNodeExchange(ctx, node)
			replies[index], errs[index] = e.reconcile(send)
			if errs[index] == nil && isComplete && !replies[index].IsComplete {
				replies[index], errs[index] = send(tombstone.Request{IsComplete: true})
			}
		})
	}
	calls.Wait()
	completeCount := 0
	for index, node := range nodes {
		if errs[index] != nil {
			copies.Failures = append(copies.Failures, errs[index])
		} else if replies[index].IsComplete && slices.Contains(cluster.Floor.Directory, node.ID) {
			completeCount++
		}
	}
	copies.HasMajority = 2*completeCount > len(cluster.Floor.Directory)
	return copies
}

// CopyTombstones copies the directory's tombstones to the nodes' disks. It precedes the reply to every erasure and deletion.
func (e *Eraser) CopyTombstones(ctx context.Context) Copies {
	if _, err := e.loadTombstones(ctx); err != nil {
		return Copies{Failures: []error{fmt.Errorf("no node has confirmed its record of erasures and deletions: %w", err)}}
	}
	return e.reconcileCopies(ctx, true)
}

// synchronize gives the directory and every Copy that answers the union of their tombstones. After a rollback it completes the merge,
// once it has read a majority of complete copies, or else every copy. completesAnyway also does so without a rollback, which gives the
// deletions from before disk format 10 their tombstones.
func (e *Eraser) synchronize(ctx context.Context, completesAnyway bool) error {
	epoch, err := e.loadTombstones(ctx)
	isMerging := errors.Is(err, errMerging)
	if err != nil && !isMerging {
		return err
	}
	var digest uint64
	e.runLocked(func() { digest = e.tombstones.GetDigest() })
	copies := e.reconcileCopies(ctx, !isMerging)
	isBlocked := isMerging && !copies.HasMajority && len(copies.Failures) > 0
	var hasGrown bool
	e.runLocked(func() {
		hasGrown, e.copyProblems = e.tombstones.GetDigest() != digest, describeProblems(copies, isBlocked)
	})
	switch {
	case isBlocked:
		return errMerging
	case !isMerging && !completesAnyway && !hasGrown:
		return nil
	}
	if _, err := e.loadTombstones(ctx); err != nil && !errors.Is(err, errMerging) {
		return err
	}
	if _, err := e.config.Floor.RunCommand(ctx, directory.NewMergeCompletion(epoch)); err != nil {
		return err
	}
	e.config.HandleChange()
	if _, err = e.loadTombstones(ctx); err == nil {
		e.reconcileCopies(ctx, true)
	}
	return err
}

// describeProblems omits a silent node unless it blocks the merge, because the cluster's status names such a node anyway.
func describeProblems(copies Copies, isBlocked bool) (problems []string) {
	if isBlocked {
		return []string{fmt.Sprintf("after a restore, floor control serves no report or recording and continues no class until it has "+
			"read every node's record of erasures and deletions, but %s; start each such node, or remove it from the cluster file",
			strings.Join(copies.DescribeFailures(), ", and "))}
	}
	for _, err := range copies.Failures {
		if _, isSilent := errors.AsType[silentNodeError](err); !isSilent {
			problems = append(problems, err.Error())
		}
	}
	return problems
}

// ListProblems describes what keeps the tombstones from being merged, imported or stored.
func (e *Eraser) ListProblems() (problems []string) {
	e.runLocked(func() {
		problems = slices.Clone(e.copyProblems)
		if e.importProblem != "" {
			problems = append(problems, e.importProblem)
		}
	})
	return problems
}
