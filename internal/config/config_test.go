package config

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var validFile = strings.ReplaceAll(`secrets_directory: secrets
data_directory: data
floor:
  directory: [2]
  shards: [[2]]
nodes:
  - {id: 1, name: g, role: gateway, region: r, machine: m, fingerprint: HASH, control_address: "127.0.0.1:1", http_address: "[::1]:2"}
  - {id: 2, name: f, role: floor, region: r, machine: m, fingerprint: HASH, control_address: "127.0.0.1:3"}
  - {id: 3, name: c, role: core, region: r, machine: m, fingerprint: HASH, control_address: "127.0.0.1:4", media_address: "127.0.0.1:5"}
  - id: 4
    name: edge
    role: relay
    region: north
    machine: m
    fingerprint: HASH
    control_address: 127.0.0.1:6
    media_address: 127.0.0.1:7
    media_listen_address: 0.0.0.0:8
    worker_count: 2
`, "HASH", strings.Repeat("AB:", 31)+"AB")

func TestParseAppliesAddressDefaults(t *testing.T) {
	for _, text := range []string{validFile, "\ufeff# comment\r\n" + strings.ReplaceAll(validFile, "\n", "\r\n")} {
		cluster, err := parseCluster([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		node := cluster.GetNode(4)
		addresses := fmt.Sprint(node.GetControlListenAddress(), node.GetMediaListenAddress(), node.GetPublicMediaAddress())
		if expected := "127.0.0.1:6 0.0.0.0:8 127.0.0.1:7"; addresses != expected {
			t.Errorf("addresses = %s, expected %s", addresses, expected)
		}
	}
}

func TestParseErrorsNameLineFieldAndValue(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"role: relay", "role: hub", `line 12: nodes[3].role is "hub": expected one of [gateway floor core relay recorder]`},
		{"id: 4", "id: 3", `line 10: nodes[3].id is "3": duplicates nodes[2].id`},
		{"id: 4", "id: four", `line 10: nodes[3].id: at "four"`},
		{"id: 4", "id: 70000", `line 10: nodes[3].id: at "70000"`},
		{"name: edge", "name: ../edge", `line 11: nodes[3].name is "../edge"`},
		{"worker_count: 2", "workers: 2", `line 19: nodes[3].workers: at "workers": unknown field`},
		{"worker_count: 2", "worker_count: -1", `line 19: nodes[3].worker_count is "-1"`},
		{"worker_count: 2", "region: south", `line 19: mapping key "region" already defined`},
		{
			"worker_count: 2", "http_address: 127.0.0.1:9",
			`line 19: nodes[3].http_address is "127.0.0.1:9": the field does not apply to role relay`,
		},
		{"127.0.0.1:7", "localhost", `line 17: nodes[3].media_address is "localhost": expected an IP address and a port`},
		{"127.0.0.1:7", "127.0.0.1:5", `line 17: nodes[3].media_address is "127.0.0.1:5": duplicates nodes[2].media_address`},
		{"127.0.0.1:7", "0.0.0.0:7", `line 17: nodes[3].media_address is "0.0.0.0:7": others dial this address`},
		{"    media_address: 127.0.0.1:7\n", "", `line 10: nodes[3].media_address: the field is required for role relay`},
		{"    fingerprint: AB:", "    fingerprint: ", `line 15: nodes[3].fingerprint is "AB:`},
		{"[[2]]", "[[2, 4]]", `line 5: floor.shards[0][1] is "4": expected the ID of a node with role floor`},
		{"[2]", "[2, 2]", `line 4: floor.directory[1] is "2": the group already lists this node`},
		{"[[2]]", "[]", `line 5: floor.shards: has 0 shards`},
		{"role: core", "role: relay", `nodes: expected at least one node with role core`},
		{"floor:\n", "allowed_origins: [https://a.org/course]\nfloor:\n", `line 3: allowed_origins[0] is "https://a.org/course"`},
		{"floor:\n", "allowed_origins: ['*']\nfloor:\n", `line 3: allowed_origins[0] is "*": expected an origin`},
		{"floor:\n", "branding: {color: blue}\nfloor:\n", `line 3: branding.color is "blue": expected six hexadecimal digits`},
		{"floor:\n", "branding: {logo_url: 'https://a.org/a;b'}\nfloor:\n", `line 3: branding.logo_url is "https://a.org/a;b"`},
		{validFile, "", "expected exactly one YAML document"},
	} {
		_, err := parseCluster([]byte(strings.Replace(validFile, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: error = %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func FuzzParseCluster(f *testing.F) {
	f.Add(validFile)
	f.Fuzz(func(t *testing.T, text string) {
		if cluster, err := parseCluster([]byte(text)); err == nil && cluster.Validate() != nil {
			t.Errorf("parseCluster returned an invalid cluster: %v", cluster.Validate())
		}
	})
}

func layOutMachines(regions ...string) []Node {
	var machines []Machine
	for index, region := range regions {
		machines = append(machines, Machine{
			Name: fmt.Sprint("m", index), Region: region, Address: netip.AddrFrom4([4]byte{127, 0, 0, byte(index + 1)}),
		})
	}
	return LayOutNodes(machines, 7000, 4)
}

func initializeCluster(t *testing.T, directory string, regions ...string) *Cluster {
	t.Helper()
	nodes := layOutMachines(regions...)
	cluster, err := Initialize(directory, nodes, LayOutFloor(nodes, 2))
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestLayoutGivesNoRegionAMajority(t *testing.T) {
	for regions, expected := range map[string]map[string]int{
		"a a a b b b c": {"a": 2, "b": 2, "c": 1},
		"a a a b c":     {"a": 1, "b": 1, "c": 1},
	} {
		cluster := initializeCluster(t, t.TempDir(), strings.Fields(regions)...)
		for _, group := range append(cluster.Floor.Shards, cluster.Floor.Directory) {
			counts := make(map[string]int)
			for _, id := range group {
				counts[cluster.GetNode(id).Region]++
			}
			if !reflect.DeepEqual(counts, expected) {
				t.Errorf("regions %s: group %v has replicas per region %v, expected %v", regions, group, counts, expected)
			}
		}
	}
}

func TestLoopbackMachinesGetDistinctDebugAddresses(t *testing.T) {
	seen := make(map[netip.AddrPort]bool)
	for _, node := range layOutMachines("a", "b") {
		if seen[node.DebugAddress] {
			t.Errorf("%s reuses the debug address %s", node.Name, node.DebugAddress)
		}
		seen[node.DebugAddress] = true
	}
}

func TestInitializeWritesPrivateSecretsAndNeverOverwrites(t *testing.T) {
	directory := t.TempDir()
	cluster := initializeCluster(t, directory, "a")
	paths, _ := filepath.Glob(cluster.getSecretPath("*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: info = %v, error = %v, expected mode 0600", path, info, err)
		}
	}
	if _, err := Initialize(directory, cluster.Nodes, cluster.Floor); err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Errorf("second Initialize: error = %v, expected a refusal", err)
	}
	signingKey, err := cluster.LoadTokenSigningKey()
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range cluster.Nodes {
		secrets, err := cluster.LoadSecrets(&node)
		if err != nil {
			t.Fatal(err)
		}
		if (secrets.Tickets == nil) != (node.Role == RoleFloor) ||
			slices.ContainsFunc(secrets.TokenKeys, signingKey.Public().(ed25519.PublicKey).Equal) != (node.Role == RoleGateway) {
			t.Errorf("%s did not load exactly the keys of its role", node.Name)
		}
	}
}

func TestLoadSecretsNamesTheFaultyFile(t *testing.T) {
	foreign := initializeCluster(t, t.TempDir(), "a")
	for expected, damage := range map[string]func(c *Cluster) error{
		"ticket.key has mode 0644":         func(c *Cluster) error { return os.Chmod(c.getSecretPath("ticket.key"), 0o644) },
		"token.pub: no such file":          func(c *Cluster) error { return os.Remove(c.getSecretPath("token.pub")) },
		"ticket.key: expected a PEM block": func(c *Cluster) error { return os.Truncate(c.getSecretPath("ticket.key"), 10) },
		"gateway-1.pem has node ID 2": func(c *Cluster) error {
			return os.Rename(c.getSecretPath("floor-1.pem"), c.getSecretPath("gateway-1.pem"))
		},
		"gateway-1.pem: verify against ca.": func(c *Cluster) error {
			return os.Rename(foreign.getSecretPath("ca.crt"), c.getSecretPath("ca.crt"))
		},
	} {
		cluster := initializeCluster(t, t.TempDir(), "a")
		if err := damage(cluster); err != nil {
			t.Fatal(err)
		}
		if _, err := cluster.LoadSecrets(cluster.GetNode(1)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}
