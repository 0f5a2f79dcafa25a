package config

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
)

func saveWithRelativeSecrets(t *testing.T, cluster *Cluster, path string) {
	t.Helper()
	cluster.SecretsDirectory = "secrets"
	if err := cluster.Save(path); err != nil {
		t.Fatal(err)
	}
}

func TestAddedNodeGetsNoRemovedNodesID(t *testing.T) {
	directory := t.TempDir()
	cluster, path := initializeCluster(t, directory, "a", "a"), filepath.Join(directory, FileName)
	removed := cluster.Nodes[len(cluster.Nodes)-1]
	cluster.Nodes = cluster.Nodes[:len(cluster.Nodes)-1]
	saveWithRelativeSecrets(t, cluster, path)
	machine := Machine{Name: "new", Region: "a", Address: netip.MustParseAddr("192.0.2.9")}
	if added := requireValue(AddNodes(path, machine, []Role{RoleCore}, 7000, 1))[0]; added.ID != removed.ID+1 {
		t.Errorf("the added node has ID %d, expected %d", added.ID, removed.ID+1)
	}
}

func TestExportRemovesAKeyThatTheClusterDirectoryHasLost(t *testing.T) {
	directory, output := t.TempDir(), t.TempDir()
	machine := initializeCluster(t, directory, "a").Nodes[0].Machine
	requireValue(ExportMachine(filepath.Join(directory, FileName), machine, output))
	stalePath := filepath.Join(output, "secrets", "gateway-9.pem")
	if err := os.WriteFile(stalePath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	requireValue(ExportMachine(filepath.Join(directory, FileName), machine, output))
	if _, err := os.Stat(stalePath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("%s has error %v, expected %v", stalePath, err, fs.ErrNotExist)
	}
}

func TestExportRemovesTheKeyOfAMovedNode(t *testing.T) {
	directory, output := t.TempDir(), t.TempDir()
	cluster, path := initializeCluster(t, directory, "a", "b", "c"), filepath.Join(directory, FileName)
	moved := cluster.GetNodes(RoleFloor)[2]
	oldMachine := moved.Machine
	requireValue(ExportMachine(path, oldMachine, output))
	moved.Machine = "new"
	saveWithRelativeSecrets(t, cluster, path)
	for target, expected := range map[string]error{output: fs.ErrNotExist, directory: nil} {
		requireValue(ExportMachine(path, oldMachine, target))
		if _, err := os.Stat(filepath.Join(target, "secrets", moved.Name+nodeFileExtension)); !errors.Is(err, expected) {
			t.Errorf("the key in %s has error %v, expected %v", target, err, expected)
		}
	}
}

func TestGatewayListensOnBothAddressFamilies(t *testing.T) {
	machine := Machine{Name: "m", Region: "a", Address: netip.MustParseAddr("192.0.2.1"), PublicAddress: netip.MustParseAddr("2001:db8::1")}
	if address := LayOutNodes([]Machine{machine}, 7000, 1)[0].GetHTTPListenAddress(); address.String() != "[::]:7000" {
		t.Errorf("the gateway listens on %s, expected [::]:7000", address)
	}
}

func TestAddedNodeGetsNoIDWhoseKeyWasDeleted(t *testing.T) {
	directory := t.TempDir()
	cluster, path := initializeCluster(t, directory, "a", "a"), filepath.Join(directory, FileName)
	removed := cluster.Nodes[len(cluster.Nodes)-1]
	cluster.Nodes = cluster.Nodes[:len(cluster.Nodes)-1]
	for range 2 {
		saveWithRelativeSecrets(t, cluster, path)
		if err := os.Remove(filepath.Join(directory, "secrets", removed.Name+nodeFileExtension)); err != nil {
			t.Fatal(err)
		}
		machine := Machine{Name: "new", Region: "a", Address: netip.MustParseAddr("192.0.2.9")}
		added := requireValue(AddNodes(path, machine, []Role{RoleCore}, 7000, 1))[0]
		if added.ID != removed.ID+1 {
			t.Errorf("the added node has ID %d, expected %d", added.ID, removed.ID+1)
		}
		removed = added
	}
}
