package system

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/config"
)

func TestStatusNamesTheNodesThatDifferFromTheClusterDirectory(t *testing.T) {
	t.Parallel()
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

func TestStatusNamesAGatewayWithAnOutdatedSecretOrWithoutItsCache(t *testing.T) {
	t.Parallel()
	cluster, gateway := startTwoGatewayCluster(t)
	writeSecret := func(name string, content []byte) {
		requireSuccess(t, os.WriteFile(filepath.Join(cluster.Config.SecretsDirectory, name), content, 0o600))
	}
	writeSecret("webhook.key", []byte("whsec_"+strings.Repeat("a", 32)))
	cluster.Config.WebhookURL = cluster.GetGatewayURL("")
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	writeSecret("webhook.key", []byte("whsec_"+strings.Repeat("b", 32)))
	requireSuccess(t, cluster.ReloadNode(cluster.Config.Nodes[0].ID))
	waitForOutput(t, cluster, "status", `problems:\s+gateway-2 has webhook keys \w+, but the cluster directory has \w+$`)

	// A directory in place of the temporary file makes each write fail.
	obstaclePath := cluster.Config.GetDataDirectory(gateway) + ".membership.new"
	waitUntil(t, "no write is in progress", func() bool { return os.Mkdir(obstaclePath, 0o700) == nil })
	reloadNodes(t, cluster)
	waitForOutput(t, cluster, "status", "on gateway-2, the membership cannot be cached")
	requireSuccess(t, os.Remove(obstaclePath))
	waitUntil(t, "status passes", func() bool {
		_, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "status")
		return err == nil
	})

	gateway.TLSCertificate, gateway.TLSKey = "gateway-1.pem", "gateway-1.pem"
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireCommandFailure(t, cluster, "status", "gateway-2 has tls_certificate unset, but the cluster directory has")
}
