package join

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

const (
	// stampTimeout lets the last of three cores start the class clock and claim an epoch.
	stampTimeout      = 4 * time.Second
	stampPollInterval = 50 * time.Millisecond
)

// stampReads keeps one read of each class in flight, because a read is a log entry. It is safe for concurrent use.
type stampReads struct {
	group singleflight.Group
	count atomic.Uint64
}

// stampRead is the result of the read that raised stampReads.count to sequence.
type stampRead struct {
	floor.LifecycleReport
	sequence uint64
}

func (s *Service) readStamps(ctx context.Context, running api.Class) (stampRead, error) {
	results := s.stampReads.group.DoChan(fmt.Sprint(running.ID), func() (any, error) {
		sequence := s.stampReads.count.Add(1)
		report, err := s.store.ReadLifecycle(context.WithoutCancel(ctx), running)
		return stampRead{report, sequence}, err
	})
	select {
	case result := <-results:
		read, _ := result.Val.(stampRead)
		return read, result.Err
	case <-ctx.Done():
		return stampRead{}, ctx.Err()
	}
}

// waitForStamps returns once the committed events of running have final stamps, without which no node enforces them, or
// after stampTimeout. The events are durable either way.
func (s *Service) waitForStamps(ctx context.Context, running api.Class) {
	ctx, cancel := context.WithTimeout(ctx, stampTimeout)
	defer cancel()
	var index class.EventIndex
	// The reads through staleSequence may precede the caller's commit.
	staleSequence := s.stampReads.count.Load()
	for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, stampPollInterval) {
		report, err := s.readStamps(ctx, running)
		if report.sequence <= staleSequence {
			continue
		}
		if index = cmp.Or(index, report.Index); err == nil && (report.FinalIndex >= index || report.HasEnded) {
			return
		}
		time.Sleep(delay)
	}
}

// NewExclusionHandler returns the handler that removes, bans or unbans a student, as kind says. It answers once nodes enforce that.
func (s *Service) NewExclusionHandler(kind class.RequestKind) httpapi.Handler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		user, err := httpapi.ParseUser(request)
		if err != nil {
			return nil, err
		}
		running, err := s.store.FindChangedClass(ctx, request)
		if err != nil {
			return nil, err
		}
		return struct{}{}, s.submitExclusion(ctx, running, class.Request{Kind: kind, User: user})
	}
}

// submitExclusion commits a removal, a ban or an unban, and returns once nodes enforce it.
func (s *Service) submitExclusion(ctx context.Context, running api.Class, request class.Request) error {
	err := s.store.Directory.SubmitRequest(ctx, running.GetRoute(), request)
	if errors.Is(err, store.ErrRefused) {
		return httpapi.NewError(http.StatusConflict, api.CodeRefused, "class %q has ended, or already excludes %d students", running.Name,
			class.MaxExclusionCount)
	} else if err != nil {
		return httpapi.NewUnavailableError(err)
	}
	// A class without cores gets its stamps before anybody can attend.
	if running.IsPlaced() {
		s.waitForStamps(ctx, running)
	}
	return nil
}
