//go:build faults

package system

import (
	"context"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/namespace"
)

func TestFaultClientEndsAfterMissingTheReplacementOfTheTicketKey(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	ctx, cluster, _ := startEmptyClass(t)
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	requireSuccess(t, student.WaitForPhase(ctx, client.PhaseAudience))
	for _, step := range []string{"add", "use", "retire"} {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
	}
	for _, relay := range cluster.Config.GetNodes(config.RoleRelay) {
		requireSuccess(t, cluster.KillNode(relay.ID))
		requireSuccess(t, cluster.StartNode(relay.ID))
		requireSuccess(t, cluster.WaitUntilReady(ctx, relay.ID))
	}
	reloadNodes(t, cluster)
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	requireSuccess(t, student.WaitForPhase(ctx, client.PhaseEnded))
}
