// Package cluster serves the operator: the status of the nodes and classes, the diagnosis of one person, the capacity plan, and the
// membership of the nodes.
package cluster

import (
	"time"

	"golang.org/x/sync/singleflight"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/recordings"
	"zuhra.academy/classroom/internal/gateway/removal"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// Config holds what only the operations on the membership need.
type Config struct {
	Members *enrolment.Registrar
	Secrets *config.Secrets
	// GetLastContact, if set, returns the time of a node's last request for the membership to this gateway, or the zero time.
	GetLastContact func(link.NodeID) time.Time
}

// Service is safe for concurrent use.
type Service struct {
	config     Config
	store      *store.Store
	fleet      *fleet.Fleet
	recordings *recordings.Service
	removals   *removal.Service
	startedAt  time.Time
	// statusCalls shares a round of queries, or a read of the roster, among concurrent requests.
	statusCalls singleflight.Group
}

// New returns a service. Its status includes the problems that replays and removals report.
func New(clusterConfig Config, classes *store.Store, nodes *fleet.Fleet, replays *recordings.Service, removals *removal.Service) *Service {
	return &Service{config: clusterConfig, store: classes, fleet: nodes, recordings: replays, removals: removals, startedAt: time.Now()}
}
