package gateway

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

func TestOnlyATeacherJoinsAsATablet(t *testing.T) {
	f := newFixture(t)
	joinAs := func(role auth.Role) (*api.Reply, error) {
		return f.api.Join(t.Context(), api.Request{Token: f.signToken("physics", role), Fingerprint: clientFingerprint, IsTablet: true})
	}
	ticket := requireValue(f.config.Tickets.Open(requireValue(joinAs(auth.RoleTeacher)).Ticket, time.Now()))
	if ticket.Identity.Role != link.RoleTablet {
		t.Errorf("the ticket has the role %d, expected RoleTablet", ticket.Identity.Role)
	}
	for _, role := range []auth.Role{auth.RoleStudent, auth.RoleModerator} {
		if _, err := joinAs(role); getErrorCode(err) != api.CodeForbidden {
			t.Errorf("role %s: error = %v, expected code forbidden", role, err)
		}
	}
}
