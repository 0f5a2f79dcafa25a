package config

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAddedMachineIsExportedWithOnlyItsOwnSecrets(t *testing.T) {
	directory := t.TempDir()
	initializeCluster(t, directory, "a")
	path := filepath.Join(directory, FileName)
	edited := "# Ask Dilnoza before changing this.\n" + string(requireValue(os.ReadFile(path))) +
		"tokens: {jwks_url: 'https://id.example/keys', audience: classroom}\n"
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(edited, "\n", "\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	requireValue(AddNodes(path, Machine{
		Name: "nat", Region: "west", Address: netip.MustParseAddr("10.0.0.9"), PublicAddress: netip.MustParseAddr("192.0.2.9"),
	}, []Role{RoleRelay}, 7000, 8))
	requireValue(AddNodes(path, Machine{Name: "six", Region: "west", Address: netip.MustParseAddr("2001:db8::1")},
		[]Role{RoleGateway, RoleCore}, 7000, 8))
	if text := string(requireValue(os.ReadFile(path))); !strings.HasPrefix(text, "# Ask Dilnoza") ||
		!strings.Contains(text, "secrets_directory: secrets") {
		t.Errorf("the file lost its comment or its relative path:\n%s", text)
	}
	for machine, expected := range map[string][]string{
		"nat": {"ca.crt", "relay-2.pem", "ticket.key"},
		"six": {"ca.crt", "core-3.pem", "gateway-2.pem", "ticket.key", "token.own.pub", "token.pub"},
	} {
		output := t.TempDir()
		nodes := requireValue(ExportMachine(path, machine, output))
		var names []string
		for _, entry := range requireValue(os.ReadDir(filepath.Join(output, "secrets"))) {
			names = append(names, entry.Name())
		}
		if !slices.Equal(names, expected) {
			t.Errorf("machine %s has secrets %v, expected %v", machine, names, expected)
		}
		exported := requireValue(Load(filepath.Join(output, FileName)))
		for _, node := range nodes {
			secrets := requireValue(exported.LoadSecrets(exported.GetNode(node.ID)))
			if secrets.Tickets.CanSign() == (node.Role == RoleRelay) {
				t.Errorf("CanSign = %t for the exported ticket key of %s", secrets.Tickets.CanSign(), node.Name)
			}
		}
	}
	cluster := requireValue(Load(path))
	relay, gateway := requireValue(cluster.FindNode("", "relay-2")), requireValue(cluster.FindNode("", "gateway-2"))
	if relay.GetPublicMediaAddress().String() != "192.0.2.9:7000" || relay.GetMediaListenAddress().String() != "10.0.0.9:7000" ||
		relay.WorkerCount != 8 {
		t.Errorf("relay behind NAT = %+v", relay)
	}
	if gateway.GetURL() != "https://[2001:db8::1]:7000" || cluster.Tokens.Audience != "classroom" {
		t.Errorf("URL of a gateway off loopback = %s, tokens = %+v", gateway.GetURL(), cluster.Tokens)
	}
	before := requireValue(os.ReadFile(path))
	if _, err := AddNodes(path, Machine{Name: "bad name", Region: "west", Address: netip.MustParseAddr("10.0.0.10")}, []Role{RoleRelay},
		7000, 1); err == nil || !slices.Equal(before, requireValue(os.ReadFile(path))) {
		t.Errorf("an invalid machine: error = %v, or the file has changed", err)
	}
}

func TestTokenKeyRotationKeepsTheKeysOfOtherSigners(t *testing.T) {
	cluster, academy := initializeCluster(t, t.TempDir(), "a"), initializeCluster(t, t.TempDir(), "a")
	path := cluster.getSecretPath(tokenPublicKeyFile)
	foreign := requireValue(os.ReadFile(academy.getSecretPath(tokenPublicKeyFile)))
	if err := os.WriteFile(path, slices.Concat(foreign, requireValue(os.ReadFile(path))), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.LoadSecrets(cluster.GetNode(1)); err == nil || !strings.Contains(err.Error(), "block 1 is another signer's key") {
		t.Errorf("another signer's key without an audience: error = %v", err)
	}
	cluster.Tokens.Audience = "classroom"
	original := requireValue(cluster.LoadTokenSigningKey())
	for index, step := range []struct {
		run                func(KeyKind) error
		isError, isRotated bool
		publicCount        int
	}{
		{cluster.UseKey, true, false, 2}, {cluster.AddKey, false, false, 3}, {cluster.AddKey, true, false, 3},
		{cluster.RetireKeys, true, false, 3}, {cluster.UseKey, false, true, 3}, {cluster.UseKey, false, true, 3},
		{cluster.RetireKeys, false, true, 2},
	} {
		err := step.run(KeyToken)
		secrets := requireValue(cluster.LoadSecrets(cluster.GetNode(1)))
		isRotated, publicCount := !original.Equal(requireValue(cluster.LoadTokenSigningKey())), len(secrets.TokenKeys)+1
		if len(secrets.ForeignTokenKeys) != 1 {
			t.Errorf("step %d: %d foreign keys, expected 1", index, len(secrets.ForeignTokenKeys))
		}
		if (err != nil) != step.isError || isRotated != step.isRotated || publicCount != step.publicCount {
			t.Errorf("step %d: error = %v, rotated = %t, %d public keys", index, err, isRotated, publicCount)
		}
	}
	if !strings.Contains(string(requireValue(os.ReadFile(path))), string(foreign)) {
		t.Error("the other signer's key is gone")
	}
}

func TestUnsafeProviderIsRefused(t *testing.T) {
	directory := t.TempDir()
	initializeCluster(t, directory, "a")
	valid := string(requireValue(os.ReadFile(filepath.Join(directory, FileName))))
	for tokens, expected := range map[string]string{
		"{jwks_url: 'http://id.example/keys', audience: a}": "expected an https URL",
		"{jwks_url: 'https://id.example/keys'}":             "tokens.audience: the field is required",
		"{issuer: a}":                                       "tokens.audience: the field is required",
	} {
		if _, err := parseCluster([]byte(valid + "tokens: " + tokens)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("tokens %s: error = %v, expected %q", tokens, err, expected)
		}
	}
}
