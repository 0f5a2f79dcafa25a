// Package removal deletes classes, by request or at the end of their retention, and serves the erasure of students. It reports the
// stores that have not confirmed either.
package removal

import (
	"sync/atomic"

	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/milestones"
	"zuhra.academy/classroom/internal/gateway/quality"
	"zuhra.academy/classroom/internal/gateway/store"
)

// Service is safe for concurrent use.
type Service struct {
	store      *store.Store
	fleet      *fleet.Fleet
	milestones *milestones.Service
	quality    *quality.Service
	// retentionFailure is the error of the last check for expired classes, or nil.
	retentionFailure atomic.Pointer[error]
}

// New returns a service. It deletes no expired class until Run is called.
func New(classes *store.Store, nodes *fleet.Fleet, events *milestones.Service, records *quality.Service) *Service {
	return &Service{store: classes, fleet: nodes, milestones: events, quality: records}
}
