package config

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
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

func TestAdditionRecordsTheLastNodeIDInEveryLayoutOfTheFile(t *testing.T) {
	for name, editText := range map[string]func(string) string{
		"unchanged": func(text string) string { return text },
		"indented":  func(text string) string { return "  " + strings.ReplaceAll(text, "\n", "\n  ") },
		"comments":  func(text string) string { return "# a\n---\n" + strings.Replace(text, "\nnodes:", "\n# b\nnodes:", 1) },
		"set":       func(text string) string { return "# a\n\"last_node_id\": 900 # b\n" + text },
		"empty":     func(text string) string { return "last_node_id:\n" + text },
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			initializeCluster(t, directory, "a")
			path := filepath.Join(directory, FileName)
			edited := editText(string(requireValue(os.ReadFile(path))))
			if err := os.WriteFile(path, []byte(edited), 0o600); err != nil {
				t.Fatal(err)
			}
			machine := Machine{Name: "new", Region: "a", Address: netip.MustParseAddr("192.0.2.9")}
			for range 2 {
				previousID := requireValue(Load(path)).LastNodeID
				added := requireValue(AddNodes(path, machine, []Role{RoleCore, RoleRelay}, 7000, 1))
				if lastID := requireValue(Load(path)).LastNodeID; lastID != added[1].ID || added[0].ID <= previousID {
					t.Errorf("last_node_id went from %d to %d with the nodes %d and %d", previousID, lastID, added[0].ID, added[1].ID)
				}
			}
			if text := string(requireValue(os.ReadFile(path))); strings.Count(text, "#") != strings.Count(edited, "#") {
				t.Errorf("the file has lost a comment:\n%s", text)
			}
		})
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
