package gateway

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

func TestOnlyItsHoldersRenewedTicketExtendsASessionToken(t *testing.T) {
	for _, user := range []class.UserID{"u1", class.UserID(strings.Repeat("u", class.MaxUserIDSize))} {
		f := newFixture(t)
		requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "chemistry", Region: "south"}))
		joinAs := func(className string, role auth.Role, user class.UserID) *api.Reply {
			claims := auth.Claims{Class: className, Role: role, User: user, Expiry: time.Now().Add(time.Hour)}
			token := requireValue(auth.SignToken(f.signingKey, claims))
			return requireValue(f.api.Join(t.Context(), api.Request{Token: token, Fingerprint: clientFingerprint}))
		}
		teacher, student := joinAs("physics", auth.RoleTeacher, user), joinAs("physics", auth.RoleStudent, user)
		moderator, colleague := joinAs("physics", auth.RoleModerator, user), joinAs("physics", auth.RoleTeacher, "u2")
		otherClass := joinAs("chemistry", auth.RoleTeacher, user)
		tickets := f.config.Tickets
		tickets.AdoptKeys(requireValue(auth.NewTicketSealer(bytes.Repeat([]byte{1}, auth.TicketKeySize))))
		renewTicket := func(holder *api.Reply, lifetime time.Duration) string {
			sealed := requireValue(tickets.Seal(auth.Ticket{Identity: holder.GetIdentity(), Expiry: time.Now().Add(lifetime)}))
			return "~" + sealed + "~" + tickets.GetICEPassword(sealed)
		}
		for name, suffix := range map[string]string{
			"no ticket":               "",
			"a ticket of the old key": "~" + teacher.Ticket + "~" + teacher.ICEPassword,
			"a wrong password":        renewTicket(teacher, time.Hour) + "x",
			"an expired ticket":       renewTicket(teacher, -time.Second),
			"a student's ticket":      renewTicket(student, time.Hour),
			"a moderator's ticket":    renewTicket(moderator, time.Hour),
			"another user's ticket":   renewTicket(colleague, time.Hour),
			"another class's ticket":  renewTicket(otherClass, time.Hour),
		} {
			caller := api.Client{GatewayURL: f.api.GatewayURL, AdminToken: teacher.SessionToken + suffix}
			if code := getErrorCode(caller.EndClassByID(t.Context(), "physics", teacher.Class.ID)); code != api.CodeInvalidToken &&
				code != api.CodeForbidden {
				t.Errorf("with %s the error code is %q, expected a refusal", name, code)
			}
		}
		renewed := renewTicket(teacher, time.Hour)
		if _, err := f.verifyTokenOrTicket(t.Context(), otherClass.SessionToken+renewed); getErrorCode(err) != api.CodeInvalidToken {
			t.Errorf("with another class's token the error is %v, expected %s", err, api.CodeInvalidToken)
		}
		claims := requireValue(f.verifyTokenOrTicket(t.Context(), teacher.SessionToken+renewed))
		if claims.User != user || claims.Role != auth.RoleTeacher || claims.SessionClass != teacher.Class.ID {
			t.Errorf("claims = %+v, expected those of the teacher", claims)
		}
		if _, err := f.AuthorizeToken(t.Context(), teacher.SessionToken+renewed); err == nil {
			t.Error("a session token with a ticket can join")
		}
	}
}
