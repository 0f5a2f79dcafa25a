package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/tokens"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestSessionTokenOutlastsTheLinkAndServesOnlyItsClass(t *testing.T) {
	f := newFixture(t)
	studentReply := requireValue(f.joinAs(t.Context(), "physics", auth.RoleStudent, ""))
	student := api.Client{GatewayURL: f.api.GatewayURL, AdminToken: studentReply.SessionToken}
	if err := student.EndClassByID(t.Context(), "physics", studentReply.Class.ID); getErrorCode(err) != api.CodeForbidden {
		t.Errorf("end of the class with a student's session token: error = %v, expected %s", err, api.CodeForbidden)
	}
	reply := requireValue(f.joinAs(t.Context(), "physics", auth.RoleTeacher, ""))
	if _, err := f.config.Tokens.Verify(t.Context(), reply.SessionToken, time.Now().Add(auth.TicketLifetime)); err != nil {
		t.Errorf("the session token expires before the ticket: %v", err)
	}
	if _, err := f.Joins.AuthorizeToken(t.Context(), reply.SessionToken, ""); getErrorCode(err) != api.CodeForbidden {
		t.Errorf("join with the session token: error = %v, expected %s", err, api.CodeForbidden)
	}
	teacher := api.Client{GatewayURL: f.api.GatewayURL, AdminToken: reply.SessionToken}
	for _, id := range []class.ID{0, reply.Class.ID + 1} {
		if err := teacher.EndClassByID(t.Context(), "physics", id); getErrorCode(err) != api.CodeForbidden {
			t.Errorf("end of class %d: error = %v, expected %s", id, err, api.CodeForbidden)
		}
	}
	if err := teacher.EndClassByID(t.Context(), "physics", reply.Class.ID); err != nil {
		t.Errorf("end of the joined class: %v", err)
	}
}

func TestManifestLetsStaffFinishAReplayAfterTheLinkExpires(t *testing.T) {
	g := newGatewayWithRecording(t, erasedClass{}, directory.MilestoneSettled)
	config := newFixture(t).config
	*g.Tokens = *tokens.New(config.Tokens, config.Tickets, config.Clock)
	for _, role := range []auth.Role{auth.RoleTeacher, auth.RoleModerator} {
		ctx := httpapi.WithClaims(t.Context(), auth.Claims{Role: role, User: "staff", Class: "physics"})
		reply := requireValue(g.Recordings.GetManifest(ctx, httptest.NewRequestWithContext(ctx, http.MethodGet, "/?id=1", nil)))
		var err error
		if manifest, _ := reply.(api.Recording); manifest.SessionToken == "" {
			err = fmt.Errorf("the manifest for role %s has no session_token", role)
		}
		knownbug.ExpectFailure(t, "K376", err)
	}
}
