package replay

import (
	"context"
	"errors"
	"time"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// removalPollInterval separates the queries whether a recorder has finished a removal.
const removalPollInterval = 50 * time.Millisecond

// ErrRemovalUnfinished reports a removal that has neither succeeded nor failed so far.
var ErrRemovalUnfinished = errors.New("the removal is unfinished")

// queryNode waits for node until ctx ends.
func (r *Recorders) queryNode(ctx context.Context, node link.NodeID, query recording.Query) (recording.Reply, error) {
	replies, _, err := r.queryNodes(ctx, []link.NodeID{node}, 0, func(link.NodeID) recording.Query { return query })
	if err != nil {
		return recording.Reply{}, err
	}
	return replies[0].Reply, nil
}

// SearchUser returns what the recorder node stores of user in a class.
func (r *Recorders) SearchUser(ctx context.Context, node link.NodeID, id class.ID, user class.UserID) (recording.Findings, error) {
	reply, err := r.queryNode(ctx, node, recording.Query{Kind: recording.QuerySearch, Class: id, User: user})
	return reply.Findings, err
}

// WaitForRemoval returns nil once the recorder node stores nothing that record erases or deletes.
func (r *Recorders) WaitForRemoval(ctx context.Context, node link.NodeID, record *floordirectory.ClassRecord) error {
	settings := &record.Recording
	query := recording.Query{Kind: recording.QueryRemoval, Class: record.Route.ID, Removal: recording.Removal{
		Revision: settings.Revision, IsClassDeleted: record.IsDeleted, IsRecordingDeleted: settings.IsDeleted,
		ErasedUsers: settings.ErasedUsers, HiddenUsers: settings.HiddenUsers,
	}}
	for ; ; time.Sleep(removalPollInterval) {
		if reply, err := r.queryNode(ctx, node, query); reply.IsRemoved {
			return nil
		} else if ctx.Err() != nil {
			return ErrRemovalUnfinished
		} else if err != nil {
			return err
		}
	}
}
