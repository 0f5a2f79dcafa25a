package transport

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/netem/impair"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	burstSize      = 4000
	burstRoundTrip = 100 * time.Millisecond
	// clientFingerprintVariable makes BenchmarkHandshakeBurst run as the server of its parent process.
	clientFingerprintVariable = "BURST_CLIENT_FINGERPRINT"
)

// BenchmarkHandshakeBurst measures the rate of T20: burstSize students dial an idle worker at once. The worker is a child
// process on the last CPU, so the benchmark needs at least four.
func BenchmarkHandshakeBurst(b *testing.B) {
	if fingerprint := os.Getenv(clientFingerprintVariable); fingerprint != "" {
		serveBurst(b, fingerprint)
		return
	}
	certificate, events := generateCertificate(b), newEventQueue()
	fingerprint := getFingerprint(certificate)
	server := exec.CommandContext(b.Context(), "taskset", "-c", reserveLastCPU(b),
		os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkHandshakeBurst$", "-test.benchtime=1x")
	server.Env = append(os.Environ(), clientFingerprintVariable+"="+hex.EncodeToString(fingerprint[:]))
	input, err := server.StdinPipe()
	requireNoError(b, err)
	output, err := server.StderrPipe()
	requireNoError(b, err)
	requireNoError(b, server.Start())
	decoder := json.NewDecoder(output)
	var targets []DialTarget
	requireNoError(b, decoder.Decode(&targets))

	// Each loop runs at most maxDialedHandshakeCount handshakes.
	clients := make([]*testClient, burstSize/maxDialedHandshakeCount+1)
	for index := range clients {
		poller := impair.NewPoller(newPoller(b, udp.Options{WakeInterval: 5 * time.Millisecond}), udp.Now())
		clients[index] = &testClient{Loop: NewLoop(poller), events: events, certificate: certificate}
		runInBackground(b, clients[index].Run)
	}
	start := time.Now()
	for index, target := range targets {
		access := impair.NewAccess(netem.NewLink(netem.Profile{}, uint64(index)))
		access.GetBackboneDelay = func(netip.AddrPort) time.Duration { return burstRoundTrip / 2 }
		clients[index%len(clients)].dialTarget(target, DialConfig{Tag: access})
	}
	openCount := 0
	for range targets {
		if opened := <-events; opened.kind == eventOpen {
			// A client's first datagram ends the repeats of the server's last flight.
			opened.endpoint.Post(func(timeline.Instant) { opened.endpoint.Send(opened.conn, [][]byte{{1}}) })
			openCount++
		}
	}
	elapsed := time.Since(start)
	requireNoError(b, input.Close())
	var cost handshakeCost
	requireNoError(b, decoder.Decode(&cost))
	requireNoError(b, server.Wait())
	b.ReportMetric(float64(openCount)/elapsed.Seconds(), "connections/s")
	b.ReportMetric(float64(len(targets)-openCount), "timeouts")
	b.ReportMetric(float64(cost.CPUTime.Microseconds())/float64(openCount), "server-µs/connection")
	b.ReportMetric(float64(cost.AllocatedBytes)/float64(openCount), "server-B/connection")
}

type handshakeCost struct {
	CPUTime        time.Duration
	AllocatedBytes uint64
}

func measureCost(b *testing.B) handshakeCost {
	var usage unix.Rusage
	requireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return handshakeCost{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.TotalAlloc}
}

// serveBurst writes the dial targets to standard error, serves until standard input ends, and then writes its handshakeCost.
func serveBurst(b *testing.B, encodedFingerprint string) {
	fingerprint, err := hex.DecodeString(encodedFingerprint)
	requireNoError(b, err)
	// A relay has this WakeInterval.
	server := newTestServer(b, ServerConfig{
		NewPoller: func() (udp.Poller, error) { return udp.NewPoller(udp.Options{WakeInterval: 10 * time.Millisecond}) },
	})
	targets := make([]DialTarget, burstSize)
	for index := range targets {
		targets[index], _ = server.issueTicket([32]byte(fingerprint))
	}
	encoder := json.NewEncoder(os.Stderr)
	requireNoError(b, encoder.Encode(targets))
	before := measureCost(b)
	runInBackground(b, server.Run)
	_, err = io.Copy(io.Discard, os.Stdin)
	requireNoError(b, err)
	after := measureCost(b)
	requireNoError(b, encoder.Encode(handshakeCost{after.CPUTime - before.CPUTime, after.AllocatedBytes - before.AllocatedBytes}))
}

// reserveLastCPU moves this process off its last CPU until the benchmark ends, and returns that CPU's number.
func reserveLastCPU(b *testing.B) string {
	var allowed unix.CPUSet
	requireNoError(b, unix.SchedGetaffinity(0, &allowed))
	var cpus []string
	for index := 0; len(cpus) < allowed.Count(); index++ {
		if allowed.IsSet(index) {
			cpus = append(cpus, strconv.Itoa(index))
		}
	}
	setAffinity := func(cpus []string) {
		command := exec.CommandContext(context.Background(), "taskset", "-apc", strings.Join(cpus, ","), strconv.Itoa(os.Getpid()))
		requireNoError(b, command.Run())
	}
	setAffinity(cpus[:len(cpus)-1])
	b.Cleanup(func() { setAffinity(cpus) })
	return cpus[len(cpus)-1]
}
