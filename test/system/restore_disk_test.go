//go:build faults

package system

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/namespace"
)

func TestFaultRestoreFailsOnAFullDisk(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	cluster := requireValue(localcluster.Create(localcluster.Options{
		Directory: t.TempDir(), Binary: binaryPath, Nodes: localcluster.GetDefaultNodes(),
	}))
	requireSuccess(t, cluster.Start(t.Context()))
	directory := filepath.Dir(cluster.ConfigPath)
	requireValue(runCommand(t, directory, "replica backup floor-1 floor.backup"))
	requireSuccess(t, cluster.Stop())
	dataDirectory := cluster.Config.GetDataDirectory(cluster.Config.GetNodes(config.RoleFloor)[0])
	requireSuccess(t, syscall.Mount("tmpfs", dataDirectory, "tmpfs", 0, "size=64k"))
	t.Cleanup(func() { requireSuccess(t, syscall.Unmount(dataDirectory, syscall.MNT_DETACH)) })
	requireSuccess(t, os.WriteFile(filepath.Join(dataDirectory, "filler"), make([]byte, 64<<10), 0o600))
	if output, err := runCommand(t, directory, "replica restore floor-1 floor.backup"); !strings.Contains(output, "no space left") {
		t.Errorf("error = %v with output %q, expected a report of the full disk", err, output)
	}
}
