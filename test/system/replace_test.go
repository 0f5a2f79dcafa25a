package system

import (
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"

	"zuhra.academy/classroom/internal/config"
)

func TestReplacedReplicaGetsAFreeDebugPort(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, config.FileName)
	requireValue(runCommand(t, directory, "init m1,north,127.0.9.1 m2,south,127.0.9.2 m3,east,127.0.9.3"))
	requireValue(runCommand(t, directory, "add m7,east,127.0.9.7 --roles relay,core,gateway"))
	// Machines that are not on loopback have the same debug addresses.
	cluster := requireValue(config.Load(path))
	shared := requireValue(cluster.FindNode(config.RoleFloor, "floor-3")).DebugAddress
	editNode(t, path, cluster.Nodes[len(cluster.Nodes)-1].ID, func(node *config.Node) { node.DebugAddress = shared })
	requireValue(runCommand(t, directory, "replica replace floor-3 --machine m7 --address 127.0.9.7:7900"))
	addresses := make(map[netip.AddrPort]bool)
	for _, node := range requireValue(config.Load(path)).Nodes {
		if node.Machine == "m7" {
			addresses[node.DebugAddress] = true
		}
	}
	if len(addresses) != 4 {
		t.Errorf("the four nodes of m7 have the debug addresses %v", addresses)
	}
}

func TestReplacedReplicaGetsADebugAddressOfItsNewMachine(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ debugIP, controlIP, expected string }{
		{"10.0.0.3", "10.0.0.7", "10.0.0.7"},
		{"10.0.0.3", "192.0.2.7", "127.0.0.1"},
		{"10.0.0.3", "127.0.9.3", "10.0.0.3"},
		{"127.0.0.1", "10.0.0.7", "127.0.0.1"},
		{"0.0.0.0", "10.0.0.7", "0.0.0.0"},
	} {
		directory := t.TempDir()
		path := filepath.Join(directory, config.FileName)
		requireValue(runCommand(t, directory, "init m1,north,127.0.9.1 m2,south,127.0.9.2 m3,east,127.0.9.3"))
		cluster := requireValue(config.Load(path))
		requireValue(cluster.FindNode(config.RoleFloor, "floor-3")).DebugAddress = netip.MustParseAddrPort(test.debugIP + ":7950")
		requireSuccess(t, cluster.Save(path))
		requireValue(runCommand(t, directory, "replica replace floor-3 --machine m7 --address "+test.controlIP+":7900"))
		actual := requireValue(requireValue(config.Load(path)).FindNode(config.RoleFloor, "floor-3")).DebugAddress
		if actual.String() != test.expected+":7950" {
			t.Errorf("%+v: debug_address = %s", test, actual)
		}
	}
}

func TestOnlyAReplacedReplicaHasAPredecessor(t *testing.T) {
	t.Parallel()
	for _, isFlowStyle := range []bool{false, true} {
		directory := t.TempDir()
		path := filepath.Join(directory, config.FileName)
		requireValue(runCommand(t, directory, "init m1,north,127.0.9.1 m2,south,127.0.9.2 m3,east,127.0.9.3"))
		generations := map[string]uint64{}
		for _, address := range []string{"127.0.9.7:7900", "127.0.9.8:7900"} {
			if isFlowStyle {
				requireSuccess(t, os.WriteFile(path, requireValue(yaml.YAMLToJSON(requireValue(os.ReadFile(path)))), 0o644))
			}
			requireValue(runCommand(t, directory, "replica replace floor-3 --machine m7 --address "+address))
			for _, node := range requireValue(config.Load(path)).Nodes {
				if node.HasPredecessor != (node.Name == "floor-3") {
					t.Errorf("%s has has_predecessor %t", node.Name, node.HasPredecessor)
				}
				if (node.Generation > generations[node.Name]) != node.HasPredecessor {
					t.Errorf("%s has generation %d after %d", node.Name, node.Generation, generations[node.Name])
				}
				generations[node.Name] = node.Generation
			}
		}
	}
}

func TestReplacementAcceptsDocumentMarkers(t *testing.T) {
	t.Parallel()
	replaceNode := func(pattern, replacement string) error {
		directory := t.TempDir()
		path := filepath.Join(directory, config.FileName)
		requireValue(runCommand(t, directory, "init m1,north,127.0.9.1 m2,south,127.0.9.2 m3,east,127.0.9.3"))
		original := requireValue(os.ReadFile(path))
		if strings.Contains(pattern, "}") {
			original = requireValue(yaml.YAMLToJSON(original))
		}
		expression := regexp.MustCompile(pattern)
		if !expression.Match(original) {
			t.Fatalf("%s matches nothing in %s", pattern, original)
		}
		requireSuccess(t, os.WriteFile(path, expression.ReplaceAll(original, []byte(replacement)), 0o644))
		_, err := runCommand(t, directory, "replica replace floor-3 --machine m7 --address 127.0.9.7:7900")
		node := requireValue(requireValue(config.Load(path)).FindNode(config.RoleFloor, "floor-3"))
		if isReplaced := node.Machine == "m7" && node.HasPredecessor; isReplaced != (err == nil) {
			t.Errorf("with %q the error is %v, and the node is %+v", replacement, err, node)
		}
		comment := regexp.MustCompile("#.*").FindString(replacement)
		if !strings.Contains(string(requireValue(os.ReadFile(path))), comment) {
			t.Errorf("the comment %q is missing", comment)
		}
		return err
	}
	requireSuccess(t, replaceNode(`(?s).+`, "---\n$0---\n"))
	requireSuccess(t, replaceNode(`(?s).+`, "# Production\n---\n$0"))
	requireSuccess(t, replaceNode(`(?m)^( *)- (\w+): ([\w-]+)$`, "$1- &node$3\n$1  $2: $3"))
	requireSuccess(t, replaceNode(`("floor-3"[^}]*)}`, "$1 # Rack 4\n  }"))
}

func TestSettingsCoverHasPredecessor(t *testing.T) {
	t.Parallel()
	plain, flagged := config.Cluster{Nodes: []config.Node{{}}}, config.Cluster{Nodes: []config.Node{{HasPredecessor: true}}}
	if maps.Equal(plain.GetSettings(config.RoleFloor), flagged.GetSettings(config.RoleFloor)) {
		t.Error("status cannot tell a cluster file without has_predecessor")
	}
}
