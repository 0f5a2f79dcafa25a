package system

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// restartGateways calls whileStopped with the prefix of each gateway's files, while none of them runs.
func restartGateways(t *testing.T, cluster *localcluster.Cluster, whileStopped func(pathPrefix string)) {
	gateways := cluster.Config.GetNodes(config.RoleGateway)
	for _, gateway := range gateways {
		requireSuccess(t, cluster.KillNode(gateway.ID))
		whileStopped(cluster.Config.GetDataDirectory(gateway))
	}
	for _, gateway := range gateways {
		requireSuccess(t, cluster.StartNode(gateway.ID))
	}
}

// waitForSessionClocks waits until the session clock that each gateway saves has reached the time of session.
func waitForSessionClocks(t *testing.T, cluster *localcluster.Cluster, session uint64) {
	t.Helper()
	for _, gateway := range cluster.Config.GetNodes(config.RoleGateway) {
		waitUntil(t, gateway.Name+" has recovered the session clock", func() bool {
			var stored []map[int]int64
			encoded, err := os.ReadFile(cluster.Config.GetDataDirectory(gateway) + ".session-clock")
			return err == nil && floor.DecodeBody(encoded, &stored) == nil && len(stored) == 1 &&
				time.Duration(stored[0][1]) >= link.GetSessionTime(session)
		})
	}
}

func TestSessionNumbersGrowAfterEveryGatewayLosesItsDiskWithoutAQuorum(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	requireSuccess(t, attemptJoin(t, cluster, auth.RoleStudent))
	killFloorNodes(t, cluster)
	restartGateways(t, cluster, func(pathPrefix string) {
		// The session clock gets a lead that the directory never learns.
		stored := []map[int]int64{{1: time.Now().Add(time.Hour).UnixNano()}}
		requireSuccess(t, os.WriteFile(pathPrefix+".session-clock", floor.EncodeBody(stored), 0o600))
	})
	requireSuccess(t, attemptJoin(t, cluster, auth.RoleStudent))
	older := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	older.waitForAudio(t, teacherAuthor)
	restartGateways(t, cluster, func(pathPrefix string) {
		requireSuccess(t, os.Remove(pathPrefix+".session-clock"))
		requireSuccess(t, os.Remove(pathPrefix+".classes"))
	})
	for _, id := range cluster.Config.GetNodeIDs(config.RoleFloor) {
		requireSuccess(t, cluster.StartNode(id))
	}
	for _, node := range cluster.Config.Nodes {
		requireSuccess(t, cluster.WaitUntilReady(ctx, node.ID))
	}
	if isRealtime {
		waitUntil(t, "status passes before the join", func() bool {
			status, err := cluster.GetAdminClient().GetStatus(ctx)
			return err == nil && len(status.Problems) == 0
		})
	}
	// A gateway can be ready before a core's first message. A join in that interval is the open part of K261.
	waitForSessionClocks(t, cluster, older.GetIdentity().Session)
	newer := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	older.requireDismissal(t, client.DismissalReplaced)
	newer.waitForAudio(t, teacherAuthor)
	waitUntil(t, "status has no problem, apart from late viewers on a busy machine", func() bool {
		status, err := cluster.GetAdminClient().GetStatus(t.Context())
		return err == nil && !slices.ContainsFunc(status.Problems, func(problem string) bool {
			return isRealtime || !strings.HasSuffix(problem, "viewers are on time")
		})
	})
}
