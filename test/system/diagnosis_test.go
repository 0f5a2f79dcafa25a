package system

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"zuhra.academy/classroom/internal/config"
)

func TestSelftestNamesEachUnreachableMediaPort(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startClass(t)
	relays := cluster.Config.GetNodes(config.RoleRelay)
	requireOutput(t, cluster, "drain "+relays[0].Name, "has drained and stopped")
	relays[1].PublicMediaAddress = netip.AddrPortFrom(relays[1].MediaAddress.Addr(), relays[0].MediaAddress.Port())
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "selftest")
	if err == nil || !strings.Contains(output, relays[1].Name+" is unreachable") || strings.Count(output, "no handshake over UDP") != 1 {
		t.Errorf("selftest: error = %v, output = %q, expected only %s as unreachable", err, output, relays[1].Name)
	}
}

func TestReloadRefusesSettingsThatNeedARestart(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startClass(t)
	changed := cluster.Config.Clone()
	gateways, relays := changed.GetNodes(config.RoleGateway), changed.GetNodes(config.RoleRelay)
	gateways[0].WebRTCAddress = netip.AddrPortFrom(gateways[0].WebRTCAddress.Addr(), 9)
	gateways[1].WebRTCListenAddress = netip.AddrPortFrom(gateways[1].WebRTCAddress.Addr(), 10)
	relays[0].EgressMbps = 1
	requireSuccess(t, changed.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	for node, expected := range map[*config.Node]float64{
		gateways[0]: 1, gateways[1]: 1, relays[0]: 1, changed.GetNodes(config.RoleFloor)[0]: 0, relays[1]: 0,
	} {
		if failed := readMetric(t, node, "classroom_config_last_reload_failed"); failed != expected {
			t.Errorf("%s has last_reload_failed %v, expected %v", node.Name, failed, expected)
		}
	}
	changed = cluster.Config.Clone()
	changed.DataDirectory = t.TempDir()
	requireSuccess(t, changed.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	for index := range changed.Nodes {
		if node := &changed.Nodes[index]; readMetric(t, node, "classroom_config_last_reload_failed") != 1 {
			t.Errorf("%s has accepted another data_directory", node.Name)
		}
	}
}

func TestCommandsLoseNoAdditionAndWrapNoTimeout(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireValue(runCommand(t, directory, "init --directory . m1,north,127.0.0.1"))
	var commands sync.WaitGroup
	const suffixes = "23456789"
	for _, suffix := range strings.Split(suffixes, "") {
		commands.Go(func() {
			if output, err := runCommand(t, directory, "add added"+suffix+",north,127.0.0."+suffix); err != nil {
				t.Errorf("add: error = %v, output = %q", err, output)
			}
		})
	}
	commands.Wait()
	text := string(requireValue(os.ReadFile(filepath.Join(directory, config.FileName))))
	if count := strings.Count(text, "machine: added"); count != len(suffixes) {
		t.Errorf("the cluster file has %d added machines, expected %d", count, len(suffixes))
	}
	if output, _ := runCommand(t, t.TempDir(), "class create a --away-timeout 1193047h"); !strings.Contains(output, "expected at most") {
		t.Errorf("output = %q, expected a refusal of the timeout", output)
	}
}

func TestStatusNamesAnIdleRelayThatReachesNoCore(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startClass(t)
	for index, core := range cluster.Config.GetNodes(config.RoleCore) {
		core.MediaListenAddress = core.MediaAddress
		core.MediaAddress = netip.AddrPortFrom(core.MediaAddress.Addr(), uint16(index+1))
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	waitForOutput(t, cluster, "status", "relay-1 cannot connect to the media address of any core")
}
