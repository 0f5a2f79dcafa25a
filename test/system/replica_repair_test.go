package system

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

func startIdleCluster(t *testing.T) *localcluster.Cluster {
	t.Helper()
	cluster := requireValue(localcluster.Create(localcluster.Options{
		Directory: t.TempDir(), Binary: binaryPath, Nodes: localcluster.GetDefaultNodes(),
	}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	return cluster
}

func requireCommandFailure(t *testing.T, cluster *localcluster.Cluster, arguments, expected string) {
	t.Helper()
	if output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), arguments); err == nil || !strings.Contains(output, expected) {
		t.Fatalf("classroom %s: error = %v, output = %q, expected a failure with %q", arguments, err, output, expected)
	}
}

func TestLastReplicaCanBeBackedUpAfterItsRestart(t *testing.T) {
	t.Parallel()
	cluster := startIdleCluster(t)
	floors := cluster.Config.GetNodes(config.RoleFloor)
	requireOutput(t, cluster, "class create physics", "physics")
	// This waits until floor-1 has stored the class.
	requireOutput(t, cluster, "replica backup floor-1 current.backup", "")
	for _, node := range floors {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	requireSuccess(t, os.RemoveAll(cluster.Config.GetDataDirectory(floors[1])))
	for _, node := range floors[:2] {
		requireSuccess(t, cluster.StartNode(node.ID))
		waitForOutput(t, cluster, "replica status "+node.Name, "waiting for")
	}
	requireCommandFailure(t, cluster, "replica backup floor-2 empty.backup --allow-stale", "data")
	requireOutput(t, cluster, "replica backup floor-1 stale.backup --allow-stale", "")
	for _, node := range floors[:2] {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	for _, node := range floors {
		requireSuccess(t, os.RemoveAll(cluster.Config.GetDataDirectory(node)))
		requireOutput(t, cluster, "replica restore "+node.Name+" stale.backup", "")
		requireSuccess(t, cluster.StartNode(node.ID))
	}
	requireSuccess(t, cluster.WaitUntilReady(t.Context(), floors[0].ID))
	requireCommandFailure(t, cluster, "class create Physics", "physics")
}

func TestReplacementRevokesTheOldMachinesCertificate(t *testing.T) {
	t.Parallel()
	cluster := startIdleCluster(t)
	floors := cluster.Config.GetNodes(config.RoleFloor)
	keyPath := filepath.Join(cluster.Config.SecretsDirectory, "floor-3.pem")
	oldFile, oldKey := requireValue(os.ReadFile(cluster.ConfigPath)), requireValue(os.ReadFile(keyPath))
	requireSuccess(t, cluster.KillNode(floors[2].ID))
	requireOutput(t, cluster, fmt.Sprint("replica replace floor-3 --machine spare --address ", floors[2].ControlAddress), "SIGHUP")
	reloadNodes(t, cluster)
	const metric = "classroom_mesh_rejected_connections_total"
	rejectedCount := readMetric(t, floors[0], metric)

	// The old machine returns with its own files.
	requireSuccess(t, os.WriteFile(cluster.ConfigPath, oldFile, 0o600))
	requireSuccess(t, os.WriteFile(keyPath, oldKey, 0o600))
	requireSuccess(t, cluster.StartNode(floors[2].ID))
	waitUntil(t, "floor-1 rejects the old certificate", func() bool { return readMetric(t, floors[0], metric) > rejectedCount+2 })
	waitForOutput(t, cluster, "replica status floor-3", "waiting for a leader")
}

func TestReplacementEditsAFileWithNoBreakSpaces(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, config.FileName)
	requireValue(runCommand(t, directory, "init m1,north,127.0.9.1 m2,south,127.0.9.2 m3,east,127.0.9.3"))
	content := strings.ReplaceAll(string(requireValue(os.ReadFile(path))), " ", "\u00a0")
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	if output, err := runCommand(t, directory, "replica replace floor-3 --machine m7 --address 127.0.9.7:7900"); err != nil {
		t.Fatal(output)
	}
	cluster := requireValue(config.Load(path))
	replaced := requireValue(cluster.FindNode(config.RoleFloor, "floor-3"))
	if _, err := cluster.LoadSecrets(replaced); err != nil || replaced.Machine != "m7" {
		t.Errorf("machine = %s, error = %v, expected m7 and a matching key", replaced.Machine, err)
	}
}
