package system

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

var (
	joinRate     = flag.Int("join-rate", 2200, "the joins a second in BenchmarkJoinRequests; the default is a sixth of the peak")
	joinDuration = flag.Duration("join-duration", 10*time.Second, "the duration of each wave of BenchmarkJoinRequests")
	joinCPUCount = flag.Int("join-cpus", 2, "the gateway's CPUs in BenchmarkJoinRequests")
)

// BenchmarkJoinRequests sends one gateway a wave of students of a recorded class over HTTPS. It reports the gateway's CPU time for each
// join, and the time from each planned start until the reply. The load generator reuses its connections, and each browser has its own.
func BenchmarkJoinRequests(b *testing.B) {
	b.Run("shared connections", func(b *testing.B) { runJoinWave(b, *joinRate, false) })
	// A handshake costs the gateway as much as a request.
	b.Run("own connections", func(b *testing.B) { runJoinWave(b, *joinRate/2, true) })
}

// startJoinCluster returns a cluster whose first node is a gateway with HTTPS, and which has enough relays for a full list.
func startJoinCluster(b *testing.B) *localcluster.Cluster {
	ownCPUs := requireValue(requireValue(procfs.Self()).NewStatus()).CpusAllowedList
	nodes := []localcluster.NodeSpec{{Role: config.RoleGateway, Region: "west"}}
	for _, cpu := range ownCPUs[:min(*joinCPUCount, len(ownCPUs))] {
		nodes[0].CPUs = append(nodes[0].CPUs, int(cpu))
	}
	for _, region := range []string{"west", "east", "north"} {
		for _, role := range []config.Role{config.RoleFloor, config.RoleCore, config.RoleRelay, config.RoleRelay, config.RoleRelay} {
			nodes = append(nodes, localcluster.NodeSpec{Role: role, Region: region})
		}
	}
	nodes = append(nodes, localcluster.NodeSpec{Role: config.RoleRecorder, Region: "west"})
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: b.TempDir(), Binary: binaryPath, Nodes: nodes}))
	b.Cleanup(func() { requireValue(0, cluster.Stop()) })
	cluster.Config.Nodes[0].TLSCertificate, cluster.Config.Nodes[0].TLSKey = "gateway-1.pem", "gateway-1.pem"
	requireValue(0, cluster.Config.Save(cluster.ConfigPath))
	requireValue(0, cluster.Start(b.Context()))
	return cluster
}

func runJoinWave(b *testing.B, rate int, hasOwnConnections bool) {
	const className, maxSharedConnectionCount = "physics", 256
	cluster := startJoinCluster(b)
	requireValue(cluster.GetAdminClient().CreateClass(b.Context(),
		api.CreateClassRequest{Name: className, Schedule: api.Schedule{IsRecorded: true}}))
	fingerprint := auth.GetFingerprint(requireValue(auth.NewClientCertificate(time.Now())).Certificate[0])
	bodies := make([][]byte, int(float64(rate)*joinDuration.Seconds()))
	for index := range bodies {
		token := requireValue(cluster.IssueToken(className, auth.RoleStudent, class.UserID(fmt.Sprint("student-", index)), "A Student"))
		bodies[index] = requireValue(json.Marshal(api.Request{Token: token, Fingerprint: fingerprint}))
	}
	transport := requireValue(cluster.Config.NewGatewayTransport())
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = hasOwnConnections, maxSharedConnectionCount
	if !hasOwnConnections {
		transport.MaxConnsPerHost = maxSharedConnectionCount
	}
	defer transport.CloseIdleConnections()
	httpClient, url := &http.Client{Transport: transport}, cluster.GetGatewayURL("west")+api.JoinPath
	gateway := requireValue(procfs.NewProc(cluster.GetPID(cluster.Config.Nodes[0].ID)))
	runtime.GC()

	startCPUSeconds, start := requireValue(gateway.Stat()).CPUTime(), time.Now()
	latencies := make([]time.Duration, len(bodies))
	var requests sync.WaitGroup
	for index, body := range bodies {
		plannedAt := start.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(plannedAt))
		requests.Go(func() {
			if err := sendJoinRequest(httpClient, url, body); err != nil {
				b.Error(err)
			}
			latencies[index] = time.Since(plannedAt)
		})
	}
	requests.Wait()
	cpuSeconds := requireValue(gateway.Stat()).CPUTime() - startCPUSeconds
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1e6*cpuSeconds/float64(len(bodies)), "cpu-µs/join")
	b.ReportMetric(1e3*latencies[len(latencies)/2].Seconds(), "p50-ms")
	b.ReportMetric(1e3*latencies[len(latencies)*99/100].Seconds(), "p99-ms")
}

func sendJoinRequest(httpClient *http.Client, url string, body []byte) error {
	response, err := httpClient.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != http.StatusOK || !bytes.Contains(reply, []byte(`"ticket"`))) {
		err = fmt.Errorf("the join has status %d and the reply %s, expected a ticket", response.StatusCode, reply)
	}
	return err
}
