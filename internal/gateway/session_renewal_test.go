package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

func TestTicketExtendsNoSessionToken(t *testing.T) {
	f := newFixture(t)
	teacher, tickets := requireValue(f.joinAs(t.Context(), "physics", auth.RoleTeacher, "")), f.config.Tickets
	tickets.AdoptKeys(requireValue(auth.NewTicketSealer(bytes.Repeat([]byte{1}, auth.TicketKeySize))))
	ticket := requireValue(tickets.Seal(auth.Ticket{Identity: teacher.GetIdentity(), Expiry: time.Now().Add(time.Hour)}))
	expired := requireValue(tickets.SignToken(auth.Claims{
		Class: "physics", Role: auth.RoleTeacher, User: teacher.Identity.User, Name: teacher.Identity.Name,
		SessionClass: teacher.Class.ID, Expiry: time.Now().Add(-time.Minute),
	}))
	for name, token := range map[string]string{"a retired key's token": teacher.SessionToken, "an expired token": expired} {
		for _, suffix := range []string{"", "~" + ticket + "~" + tickets.GetICEPassword(ticket)} {
			caller := api.Client{GatewayURL: f.api.GatewayURL, AdminToken: token + suffix}
			if err := caller.EndClassByID(t.Context(), "physics", teacher.Class.ID); getErrorCode(err) != api.CodeInvalidToken {
				t.Errorf("%s with the suffix %q: error = %v, expected %s", name, suffix, err, api.CodeInvalidToken)
			}
		}
	}
}

func TestRenewedSessionTokenServesOnlyItsRoleAndClass(t *testing.T) {
	f := newFixture(t)
	other := requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "chemistry", Region: "south"}))
	identity := requireValue(f.joinAs(t.Context(), "physics", auth.RoleTeacher, "")).GetIdentity()
	id := identity.Class.ID
	identity.User = class.UserID(strings.Repeat("u", class.MaxUserIDSize))
	renewAs := func(role auth.Role, age time.Duration) *api.Client {
		identity.Role = role.GetLinkRole()
		token := requireValue(f.config.Tickets.RenewSessionToken(&identity, time.Now().Add(-age)))
		return &api.Client{GatewayURL: f.api.GatewayURL, AdminToken: token}
	}
	if token := renewAs(auth.RoleStudent, 0).AdminToken; token != "" {
		t.Errorf("a student's token = %q, expected none", token)
	}
	for expected, caller := range map[string]*api.Client{
		api.CodeForbidden: renewAs(auth.RoleModerator, 0), api.CodeInvalidToken: renewAs(auth.RoleTeacher, 24*time.Hour+time.Minute),
	} {
		if err := caller.EndClassByID(t.Context(), "physics", id); getErrorCode(err) != expected {
			t.Errorf("end of the class: error = %v, expected %s", err, expected)
		}
	}
	teacher := renewAs(auth.RoleTeacher, 23*time.Hour)
	if size := len(teacher.AdminToken); size > wire.MaxSessionTokenSize {
		t.Errorf("the token has %d bytes, expected at most %d", size, wire.MaxSessionTokenSize)
	}
	if _, err := f.Joins.AuthorizeToken(t.Context(), teacher.AdminToken, ""); getErrorCode(err) != api.CodeForbidden {
		t.Errorf("join: error = %v, expected %s", err, api.CodeForbidden)
	}
	for _, route := range []string{
		"GET ", "DELETE ", "GET /board.pdf", "GET /attendance", "GET /attendance.csv", "GET /encoder", "GET /audit",
		"PUT /pages/0/slide", "DELETE /pages/0/slide", "GET /notes", "GET /notes/0", "GET /notes.pdf", "GET /results/me",
	} {
		for _, requestedID := range []class.ID{0, id, other.ID} {
			method, suffix, _ := strings.Cut(route, " ")
			url := fmt.Sprintf("%s%s/chemistry%s?id=%d", f.api.GatewayURL, api.ClassesPath, suffix, requestedID)
			request := requireValue(http.NewRequestWithContext(t.Context(), method, url, http.NoBody))
			request.Header.Set("Authorization", "Bearer "+teacher.AdminToken)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			if _ = response.Body.Close(); response.StatusCode != http.StatusForbidden && response.StatusCode != http.StatusNotFound {
				t.Errorf("%s %s: status = %d, expected 403 or 404", method, url, response.StatusCode)
			}
		}
	}
	if err := teacher.EndClassByID(t.Context(), "physics", id); err != nil {
		t.Errorf("end of the joined class: %v", err)
	}
}
