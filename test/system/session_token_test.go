package system

import (
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestTeacherEndsTheClassAfterTheJoinTokenHasExpired(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	// Gateways allow 30 s of clock skew, so the token is valid for 4 s.
	claims := auth.Claims{Class: className, Role: auth.RoleTeacher, User: "zuhra", Expiry: time.Now().Add(-26 * time.Second)}
	token := requireValue(auth.SignToken(requireValue(cluster.Config.LoadTokenSigningKey()), claims))
	gateway := api.Client{GatewayURL: cluster.GetAdminClient().GatewayURL, AdminToken: token}
	teacher := requireValue(client.Join(ctx, gateway.GatewayURL, token, client.Options{}))
	defer teacher.Close()
	requireSuccess(t, teacher.WaitForPhase(ctx, client.PhaseOnStage))
	waitUntil(t, "the token expires", func() bool {
		_, err := gateway.GetClassInfo(ctx, className)
		return err != nil
	})
	requireSuccess(t, teacher.RemoveSlide(ctx, 0))
	for _, step := range []string{"add", "use", "retire"} {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
		if reloadNodes(t, cluster); step == "use" {
			// This outlasts the renewals that follow a reload.
			time.Sleep(4 * time.Second)
		}
	}
	requireSuccess(t, teacher.EndClass(ctx))
}
