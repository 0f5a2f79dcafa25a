package system

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

// studentGatewayVariable makes the test binary run students, whose tokens are its arguments, in place of tests.
const studentGatewayVariable = "STUDENT_GATEWAY_URL"

// runStudents joins at the first line of standard input. It prints a line once every student has played 8 s of audio, and leaves
// at the next line. It runs until the input ends, because a client sends its last report after Close.
func runStudents(gatewayURL string, tokens []string) {
	const frameCount = 400
	input := bufio.NewScanner(os.Stdin)
	fmt.Println("started")
	input.Scan()
	var listeners sync.WaitGroup
	var students []*client.Client
	for _, token := range tokens {
		var playedCount atomic.Int32
		listeners.Add(1)
		students = append(students, requireValue(client.Join(context.Background(), gatewayURL, token, client.Options{
			OnAudio: func(*client.Frame, float64) {
				if playedCount.Add(1) == frameCount {
					listeners.Done()
				}
			},
		})))
	}
	go func() {
		listeners.Wait()
		fmt.Println("played")
	}()
	input.Scan()
	for _, student := range students {
		student.Close()
	}
	input.Scan()
}

// subnet is a process of students in a network namespace of its own.
type subnet struct {
	input io.Writer
	lines chan string
}

func runTool(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v: %s", name, arguments, err, output)
	}
}

// startSubnet has users join from the address 10.NUMBER.0.2, through the gateway of region. rule is an nftables rule for the packets
// that they receive. The test must have entered a namespace.
func startSubnet(t *testing.T, cluster *localcluster.Cluster, number int, region, rule string, users ...client.UserID) *subnet {
	var tokens []string
	for _, user := range users {
		tokens = append(tokens, requireValue(cluster.IssueToken(className, auth.RoleStudent, user, "")))
	}
	command := exec.CommandContext(t.Context(), os.Args[0], tokens...)
	command.Env, command.Stderr = append(os.Environ(), studentGatewayVariable+"="+cluster.GetGatewayURL(region)), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	s, output := &subnet{requireValue(command.StdinPipe()), make(chan string, 2)}, bufio.NewScanner(requireValue(command.StdoutPipe()))
	requireSuccess(t, command.Start())
	// The end of the test kills the process.
	t.Cleanup(func() { _ = command.Wait() })
	go func() {
		for output.Scan() {
			s.lines <- output.Text()
		}
	}()
	s.waitForLine(t)
	runTool(t, "sh", "-ec", `
		ip link add subnet$0 type veth peer name uplink netns $1
		ip address add 10.$0.0.1/24 dev subnet$0
		ip link set subnet$0 up
		nsenter --net --target $1 sh -ec "ip address add 10.$0.0.2/24 dev uplink
			ip link set uplink up
			ip route add default via 10.$0.0.1"
		nsenter --net --target $1 nft "add table ip faults; add chain ip faults input { type filter hook input priority 0; }
			add rule ip faults input $2"`,
		strconv.Itoa(number), strconv.Itoa(command.Process.Pid), rule)
	s.advance()
	return s
}

func (s *subnet) waitForLine(t *testing.T) {
	t.Helper()
	select {
	case <-s.lines:
	case <-time.After(3 * testTimeout):
		t.Fatal("timeout while waiting for the students of a subnet")
	}
}

// advance makes the students join, and at the second call leave.
func (s *subnet) advance() { requireValue(fmt.Fprintln(s.input)) }
