package system

import (
	"flag"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

var fleetRelayCount = flag.Int("relays", 1000, "number of relays that BenchmarkFleet enrols")

// BenchmarkFleet starts a fleet as processes, reads the status with cold connections, and stops the fleet. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	const timeout = 2 * time.Minute
	regions := []string{"north", "south", "east", "west", "center", "coast"}
	var nodes []localcluster.NodeSpec
	for _, region := range regions {
		for _, role := range []config.Role{config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay} {
			nodes = append(nodes, localcluster.NodeSpec{Role: role, Region: region})
		}
	}
	ctx, cluster := b.Context(),
		requireValue(localcluster.Create(localcluster.Options{Directory: b.TempDir(), Binary: binaryPath, Nodes: nodes}))
	defer func() { requireValue(0, cluster.Stop()) }()
	requireValue(0, cluster.Start(ctx))
	token, _, err := cluster.CreateJoinToken(ctx, config.RoleRelay, time.Hour)
	members := make([]*localcluster.Member, requireValue(*fleetRelayCount, err))
	for index := range members {
		members[index] = requireValue(cluster.NewMember(localcluster.NodeSpec{Role: config.RoleRelay, Region: regions[index%len(regions)]},
			token))
	}
	// measureChange reports the time until every gateway has relayCount live relays, and no other.
	measureChange := func(unit string, relayCount int, changeMember func(*localcluster.Member)) {
		start := time.Now()
		for _, member := range members {
			changeMember(member)
		}
		for slices.ContainsFunc(regions, func(region string) bool {
			health, _ := (&api.Client{GatewayURL: cluster.GetGatewayURL(region)}).GetHealth(ctx)
			if time.Since(start) > timeout {
				b.Fatalf("health = %+v after %v, expected %d relays", health, timeout, relayCount)
			}
			return health.RelayCount != relayCount || health.LiveRelayCount != relayCount
		}) {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(time.Since(start).Seconds(), unit)
	}
	measureChange("s/enrolment", len(members)+len(regions), func(m *localcluster.Member) { requireValue(0, m.StartProcess()) })
	for _, unit := range []string{"s/first-status", "s/second-status"} {
		start := time.Now()
		status := requireValue(cluster.GetAdminClient().GetStatus(ctx))
		if b.ReportMetric(time.Since(start).Seconds(), unit); len(status.Problems) > 0 || len(status.Nodes) != len(nodes)+len(members) {
			b.Errorf("after %v the status has %d nodes and %d problems: %.300s", time.Since(start), len(status.Nodes), len(status.Problems),
				strings.Join(status.Problems, "; "))
		}
	}
	measureChange("s/departure", len(regions), func(m *localcluster.Member) { m.SendSignal(syscall.SIGTERM) })
	for _, member := range members {
		requireValue(0, member.WaitForExit(ctx))
	}
}
