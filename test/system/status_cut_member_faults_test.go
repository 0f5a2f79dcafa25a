//go:build faults

package system

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/namespace"
	"zuhra.academy/classroom/internal/membership"
)

func TestFaultStatusNamesAnEnrolledNodeThatCannotReachTheAskingGateway(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	cluster, askingGateway := startTwoGatewayCluster(t)
	admin := cluster.GetAdminClient()
	admin.GatewayURL = askingGateway.GetURL()
	waitUntil(t, "every fixed node is connected to the asking gateway", func() bool {
		return len(requireValue(admin.GetStatus(t.Context())).Problems) == 0
	})
	// Established connections stay, so the rule cuts off only the member.
	rules := fmt.Sprintf("add table ip cut; add chain ip cut input { type filter hook input priority 0; }; "+
		"add rule ip cut input tcp dport %d tcp flags == syn drop", askingGateway.ControlAddress.Port())
	if output, err := exec.CommandContext(t.Context(), "nft", rules).CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, output)
	}
	token, _ := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	name := waitForMember(t, cluster, startMember(t, cluster, config.RoleRelay, token)).Name
	isMemberNamed := func() bool {
		return slices.ContainsFunc(requireValue(admin.GetStatus(t.Context())).Problems, func(problem string) bool {
			return strings.Contains(problem, name)
		})
	}

	// The member needs up to 3 intervals to change its gateway, and the asking gateway 2 to learn that.
	time.Sleep(5 * membership.SyncInterval)
	var err error
	for range 5 {
		if !isMemberNamed() {
			err = fmt.Errorf("the status of %s has no problem that names %s", askingGateway.Name, name)
			break
		}
	}
	requireSuccess(t, err)

	requireSuccess(t, cluster.KillNode(cluster.Config.GetNodes(config.RoleGateway)[0].ID))
	waitUntil(t, "the cut shows without the other gateway", isMemberNamed)
}
