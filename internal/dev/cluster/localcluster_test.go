package cluster

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createCluster uses a shell script in place of the server. The tests of test/system use the real one.
func createCluster(t *testing.T, script string, options Options) *Cluster {
	options.Directory, options.Binary = t.TempDir(), filepath.Join(t.TempDir(), "server")
	requireSuccess(t, os.WriteFile(options.Binary, []byte("#!/bin/sh\n"+script), 0o700))
	cluster, err := Create(options)
	requireSuccess(t, err)
	// The scripts do not shut down cleanly, so Stop reports failures.
	t.Cleanup(func() { _ = cluster.Stop() })
	return cluster
}

func waitForProcessStatus(t *testing.T, pid int, expected string) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if strings.Contains(string(status), expected) {
			return
		}
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("status of process %d = %s (%v), expected %q", pid, status, err, expected)
		}
	}
}

func TestNodeIsPinnedPausedAndRestarted(t *testing.T) {
	var allowed unix.CPUSet
	requireSuccess(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	nodes := GetDefaultNodes()
	nodes[0].CPUs = []int{cpu}
	cluster := createCluster(t, "exec sleep 60", Options{Nodes: nodes})
	requireSuccess(t, cluster.StartNode(1))
	pid := cluster.GetPID(1)
	waitForProcessStatus(t, pid, fmt.Sprintf("Cpus_allowed_list:\t%d\n", cpu))
	requireSuccess(t, cluster.PauseNode(1))
	waitForProcessStatus(t, pid, "(stopped)")
	requireSuccess(t, cluster.ResumeNode(1))
	waitForProcessStatus(t, pid, "(sleeping)")
	requireSuccess(t, cluster.RestartNode(1))
	if restarted := cluster.GetPID(1); restarted == pid || restarted == 0 {
		t.Errorf("PID = %d after the restart, and %d before", restarted, pid)
	}
	requireSuccess(t, cluster.KillNode(1))
	if pid, err := cluster.GetPID(1), cluster.GetFailures(); pid != 0 || err != nil {
		t.Errorf("after KillNode: PID = %d, failures = %v, expected neither", pid, err)
	}
}

func TestStartReportsTheLogOfAFailedNode(t *testing.T) {
	cluster := createCluster(t, `echo "cannot run $2"; exit 3`, Options{})
	if err := cluster.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "exit status 3") ||
		!strings.Contains(err.Error(), "cannot run ") {
		t.Errorf("Start: error = %v, expected the exit status and the log", err)
	}
}

func TestRewriteChangesOnlyTheDialedAddress(t *testing.T) {
	const relay = 8
	proxy := netip.MustParseAddrPort("127.0.0.1:9")
	cluster := createCluster(t, "", Options{RewriteConfig: func(_ link.NodeID, nodeConfig *config.Cluster) error {
		nodeConfig.GetNode(relay).MediaAddress = proxy
		return nil
	}})
	path, err := cluster.writeNodeConfig(cluster.Config.GetNode(1))
	requireSuccess(t, err)
	loaded, err := config.Load(path)
	requireSuccess(t, err)
	node, bound := loaded.GetNode(relay), cluster.Config.GetNode(relay).MediaAddress
	if node.MediaAddress != proxy || bound == proxy || node.GetMediaListenAddress() != bound || node.GetPublicMediaAddress() != bound {
		t.Errorf("node = %+v, expected to be dialed at %s and otherwise to use %s", node, proxy, bound)
	}
}
