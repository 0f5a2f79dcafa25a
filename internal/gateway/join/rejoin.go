package join

import (
	"context"
	"math/rand/v2"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// MaxRejoinStep keeps a rejoined session within one link.SessionResolution of the dismissed one.
const MaxRejoinStep = 1 << 15

// openRejoinTicket returns the session that a rollback has ended, in the new log epoch, or nil unless sealed proves one of the person
// that claims names. Only the ticket of such a dismissal has no certificate.
func (s *Service) openRejoinTicket(sealed string, claims *auth.Claims) *link.Identity {
	ticket, err := s.tokens.Tickets.Open(sealed, s.store.Clock.GetTime())
	user := claims.User
	if ticket.Identity.IsDigest {
		user = (&link.Identity{User: claims.User, Name: claims.Name}).GetDigest()
	}
	if err != nil || ticket.Certificate != (auth.FingerprintPrefix{}) || claims.Role == auth.RoleTeacher ||
		ticket.Identity.User != user || ticket.Identity.Role != claims.Role.GetLinkRole() {
		return nil
	}
	claim := ticket.Identity.GetSessionClaim()
	claim.User = claims.User
	if !s.tokens.Tickets.GetProofKey().VerifySession(claim, ticket.Identity.SessionProof) {
		return nil
	}
	return &ticket.Identity
}

// authorizeJoin is AuthorizeToken, but verifies no token again for a person whom a rollback has dismissed from that very lesson.
func (s *Service) authorizeJoin(ctx context.Context, request *api.Request) (auth.Claims, error) {
	ticket, err := s.tokens.Tickets.Open(request.RejoinTicket, s.store.Clock.GetTime())
	if err != nil {
		return s.AuthorizeToken(ctx, request.Token, request.Class)
	}
	claims, err := s.tokens.Tickets.GetProofKey().ReadProvenClaims(request.Token, ticket.Identity.Class.ID, request.RejoinProof)
	if dismissed := s.openRejoinTicket(request.RejoinTicket, &claims); err == nil && dismissed != nil {
		if err := s.timetable.SelectJoinedClass(ctx, &claims, request.Class); err != nil {
			return claims, err
		}
		running, err := s.FindClass(ctx, claims.Class)
		if err != nil {
			return claims, err
		}
		if slices.Contains([]class.ID{running.ID, running.PredecessorID, running.OriginID}, dismissed.Class.ID) {
			return claims, s.limitJoins(&claims)
		}
	}
	return s.AuthorizeToken(ctx, request.Token, request.Class)
}

// continueSession makes reply the direct successor of the dismissed session, so that it ends none that the person has started since.
// The random step gives two uses of one ticket different numbers.
func continueSession(reply *api.Reply, dismissed *link.Identity) {
	reply.Identity.Session = dismissed.Session + 1 + rand.Uint64N(MaxRejoinStep)
}
