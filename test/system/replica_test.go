package system

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/node"
)

func TestReplicaCommands(t *testing.T) {
	t.Parallel()
	cluster := requireValue(localcluster.Create(localcluster.Options{
		Directory: t.TempDir(), Binary: binaryPath, Nodes: localcluster.GetDefaultNodes(),
	}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	directory, floors := filepath.Dir(cluster.ConfigPath), cluster.Config.GetNodes(config.RoleFloor)
	requireOutput := func(arguments, expected string, isFailure bool) {
		t.Helper()
		if output, err := runCommand(t, directory, arguments); (err != nil) != isFailure || !strings.Contains(output, expected) {
			t.Fatalf("classroom %s: error = %v, output = %q, expected %q", arguments, err, output, expected)
		}
	}
	waitForState := func(name, expected string) {
		t.Helper()
		waitUntil(t, name+" is "+expected, func() bool {
			output, err := runCommand(t, directory, "replica status "+name)
			return err == nil && !slices.ContainsFunc(strings.Split(output, "\n")[1:], func(row string) bool {
				return !strings.HasSuffix(row, expected)
			})
		})
	}
	requireOutput("class create physics", "physics", false)

	damagedStore := filepath.Join(cluster.Config.GetDataDirectory(floors[0]), "damaged-1")
	requireSuccess(t, os.Mkdir(damagedStore, 0o700))
	requireOutput("status", "floor-1 keeps the damaged store "+damagedStore, true)
	requireSuccess(t, os.Remove(damagedStore))

	// A replacement starts with an empty disk at another address.
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	replace := fmt.Sprintf("replica replace floor-3 --machine spare --address %s", listener.Addr())
	requireOutput(replace, "stop it first", true)
	requireSuccess(t, cluster.KillNode(floors[2].ID))
	requireSuccess(t, os.RemoveAll(cluster.Config.GetDataDirectory(floors[2])))
	requireOutput(fmt.Sprintf("replica replace floor-3 --machine spare --address %s", floors[0].ControlAddress), "control_address", true)
	requireOutput(replace, "SIGHUP", false)
	for _, running := range cluster.Config.Nodes {
		if running.ID != floors[2].ID {
			requireSuccess(t, syscall.Kill(cluster.GetPID(running.ID), syscall.SIGHUP))
		}
	}
	requireSuccess(t, listener.Close())
	requireSuccess(t, cluster.StartNode(floors[2].ID))
	waitForState("floor-3", "serving")

	requireOutput("replica backup floor-3 floor.backup", "", false)
	requireOutput("replica backup floor-3 floor.backup", "file exists", true)
	requireOutput("replica restore floor-3 floor.backup", "lock floor data directory", true)
	response, err := http.Get("http://" + floors[2].DebugAddress.String() + node.BackupPath)
	requireSuccess(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusUnauthorized {
		t.Errorf("a backup without authorization has status %d", response.StatusCode)
	}

	// Every disk is lost, and two of the three nodes return from the backup. They wait for the third, which returns empty.
	for _, lost := range floors {
		requireSuccess(t, cluster.KillNode(lost.ID))
		requireSuccess(t, os.RemoveAll(cluster.Config.GetDataDirectory(lost)))
	}
	for _, restored := range floors[:2] {
		requireOutput("replica restore "+restored.Name+" floor.backup floor.backup", "directory in backup 2", true)
		requireOutput("replica restore "+restored.Name+" floor.backup floor.backup --use-file-order", "", false)
		requireSuccess(t, cluster.StartNode(restored.ID))
	}
	waitForState("floor-1", fmt.Sprint("waiting for its last member, node ", floors[2].ID))
	requireOutput("replica backup floor-1 other.backup", "may lack data", true)
	requireOutput("replica force-recovery floor-1", "--accept-data-loss", true)
	requireOutput("replica force-recovery floor-1 --accept-data-loss", "override", false)
	requireSuccess(t, cluster.StartNode(floors[2].ID))
	waitForState("floor-2", "serving")
	requireOutput("class create chemistry", "chemistry", false)
	requireOutput("class list", "physics", false)
}
