package config

import (
	"encoding/hex"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestProofKeyOutlastsRotationsAndReachesFloorNodesButNoRelay(t *testing.T) {
	directory := t.TempDir()
	cluster, path := initializeCluster(t, directory, "a"), filepath.Join(directory, FileName)
	original := requireValue(cluster.LoadProofKey())
	for range 2 {
		for _, runStep := range []func(KeyKind) error{cluster.AddKey, cluster.UseKey, cluster.RetireKeys} {
			if err := runStep(KeyTicket); err != nil || requireValue(cluster.LoadProofKey()).GetDigest() != original.GetDigest() {
				t.Fatalf("a step of the rotation returned %v, or changed the proof key", err)
			}
		}
	}
	for index, role := range []Role{RoleRelay, RoleFloor, RoleCore} {
		machine := Machine{Name: string(role), Region: "a", Address: netip.AddrFrom4([4]byte{127, 0, 1, byte(index + 1)})}
		requireValue(AddNodes(path, machine, []Role{role}, 7000, 1))
		outputDirectory := t.TempDir()
		node := requireValue(ExportMachine(path, machine.Name, outputDirectory))[0]
		exported := requireValue(Load(filepath.Join(outputDirectory, FileName)))
		secrets := requireValue(exported.LoadSecrets(&node))
		if hasKey := secrets.GetProofKey().GetDigest() == original.GetDigest(); hasKey == (role == RoleRelay) {
			t.Errorf("%s: the possession of the proof key is %t", role, hasKey)
		}
		// A floor node's machine lacks the file.
		keyFile, _ := os.ReadFile(exported.getSecretPath(ticketKeyFile))
		if strings.Contains(string(keyFile), hex.EncodeToString(original.EncodeKey())) != (role == RoleCore) {
			t.Errorf("%s: expected the proof key only in a core's %s", role, ticketKeyFile)
		}
	}
	sealer := requireValue(loadTicketSealer(cluster.getSecretPath(ticketKeyFile)))
	for _, isCore := range []bool{false, true} {
		if enrolled := requireValue(new(sealer.EncodeKeys(isCore)).NewSealer()); (enrolled.GetProofKey() != nil) != isCore ||
			isCore && enrolled.GetProofKey().GetDigest() != original.GetDigest() {
			t.Errorf("isCore = %t: an enrolled node has the proof key %q", isCore, enrolled.GetProofKey().GetDigest())
		}
	}
}
