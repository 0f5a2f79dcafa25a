// Package system holds the tests that run the classroom binary as real processes.
package system

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/link"
)

const testTimeout = 20 * time.Second

var binaryPath string

// isRealtime is set by `make test-realtime`, which reserves CPUs. Only then do tests assert deadlines and lossless media.
// Otherwise they assert order, content and progress, which no stall of the machine can change.
var isRealtime = os.Getenv("CLASSROOM_REALTIME") == "true"

func TestMain(m *testing.M) {
	if err := localcluster.ClearEnvironment(); err != nil {
		log.Fatal(err)
	}
	if gatewayURL := os.Getenv(studentGatewayVariable); gatewayURL != "" {
		runStudents(gatewayURL, os.Args[1:])
		return
	}
	directory := requireValue(os.MkdirTemp("", "classroom-test-"))
	var err error
	if binaryPath, err = localcluster.BuildBinary(context.Background(), directory); err != nil {
		log.Fatal(errors.Join(err, os.RemoveAll(directory)))
	}
	defer os.RemoveAll(directory)
	m.Run()
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func readMetrics(t *testing.T, node *config.Node) []byte {
	t.Helper()
	response, err := http.Get("http://" + node.DebugAddress.String() + "/metrics")
	requireSuccess(t, err)
	defer response.Body.Close()
	return requireValue(io.ReadAll(response.Body))
}

func readMetric(t *testing.T, node *config.Node, name string) float64 {
	t.Helper()
	body := readMetrics(t, node)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (.*)$`).FindSubmatch(body)
	if match == nil {
		t.Fatalf("%s has no metric %s in:\n%s", node.Name, name, body)
	}
	return requireValue(strconv.ParseFloat(string(match[1]), 64))
}

// runCommand runs the binary in directory and returns its output.
func runCommand(t *testing.T, directory, arguments string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, binaryPath, strings.Fields(arguments)...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func TestBadCommandsGiveClearErrors(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	table := regexp.MustCompile(`(?s)gateway-1 +127.0.0.1:7002 +http://127.0.0.1:7000 +127.0.0.1:7001\n.*relay-2`)
	if output, err := runCommand(t, directory, "init a,north,127.0.0.1 b,south,127.0.0.2"); err != nil || !table.MatchString(output) {
		t.Fatalf("init: %v\n%s", err, output)
	}
	valid := requireValue(os.ReadFile(filepath.Join(directory, config.FileName)))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "bad.yaml"),
		bytes.Replace(valid, []byte("role: gateway"), []byte("role: proxy"), 1), 0o600))
	requireSuccess(t, os.Remove(filepath.Join(directory, "secrets", "ticket.key")))
	for arguments, expected := range map[string]string{
		"relay relay-1 --config bad.yaml":     `bad.yaml: line 9: nodes[0].role is "proxy"`,
		"relay relay-1 --config missing.yaml": "missing.yaml: no such file",
		"relay core-1":                        `no relay node "core-1", expected one of [relay-1 relay-2]`,
		"relay relay-1":                       "ticket.key: no such file",
		"init a,north,127.0.0.1":              "already exists",
		"init a,north":                        "expected NAME,REGION,IP",
		"token --user u1":                     `"class" is required`,
	} {
		output, err := runCommand(t, directory, arguments)
		if exit, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exit.ExitCode() != 1 ||
			!strings.Contains(output, expected) {
			t.Errorf("classroom %s: error = %v, output = %q, expected status 1 and %q", arguments, err, output, expected)
		}
	}
}

// devLinks is the part of the output of `classroom dev --json` that the tests read.
type devLinks struct {
	GatewayURL string `json:"gateway_url"`
	Config     string `json:"config"`
}

func startDev(t *testing.T) (*exec.Cmd, devLinks, *config.Cluster) {
	command := exec.CommandContext(t.Context(), binaryPath, "dev", "--port", "0", "--json", "--directory", t.TempDir())
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdout := requireValue(command.StdoutPipe())
	requireSuccess(t, command.Start())
	var links devLinks
	requireSuccess(t, json.NewDecoder(stdout).Decode(&links))
	return command, links, requireValue(config.Load(links.Config))
}

// countRunningNodes reads the command lines of the processes, since a freed port may be reused at once.
func countRunningNodes(configPath string) (count int) {
	for _, path := range requireValue(filepath.Glob("/proc/[0-9]*/cmdline")) {
		if commandLine, err := os.ReadFile(path); err == nil && bytes.Contains(commandLine, []byte(configPath)) {
			count++
		}
	}
	return count
}

func TestDevRunsDemoClassAndStopsOnInterrupt(t *testing.T) {
	t.Parallel()
	command, links, cluster := startDev(t)
	directory := filepath.Dir(links.Config)
	token := requireValue(runCommand(t, directory, "token --class demo --user u1"))
	var audioCount, videoCount, eventCount atomic.Int64
	student, err := client.Join(t.Context(), links.GatewayURL, token, client.Options{
		OnAudio: func(*client.Frame, float64) { audioCount.Add(1) },
		OnVideo: func(*client.Frame, bool) { videoCount.Add(1) },
		OnEvent: func(*client.Event) { eventCount.Add(1) },
	})
	requireSuccess(t, err)
	defer student.Close()
	waitUntil(t, "the student has audio, video and strokes", func() bool {
		return min(audioCount.Load(), videoCount.Load(), eventCount.Load()) > 3
	})

	requireValue(runCommand(t, directory, "class create algebra --region south"))
	requireValue(runCommand(t, directory, "class create biology"))
	requireValue(runCommand(t, directory, "class end biology"))
	if list := requireValue(runCommand(t, directory,
		"class list")); !regexp.MustCompile(`^NAME.*\nalgebra .*\ndemo .*$`).MatchString(list) {
		t.Errorf("class list = %q, expected algebra and demo", list)
	}

	if count := countRunningNodes(links.Config); count != len(cluster.Nodes) {
		t.Errorf("%d nodes are running, expected %d", count, len(cluster.Nodes))
	}
	requireSuccess(t, command.Process.Signal(os.Interrupt))
	requireSuccess(t, command.Wait())
	if count := countRunningNodes(links.Config); count != 0 {
		t.Errorf("%d nodes are running after dev exited", count)
	}
}

func TestKilledDevLeavesNoOrphan(t *testing.T) {
	t.Parallel()
	command, links, _ := startDev(t)
	requireSuccess(t, command.Process.Kill())
	if command.Wait() == nil {
		t.Fatal("dev exited with status 0, expected it to be killed")
	}
	waitUntil(t, "every node has exited", func() bool { return countRunningNodes(links.Config) == 0 })
}

func TestDevReportsPortInUse(t *testing.T) {
	t.Parallel()
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	output, err := runCommand(t, t.TempDir(), "dev --port "+strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	if err == nil || !strings.Contains(output, "address already in use") {
		t.Errorf("error = %v, output = %q, expected the bind error", err, output)
	}
}

// editNode changes one node's entry in the cluster file at path.
func editNode(t *testing.T, path string, id link.NodeID, edit func(node *config.Node)) {
	t.Helper()
	cluster := requireValue(config.Load(path))
	edit(&cluster.Nodes[id-1])
	requireSuccess(t, cluster.Save(path))
}

func getServerAddress(server *httptest.Server) netip.AddrPort {
	return server.Listener.Addr().(*net.TCPAddr).AddrPort()
}

func signToken(cluster *config.Cluster, claims auth.Claims) (string, error) {
	return auth.SignToken(requireValue(cluster.LoadTokenSigningKey()), claims)
}

func probeTCP(address netip.AddrPort) error {
	connection, err := net.DialTimeout("tcp", address.String(), testTimeout)
	if err != nil {
		return err
	}
	return connection.Close()
}

func skipUnlessRealtime(t *testing.T) {
	t.Helper()
	if !isRealtime {
		t.Skip("runs in `make test-realtime`")
	}
}
