//go:build faults

package system

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/config"
)

func TestFaultSilentMemberIsRemovedOnlyWithAQuorumAndReturns(t *testing.T) {
	const memberTimeout = 5 * time.Second
	_, cluster, _ := startEmptyClass(t)
	cluster.Config.MemberTimeoutSeconds = uint32(memberTimeout.Seconds())
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	token, _ := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	paused := startMember(t, cluster, config.RoleRelay, token)
	name := waitForMember(t, cluster, paused).Name

	killNodes(t, cluster, config.RoleFloor)
	paused.SendSignal(syscall.SIGSTOP)
	waiting := startMember(t, cluster, config.RoleRelay, token)
	time.Sleep(memberTimeout + 2*time.Second)
	waitForOutput(t, cluster, "status", name+" on machine member-1 does not answer")
	if count := len(requireValue(cluster.GetAdminClient().GetStatus(t.Context())).Nodes); count != len(cluster.Config.Nodes)+1 {
		t.Errorf("the status has %d nodes without a quorum, expected the fixed ones and one member", count)
	}

	requireSuccess(t, cluster.StartNode(cluster.Config.GetNodes(config.RoleFloor)[0].ID))
	waitForOutput(t, cluster, "member list", name+" .* expired")
	waitForMember(t, cluster, waiting)
	paused.SendSignal(syscall.SIGCONT)
	if returned := waitForMember(t, cluster, paused).Name; returned != name {
		t.Errorf("%s has returned as %s", name, returned)
	}
}

func TestFaultRestoreKeepsTheFleetAndReportsPossiblyLostRevocations(t *testing.T) {
	ctx, cluster, _ := startEmptyClass(t)
	token, _ := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	revoked, backupPath := startMember(t, cluster, config.RoleRelay, token), filepath.Join(t.TempDir(), "backup")
	revokedName := waitForMember(t, cluster, revoked).Name
	requireOutput(t, cluster, "replica backup floor-1 "+backupPath, "")
	requireOutput(t, cluster, "member revoke --keep-token "+revokedName, "^$")
	later := startMember(t, cluster, config.RoleRelay, token)
	laterName := waitForMember(t, cluster, later).Name

	restoreFloorNodes(ctx, t, cluster, backupPath, func() {})
	waitForOutput(t, cluster, "member list", revokedName+` .* revoked .*\n`+laterName+` .* active`)
	waitForOutput(t, cluster, "status", "revocations after .* may be lost")
	requireOutput(t, cluster, "member confirm", "^$")
	requireMemberFailure(ctx, t, revoked, "this node has been revoked")
	requireOutput(t, cluster, "status", laterName+" .* ready")

	// Without the gateway's cache, only the member itself knows of its enrolment.
	gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
	restoreFloorNodes(ctx, t, cluster, backupPath, func() {
		requireSuccess(t, cluster.KillNode(gateway.ID))
		requireSuccess(t, os.Remove(cluster.Config.GetDataDirectory(gateway)+".membership"))
		requireSuccess(t, cluster.StartNode(gateway.ID))
	})
	waitForOutput(t, cluster, "status", "revocations after .* may be lost")
	waitForMember(t, cluster, later)
}
