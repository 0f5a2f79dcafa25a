package join

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/link"
)

// FindClass returns the running class with name, and its current cores. It places a class that has none.
func (s *Service) FindClass(ctx context.Context, name string) (api.Class, error) {
	running, err := s.store.Classes.FindClass(ctx, name)
	if err == nil {
		running, err = s.store.WaitForSuccessor(ctx, running)
	}
	if err != nil {
		return running, err
	}
	return s.timetable.EnsurePlaced(ctx, running)
}

// CheckViewer returns a 403 error if the person of claims may not watch running over WHEP.
func (s *Service) CheckViewer(claims *auth.Claims, running *api.Class) error {
	if err := s.store.CheckCourseBan(claims, running.Course); err != nil || claims.Role != auth.RoleStudent || !running.RefusesWHEP {
		return err
	}
	return httpapi.NewError(http.StatusForbidden, api.CodeWHEPRefused, "class %q has refuses_whep; open its link in a current browser",
		running.Name)
}

// NumberSession returns the number of a session that needs no ticket.
func (s *Service) NumberSession() uint64 { return s.SessionClock.takeSession(s.fleet.Self.ID) }

// ReadEventIndexes returns the index of the newest committed event of running, and of the newest with a final stamp.
func (s *Service) ReadEventIndexes(ctx context.Context, running api.Class) (index, finalIndex class.EventIndex, err error) {
	report, err := s.store.ReadLifecycle(ctx, running)
	return report.Index, report.FinalIndex, err
}

// maxReplyGatewayCount bounds api.Reply.GatewayURLs.
const maxReplyGatewayCount = 3

// JoinClass answers a join request.
func (s *Service) JoinClass(ctx context.Context, request api.Request) (*api.Reply, error) {
	claims, err := s.authorizeJoin(ctx, &request)
	if err != nil {
		return nil, err
	}
	reply, err := s.AdmitPerson(ctx, claims, request)
	if err != nil {
		return nil, err
	}
	reply.RejoinProof = s.tokens.Tickets.GetProofKey().ProveJoin(request.Token, reply.Class.ID)
	reply.TURNURLs = s.fleet.SelectTURNURLs(cmp.Or(request.Region, s.fleet.Self.Region))
	if reply.Class.HasViewerCode {
		reply.ViewerCode = reply.Class.ViewerCodeKey.ComputeCode(claims.Role, claims.User)
	}
	urls := s.fleet.ListPublicURLs()
	reply.GatewayURLs = urls[:min(len(urls), maxReplyGatewayCount)]
	claims.Role = reply.Identity.Role
	reply.SessionToken, err = s.tokens.IssueSessionToken(claims, reply.Class.ID)
	return reply, err
}

// AuthorizeToken returns the claims of a token that may join a class, with the name of that class, and counts one join of its person.
// className is as api.Request.Class.
func (s *Service) AuthorizeToken(ctx context.Context, token, className string) (auth.Claims, error) {
	claims, err := s.tokens.VerifyToken(ctx, token)
	if err != nil {
		return claims, err
	}
	if claims.Role.GetLinkRole() == 0 {
		return claims, httpapi.NewError(http.StatusForbidden, api.CodeForbidden, "a token with role %s cannot join a class", claims.Role)
	}
	if claims.SessionClass != 0 {
		return claims, httpapi.NewError(http.StatusForbidden, api.CodeForbidden, "a session token cannot join a class")
	}
	if err := s.timetable.SelectJoinedClass(ctx, &claims, className); err != nil {
		return claims, err
	}
	return claims, s.limitJoins(&claims)
}

// AdmitPerson answers a join request of the person that claims names. It ignores request.Token.
func (s *Service) AdmitPerson(ctx context.Context, claims auth.Claims, request api.Request) (*api.Reply, error) {
	if request.Fingerprint.GetPrefix() == (auth.FingerprintPrefix{}) {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `field "fingerprint" is required`)
	}
	if err := s.fleet.ValidateRegion(request.Region); err != nil {
		return nil, err
	}
	if request.IsTablet {
		if claims.Role != auth.RoleTeacher {
			return nil, httpapi.NewError(http.StatusForbidden, api.CodeForbidden,
				`field "is_tablet" needs the role teacher, not %s`, claims.Role)
		}
		claims.Role = auth.RoleTablet
	}
	joined, err := s.FindClass(ctx, claims.Class)
	if err := cmp.Or(err, httpapi.CheckCourse(&claims, joined), s.store.CheckCourseBan(&claims, joined.Course)); err != nil {
		return nil, err
	}
	if claims.Role != auth.RoleStudent {
		if err := s.timetable.WakeClass(ctx, joined); err != nil {
			return nil, err
		}
	}
	joined.Cores = s.fleet.GetTopology().MaskRelays(joined.Cores)
	_, isCurrent := s.store.GetLogEpoch(joined.Shard)
	session := s.NumberSession()
	relays := s.fleet.AssignRelays(joined.ID, cmp.Or(request.Region, s.fleet.Self.Region), session)
	reply := &api.Reply{
		Class:    joined,
		Identity: api.Identity{Role: claims.Role, User: claims.User, Name: claims.Name, Session: session},
		Relays:   s.fleet.GetEndpoints(relays),
		Cores:    s.fleet.GetEndpoints(joined.Cores[:]),

		IsProvisional: !isCurrent,
	}
	if dismissed := s.openRejoinTicket(request.RejoinTicket, &claims); dismissed != nil {
		continueSession(reply, dismissed)
	}
	if request.IsProxied {
		api.SetProxy(reply, s.fleet.Self.ID, s.fleet.FindMediaAddress)
	}
	reply.Ticket, err = s.tokens.Tickets.IssueTicket(auth.Ticket{
		Identity:    reply.GetIdentity(),
		Expiry:      s.store.Clock.GetTime().Add(auth.TicketLifetime),
		Certificate: request.Fingerprint.GetPrefix(),
	})
	if err != nil {
		return nil, fmt.Errorf("seal ticket: %w", err)
	}
	if identity := reply.GetIdentity(); identity.Role == link.RoleStudent {
		reply.RequestKey = s.tokens.Tickets.GetProofKey().DeriveRequestKey(&identity)
	}
	reply.ICEPassword = s.tokens.Tickets.GetICEPassword(reply.Ticket)
	s.joinCount.Add(1)
	return reply, nil
}
