// Package timetable creates, changes, lists and ends classes, gives them their cores when they are due, and selects the current lesson
// of a course.
package timetable

import (
	"context"

	"golang.org/x/sync/singleflight"

	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/recordings"
	"zuhra.academy/classroom/internal/gateway/store"
)

// Service is safe for concurrent use.
type Service struct {
	store      *store.Store
	fleet      *fleet.Fleet
	recordings *recordings.Service

	// placement admits one commitPlacement at a time.
	placement      chan struct{}
	placementCalls singleflight.Group
	futureShards   futureShards
	infos          infoCache
}

// New returns a service. It places no future class and ends no abandoned one until Run is called.
func New(classes *store.Store, nodes *fleet.Fleet, replays *recordings.Service) *Service {
	return &Service{
		store: classes, fleet: nodes, recordings: replays,
		placement: make(chan struct{}, 1), infos: infoCache{entries: map[string]infoEntry{}},
	}
}

// Run places the classes that are due and ends the abandoned ones, until ctx is canceled.
func (s *Service) Run(ctx context.Context) {
	go s.placeDueClasses(ctx)
	s.endAbandonedClasses(ctx)
}
