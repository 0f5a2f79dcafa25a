package system

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// exportNode returns the path of the cluster file in a new export of the machine of node.
func exportNode(t *testing.T, cluster *localcluster.Cluster, node *config.Node) string {
	outputDirectory := t.TempDir()
	requireValue(config.ExportMachine(cluster.ConfigPath, node.Machine, outputDirectory))
	return filepath.Join(outputDirectory, config.FileName)
}

// restartWithConfig returns once node is ready with the cluster file at configPath.
func restartWithConfig(t *testing.T, cluster *localcluster.Cluster, node *config.Node, configPath string) {
	t.Helper()
	defer func(original string) { cluster.ConfigPath = original }(cluster.ConfigPath)
	cluster.ConfigPath = configPath
	requireSuccess(t, cluster.RestartNode(node.ID))
	requireSuccess(t, cluster.WaitUntilReady(t.Context(), node.ID))
}

// replaceAddress replaces oldAddress with newAddress in the cluster file at configPath.
func replaceAddress(t *testing.T, configPath string, oldAddress, newAddress netip.AddrPort) {
	t.Helper()
	content := requireValue(os.ReadFile(configPath))
	edited := bytes.ReplaceAll(content, fmt.Appendf(nil, ": %s\n", oldAddress), fmt.Appendf(nil, ": %q\n", newAddress))
	if bytes.Equal(content, edited) {
		t.Fatalf("%s has no address %s", configPath, oldAddress)
	}
	requireSuccess(t, os.WriteFile(configPath, edited, 0o644))
}

func getGatewayStatus(t *testing.T, cluster *localcluster.Cluster, gateway *config.Node) api.ClusterStatus {
	client := cluster.GetAdminClient()
	client.GatewayURL = gateway.GetURL()
	return requireValue(client.GetStatus(t.Context()))
}

func TestEnrolledNodeFollowsARollbackOfAGatewaysAddress(t *testing.T) {
	t.Parallel()
	cluster, moved := startTwoGatewayCluster(t)
	other := cluster.Config.GetNodes(config.RoleGateway)[0]
	previousFile, previousExport := requireValue(os.ReadFile(cluster.ConfigPath)), exportNode(t, cluster, moved)
	restartWithConfig(t, cluster, other, exportNode(t, cluster, other))
	token, _ := createJoinToken(t, cluster, config.RoleRelay, time.Hour)
	member := startMember(t, cluster, config.RoleRelay, token)
	waitForMember(t, cluster, member)
	installExport := func(configPath string) {
		requireSuccess(t, cluster.KillNode(moved.ID))
		reloadNodes(t, cluster)
		restartWithConfig(t, cluster, moved, configPath)
		time.Sleep(3 * membership.SyncInterval)
	}

	newAddress := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), moved.ControlAddress.Port())
	replaceAddress(t, cluster.ConfigPath, moved.ControlAddress, newAddress)
	installExport(exportNode(t, cluster, moved))
	requireSuccess(t, os.WriteFile(cluster.ConfigPath, previousFile, 0o644))
	installExport(previousExport)

	requireSuccess(t, cluster.KillNode(other.ID))
	waitUntil(t, "the member answers the gateway at its previous address", func() bool {
		return slices.ContainsFunc(getGatewayStatus(t, cluster, moved).Nodes, func(node api.NodeStatus) bool {
			return node.Machine == member.Node.Machine && node.Report != nil
		})
	})
}

func TestGatewayDropsAGatewayThatWasDeletedWhileItWasDown(t *testing.T) {
	t.Parallel()
	cluster, outdated := startTwoGatewayCluster(t)
	requireOutput(t, cluster, "add added,north,127.0.0.1 --roles gateway", "gateway-3")
	deletedID, current := requireValue(cluster.AdoptAddedNodes())[0], requireValue(os.ReadFile(cluster.ConfigPath))
	reloadNodes(t, cluster)
	requireSuccess(t, cluster.StartNode(deletedID))
	waitForOutput(t, cluster, "member list", `gateway-3 .* active`)
	outdatedExport, first := exportNode(t, cluster, outdated), cluster.Config.GetNodes(config.RoleGateway)[0]
	requireSuccess(t, cluster.KillNode(outdated.ID))

	requireSuccess(t, os.WriteFile(cluster.ConfigPath, current[:bytes.LastIndex(current, []byte("- id:"))], 0o644))
	requireSuccess(t, cluster.ReloadNode(first.ID))
	waitForOutput(t, cluster, "member list", `gateway-3 .* revoked`)
	requireSuccess(t, cluster.KillNode(first.ID))
	restartWithConfig(t, cluster, outdated, outdatedExport)
	waitUntil(t, "the outdated gateway has dropped the deleted one", func() bool {
		return readMetric(t, outdated, "classroom_config_node_count") == float64(len(cluster.Config.Nodes)-1)
	})
}

func TestStatusAcceptsAGatewaysOwnAddressForAnotherGateway(t *testing.T) {
	t.Parallel()
	cluster, gateway := startTwoGatewayCluster(t)
	configPath, address := exportNode(t, cluster, gateway), cluster.Config.GetNodes(config.RoleGateway)[0].ControlAddress
	// The IPv4-mapped address reaches the same listener.
	replaceAddress(t, configPath, address, netip.AddrPortFrom(netip.AddrFrom16(address.Addr().As16()), address.Port()))
	restartWithConfig(t, cluster, gateway, configPath)
	waitUntil(t, "the status has no problem", func() bool { return len(getGatewayStatus(t, cluster, gateway).Problems) == 0 })
}

func TestNewGatewayMayHaveAUsedNodeID(t *testing.T) {
	t.Parallel()
	for name, createGateway := range map[string]func(*testing.T, *localcluster.Cluster) link.NodeID{
		"changed role": func(t *testing.T, cluster *localcluster.Cluster) link.NodeID {
			edited := cluster.Config.Clone()
			node := edited.GetNodes(config.RoleRelay)[1]
			requireSuccess(t, cluster.KillNode(node.ID))
			*node = config.Node{
				ID: node.ID, Name: node.Name, Role: config.RoleGateway, Region: node.Region, Machine: node.Machine,
				Fingerprint: node.Fingerprint, ControlAddress: node.ControlAddress, DebugAddress: node.DebugAddress,
				HTTPAddress: node.MediaAddress,
			}
			requireSuccess(t, edited.Save(cluster.ConfigPath))
			cluster.Config = edited
			return node.ID
		},
		"restored cluster directory": func(t *testing.T, cluster *localcluster.Cluster) link.NodeID {
			lastIDPath := filepath.Join(cluster.Config.SecretsDirectory, "last-node-id")
			previousFile, previousLastID := requireValue(os.ReadFile(cluster.ConfigPath)), requireValue(os.ReadFile(lastIDPath))
			requireOutput(t, cluster, "add lost,north,127.0.0.1 --roles relay", "relay-3")
			reloadNodes(t, cluster)
			requireSuccess(t, os.WriteFile(cluster.ConfigPath, previousFile, 0o644))
			requireSuccess(t, os.WriteFile(lastIDPath, previousLastID, 0o600))
			requireSuccess(t, os.Remove(filepath.Join(cluster.Config.SecretsDirectory, "relay-3.pem")))
			requireOutput(t, cluster, "add added,north,127.0.0.1 --roles gateway", "gateway-3")
			return requireValue(cluster.AdoptAddedNodes())[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startTwoGatewayCluster(t)
			id := createGateway(t, cluster)
			reloadNodes(t, cluster)
			restartWithConfig(t, cluster, cluster.Config.GetNode(id), cluster.ConfigPath)
			waitUntil(t, "the status has no problem", func() bool {
				return len(requireValue(cluster.GetAdminClient().GetStatus(t.Context())).Problems) == 0
			})
		})
	}
}
