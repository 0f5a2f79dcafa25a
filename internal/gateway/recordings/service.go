// Package recordings serves the replays of classes, changes their settings, and watches that every recorded class has a recorder.
package recordings

import (
	"context"
	"sync"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/quality"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/gateway/tokens"
)

// Service is safe for concurrent use.
type Service struct {
	// GetLibrary creates the library at its first call, because the library's caches have goroutines.
	GetLibrary func() *replay.Library

	store   *store.Store
	fleet   *fleet.Fleet
	tokens  *tokens.Service
	usage   *quality.Service
	monitor recordingMonitor
}

// New returns a service. It notices no interrupted recording until Run is called.
func New(classes *store.Store, nodes *fleet.Fleet, issuer *tokens.Service, usage *quality.Service) *Service {
	s := &Service{store: classes, fleet: nodes, tokens: issuer, usage: usage}
	s.GetLibrary = sync.OnceValue(func() *replay.Library { return replay.NewLibrary(classes.Recorders, s.readFinalBoard) })
	return s
}

// Run watches the recorders and adopts the recordings of lost classes, until ctx is canceled.
func (s *Service) Run(ctx context.Context) {
	go s.pollRecorders(ctx)
	s.AdoptLostRecordings(ctx)
}

// IsInterrupted reports whether the running class with id should be recorded, and no recorder is recording it.
func (s *Service) IsInterrupted(id class.ID) bool { return s.monitor.isInterrupted(id) }
