// Package join admits people to classes: it selects the lesson and the relays, numbers the session and seals the ticket. It keeps
// nothing for each viewer, and admits viewers to known classes without floor control. It also removes and bans students.
package join

import (
	"context"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/gateway/timetable"
	"zuhra.academy/classroom/internal/gateway/tokens"
	"zuhra.academy/classroom/internal/link"
)

// Service is safe for concurrent use. It implements bridge.Gateway.
type Service struct {
	// SessionClock must be merged with those of the other gateways.
	SessionClock *SessionClock

	store     *store.Store
	fleet     *fleet.Fleet
	tokens    *tokens.Service
	timetable *timetable.Service
	// getRevokedNodes, if set, returns api.TicketStatus.RevokedNodes.
	getRevokedNodes func() []link.NodeID

	joinLimiter *httpapi.RateLimiter[[2]string]
	stampReads  stampReads
	joinCount   atomic.Uint64
}

// New returns a service whose session clock starts at the wall clock's time. getRevokedNodes may be nil.
func New(
	classes *store.Store, nodes *fleet.Fleet, issuer *tokens.Service, lessons *timetable.Service, getRevokedNodes func() []link.NodeID,
) *Service {
	s := &Service{
		SessionClock: NewSessionClock(time.Now()), store: classes, fleet: nodes, tokens: issuer, timetable: lessons,
		getRevokedNodes: getRevokedNodes,
	}
	s.joinLimiter = httpapi.NewRateLimiter[[2]string](joinInterval, joinBurstCount, joinBucketCount)
	return s
}

// GetJoinCount returns the number of tickets that the service has issued.
func (s *Service) GetJoinCount() uint64 { return s.joinCount.Load() }

// CheckEncoderLesson is timetable.Service.CheckEncoderLesson.
func (s *Service) CheckEncoderLesson(ctx context.Context, lesson api.Class, teacher class.UserID) error {
	return s.timetable.CheckEncoderLesson(ctx, lesson, teacher)
}
