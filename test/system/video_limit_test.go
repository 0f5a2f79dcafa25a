package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestTicketCarriesTheClassesVideoLimit(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startEmptyClass(t)
	admin, sealer := cluster.GetAdminClient(), requireValue(cluster.Config.LoadSharedKeys()).Tickets
	requireOutput(t, cluster, "class create limited --max-video-layer 1", "limited")
	for name, expected := range map[string]uint8{className: 0, "limited": 2} {
		for _, role := range []auth.Role{auth.RoleStudent, auth.RoleModerator} {
			request := api.Request{Token: requireValue(cluster.IssueToken(name, role, "u1", "")), Fingerprint: auth.Fingerprint{1}}
			identity := requireValue(sealer.Open(requireValue(admin.Join(ctx, request)).Ticket, time.Now())).Identity
			if identity.MaxLayerCount != expected || identity.Role != role.GetLinkRole() {
				t.Errorf("class %s: identity = %+v, expected the role %s and MaxLayerCount %d", name, identity, role, expected)
			}
		}
	}
}
