package store

import (
	"context"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/link"
)

// successorTimeout bounds the wait of a request for the successor of a class that a rollback has interrupted.
const successorTimeout = 3 * time.Second

// GetLogEpoch returns the newest known epoch of shard, and whether a leader has recently confirmed it.
func (s *Store) GetLogEpoch(shard uint8) (epoch link.LogEpoch, isCurrent bool) {
	if s.GetConfirmedEpoch == nil {
		return 0, true
	}
	return s.GetConfirmedEpoch(shard)
}

// WaitForSuccessor returns running or, if a rollback has interrupted that class, its successor once people can use it. No ticket is
// therefore issued for a class in another log epoch than its own.
func (s *Store) WaitForSuccessor(ctx context.Context, running api.Class) (api.Class, error) {
	if !s.Successions.IsPending(&running) {
		return running, nil
	}
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	for {
		classes, err := s.Classes.RefreshClasses(ctx)
		switch current, exists := classes[running.Name]; {
		case err != nil:
			return api.Class{}, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
				"class %q is getting a new ID after a restore of floor control; repeat the request", running.Name)
		case !exists:
			return api.Class{}, NewClassNotFoundError(running.Name)
		case !s.Successions.IsPending(&current):
			return current, nil
		}
	}
}

// WaitForInheritance keeps a read of the class of record from seeing a partial copy of its predecessor.
func (s *Store) WaitForInheritance(ctx context.Context, record directory.ClassRecord) (err error) {
	if record.Succession.SourceID != 0 && !record.Ended {
		_, err = s.WaitForSuccessor(ctx, ConvertRecord(record))
	}
	return err
}

// CheckNoPendingCopy returns a 409 error while a successor inherits the content of the class of record. The log entry that ends a class
// also adds its successor, so no copy can begin after the check.
func (s *Store) CheckNoPendingCopy(ctx context.Context, record directory.ClassRecord) error {
	if record.Succession.SuccessorID == 0 {
		return nil
	}
	newest, err := s.LookUpRecord(ctx, record.Name, 0)
	if err == nil && !newest.Ended && newest.Succession.SourceID == record.Route.ID {
		err = httpapi.NewError(http.StatusConflict, api.CodeRefused,
			"class %q with ID %d is being copied to its successor %d; repeat the request",
			record.Name, record.Route.ID, newest.Route.ID)
	}
	return err
}
