package main

import (
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/config"
)

func TestStatusNamesTheNodesThatDifferFromTheClusterDirectory(t *testing.T) {
	cluster := startIdleCluster(t)
	requireOutput(t, cluster, "key add token", "")
	requireCommandFailure(t, cluster, "status", "gateway-1 has token keys")
	requireOutput(t, cluster, "key add ticket", "")
	requireCommandFailure(t, cluster, "status", "relay-1 has ticket keys")
	cluster.Config.RetentionDays++
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireCommandFailure(t, cluster, "status", "floor-1 has retention_days unset, but the cluster directory has 1")

	requireSuccess(t, cluster.ReloadNode(cluster.Config.GetNodes(config.RoleGateway)[0].ID))
	waitUntil(t, "status names only the nodes without a reload", func() bool {
		output, _ := runCommand(t, filepath.Dir(cluster.ConfigPath), "status")
		return strings.Contains(output, "relay-1 has ticket keys") && !strings.Contains(output, "gateway-1 has")
	})
	reloadNodes(t, cluster)
	requireOutput(t, cluster, "status", "ready")
}
