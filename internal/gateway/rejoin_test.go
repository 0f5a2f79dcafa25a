package gateway

import (
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/join"
	"zuhra.academy/classroom/internal/link"
)

// newRejoinRequest returns the request of a person whose session 7 a rollback to log epoch 20 has ended, after alter.
func (f *fixture) newRejoinRequest(alter func(*auth.Claims, *auth.Ticket)) api.Request {
	claims := auth.Claims{Class: "physics", Role: auth.RoleStudent, User: "u1", Name: "Zuhra", Expiry: time.Now().Add(time.Hour)}
	running := f.Store.Classes.GetSnapshot().Classes["physics"]
	running.LogEpoch = 20
	ticket := auth.Ticket{
		Identity: link.Identity{Class: running.GetRoute(), Role: link.RoleStudent, User: claims.User, Name: claims.Name, Session: 7},
		Expiry:   claims.Expiry,
	}
	alter(&claims, &ticket)
	token := requireValue(auth.SignToken(f.signingKey, claims))
	return api.Request{
		Token: token, Fingerprint: clientFingerprint, RejoinProof: f.config.Tickets.GetProofKey().ProveJoin(token, running.ID),
		RejoinTicket: requireValue(f.config.Tickets.IssueTicket(ticket)),
	}
}

func TestOnlyTheTicketOfADismissalContinuesASessionOrExcusesAnExpiry(t *testing.T) {
	f := newFixture(t)
	for name, test := range map[string]struct {
		alter                  func(*auth.Claims, *auth.Ticket)
		isContinued, isExcused bool
	}{
		"student": {func(*auth.Claims, *auth.Ticket) {}, true, true},
		"long ID": {func(c *auth.Claims, t *auth.Ticket) {
			c.User = class.UserID(strings.Repeat("u", class.MaxUserIDSize))
			t.Identity.User = c.User
		}, true, true},
		"teacher": {func(c *auth.Claims, t *auth.Ticket) {
			c.Role, t.Identity.Role = auth.RoleTeacher, link.RoleTeacher
		}, false, false},
		"another class":   {func(_ *auth.Claims, t *auth.Ticket) { t.Identity.Class.ID++ }, true, false},
		"another user":    {func(c *auth.Claims, _ *auth.Ticket) { c.User = "u2" }, false, false},
		"another role":    {func(c *auth.Claims, _ *auth.Ticket) { c.Role = auth.RoleModerator }, false, false},
		"ordinary ticket": {func(_ *auth.Claims, t *auth.Ticket) { t.Certificate = clientFingerprint.GetPrefix() }, false, false},
		"expired ticket":  {func(_ *auth.Claims, t *auth.Ticket) { t.Expiry = time.Now() }, false, false},
	} {
		session := requireValue(f.api.Join(t.Context(), f.newRejoinRequest(test.alter))).Identity.Session
		if session <= 7 || (session <= 7+join.MaxRejoinStep) != test.isContinued {
			t.Errorf("%s: session = %d", name, session)
		}
		_, err := f.api.Join(t.Context(), f.newRejoinRequest(func(claims *auth.Claims, ticket *auth.Ticket) {
			test.alter(claims, ticket)
			claims.Expiry = time.Now().Add(-time.Hour)
		}))
		if test.isExcused && err != nil || !test.isExcused && getErrorCode(err) != api.CodeInvalidToken {
			t.Errorf("%s: an expired token has error %v", name, err)
		}
	}
}

func TestOnlyTheProofOfItsJoinExcusesATokensRetiredKey(t *testing.T) {
	f := newFixture(t)
	request := f.newRejoinRequest(func(*auth.Claims, *auth.Ticket) {})
	reply := requireValue(f.api.Join(t.Context(), api.Request{Token: request.Token, Fingerprint: clientFingerprint}))
	request.RejoinProof = reply.RejoinProof
	f.config.Tokens.SetKeys(newFixture(t).signingKey.Public())
	otherToken := f.newRejoinRequest(func(claims *auth.Claims, _ *auth.Ticket) { claims.Expiry = claims.Expiry.Add(time.Hour) }).Token
	for name, alter := range map[string]func(*api.Request){
		"unchanged":   func(*api.Request) {},
		"no proof":    func(r *api.Request) { r.RejoinProof = "" },
		"no ticket":   func(r *api.Request) { r.RejoinTicket = "" },
		"other token": func(r *api.Request) { r.Token = otherToken },
	} {
		altered := request
		alter(&altered)
		if _, err := f.api.Join(t.Context(), altered); (err == nil) != (name == "unchanged") {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}

func TestRejoinTicketWithoutAProofContinuesNoSession(t *testing.T) {
	f := newFixture(t)
	request := f.newRejoinRequest(func(*auth.Claims, *auth.Ticket) {})
	ticket := requireValue(f.config.Tickets.Open(request.RejoinTicket, time.Now()))
	ticket.Identity.Session++
	request.RejoinTicket = requireValue(f.config.Tickets.Seal(ticket))
	if session := requireValue(f.api.Join(t.Context(), request)).Identity.Session; session <= ticket.Identity.Session+join.MaxRejoinStep {
		t.Errorf("session = %d, expected a new one", session)
	}
}

func TestJoinIssuesNoTicketThatPassesForADismissals(t *testing.T) {
	f := newFixture(t)
	request := api.Request{Token: f.signToken("physics", auth.RoleStudent), Fingerprint: auth.Fingerprint{31: 1}}
	if _, err := f.api.Join(t.Context(), request); getErrorCode(err) != api.CodeInvalidRequest {
		t.Errorf("error = %v, expected code invalid_request", err)
	}
}

// The class has ended with the rollback, so a ticket for it in the new log epoch would start a second history.
func TestGatewayThatMissedARollbackReadmitsNobodyToTheInterruptedClass(t *testing.T) {
	f, setLogEpoch := newFixtureWithSettableLogEpoch(t)
	setLogEpoch(0, false)
	request := f.newRejoinRequest(func(*auth.Claims, *auth.Ticket) {})
	reply, _, err := api.RejoinAny(t.Context(), []*api.Client{f.api}, request, new(uint32(0)))
	if err == nil {
		t.Errorf("reply = %+v, expected an error", reply)
	}
}

func TestProvisionalReplyYieldsOnlyToTheEndOfItsClass(t *testing.T) {
	isolated, setLogEpoch := newFixtureWithSettableLogEpoch(t)
	current := newFixture(t)
	setLogEpoch(0, false)
	requireValue(0, current.api.EndClass(t.Context(), "physics"))
	request := api.Request{Token: isolated.signToken("physics", auth.RoleStudent), Fingerprint: clientFingerprint}
	if _, _, err := api.JoinAny(t.Context(), []*api.Client{isolated.api, current.api}, request); err != nil {
		t.Errorf("with a second gateway that lacks the token's key: %v", err)
	}
	current.config.Tokens.SetKeys(isolated.signingKey.Public())
	if _, _, err := api.JoinAny(t.Context(), []*api.Client{isolated.api, current.api}, request); getErrorCode(err) != api.CodeNotFound {
		t.Errorf("error = %v, expected code not_found", err)
	}
}
