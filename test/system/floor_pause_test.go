package system

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/mesh"
	"zuhra.academy/classroom/internal/transport/udp"
)

var pauseRelayCount = flag.Int("pause-relays", 900, "relays in BenchmarkWritesAfterAFloorOutage")

const (
	floorOutageDuration = 12 * time.Second
	maxDelayAfterPause  = 3 * time.Second
	outageFloorCount    = 3
	outageShardCount    = 4
	controlWorkerCount  = 2
)

// startControlRelay runs the mesh and the floor clients of relay without media. Each worker has one student in each of classes.
func startControlRelay(b *testing.B, cluster *config.Cluster, relay *config.Node, classes []api.Class) {
	peers := make(map[link.NodeID]netip.AddrPort)
	for _, node := range cluster.Nodes {
		peers[node.ID] = node.ControlAddress
	}
	secrets, proofKey := requireValue(cluster.LoadSecrets(relay)), requireValue(cluster.LoadProofKey())
	network := requireValue(mesh.Listen(mesh.Config{
		ListenAddress: relay.ControlAddress, Peers: peers, Authority: secrets.Authority, Certificate: secrets.Certificate,
		Logger: slog.New(slog.DiscardHandler),
	}))
	b.Cleanup(network.Close)
	for port := range uint8(controlWorkerCount) {
		settings := floorclient.Config{Shards: cluster.Floor.Shards, Sign: secrets.Tickets.SignMessage, IsRelay: true}
		worker, replies := floorclient.New(settings, network.GetPort(port), &answerCounter{}), make(chan func(), 1<<8)
		network.HandlePort(port, func(from link.Address, _ uint8, message []byte) bool {
			select {
			case replies <- func() { worker.HandleMessage(udp.Now(), from, message) }:
				return true
			default:
				return false
			}
		})
		var clock timeline.Clock
		clock.Adjust(udp.Now(), timeline.ClassOrigin.Sub(timeline.ClassTime(udp.Now())))
		for index, running := range classes {
			student := link.Identity{Class: running.GetRoute(), User: class.UserID(fmt.Sprint(relay.Name, "-", port)), Session: 1}
			student.Role = link.RoleStudent
			student.Class.Proof = proofKey.RouteKey.ProveRoute(student.Class)
			student.SessionProof = proofKey.ProveSession(student.GetSessionClaim())
			worker.StartVisit(udp.Now(), link.ConnID(index+1), &student, &clock)
		}
		go runControlWorker(b.Context(), worker, replies)
	}
	network.Start(func(link.Address, uint8, []byte) bool { return true })
	for _, floor := range cluster.GetNodeIDs(config.RoleFloor) {
		network.KeepConnected(floor)
	}
}

func runControlWorker(ctx context.Context, worker *floorclient.Client, replies <-chan func()) {
	for ticks := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-ticks {
		for len(replies) > 0 {
			(<-replies)()
		}
		worker.Advance(udp.Now())
	}
}

// startOutageCluster starts every node but the relays. Each floor node has one CPU, which is half of the recommendation.
func startOutageCluster(b *testing.B) *localcluster.Cluster {
	var allowedCPUs unix.CPUSet
	requireValue(0, unix.SchedGetaffinity(0, &allowedCPUs))
	if allowedCPUs.Count() < outageFloorCount {
		b.Skipf("needs at least %d CPUs", outageFloorCount)
	}
	var nodes []localcluster.NodeSpec
	for cpu := 0; len(nodes) < outageFloorCount; cpu++ {
		if allowedCPUs.IsSet(cpu) {
			nodes = append(nodes, localcluster.NodeSpec{Role: config.RoleFloor, Region: "north", CPUs: []int{cpu}})
		}
	}
	for _, role := range []config.Role{config.RoleGateway, config.RoleCore, config.RoleCore, config.RoleCore} {
		nodes = append(nodes, localcluster.NodeSpec{Role: role, Region: "north"})
	}
	processCount := len(nodes)
	for range *pauseRelayCount {
		nodes = append(nodes, localcluster.NodeSpec{Role: config.RoleRelay, Region: "north"})
	}
	options := localcluster.Options{Directory: b.TempDir(), Binary: binaryPath, Nodes: nodes, ShardCount: outageShardCount}
	cluster := requireValue(localcluster.Create(options))
	b.Cleanup(func() { requireValue(0, cluster.Stop()) })
	for _, node := range cluster.Config.Nodes[:processCount] {
		requireValue(0, cluster.StartNode(node.ID))
	}
	for _, node := range cluster.Config.Nodes[:processCount] {
		requireValue(0, cluster.WaitUntilReady(b.Context(), node.ID))
	}
	return cluster
}

// timeStrokes returns the time until each of teachers has the acknowledgement of a new stroke.
func timeStrokes(b *testing.B, teachers []*client.Client, strokeID uint64) time.Duration {
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	stroke := client.BoardOperation{Kind: client.BoardDraw, StrokeID: strokeID, Points: make([]client.Point, 2)}
	var group errgroup.Group
	startedAt := time.Now()
	for _, teacher := range teachers {
		group.Go(func() error {
			_, err := teacher.UpdateBoard(ctx, stroke)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatalf("stroke %d: %v", strokeID, err)
	}
	return time.Since(startedAt)
}

// BenchmarkWritesAfterAFloorOutage measures T20's time from the end of an outage of all floor nodes until every shard commits again.
// Run it with -benchtime 1x.
func BenchmarkWritesAfterAFloorOutage(b *testing.B) {
	cluster := startOutageCluster(b)
	var classes []api.Class
	var teachers []*client.Client
	for index := range outageShardCount {
		request := api.CreateClassRequest{Name: fmt.Sprint("class ", index)}
		created := requireValue(cluster.GetAdminClient().CreateClass(b.Context(), request))
		token := requireValue(cluster.IssueToken(created.Name, auth.RoleTeacher, "teacher", ""))
		teacher := requireValue(client.Join(b.Context(), cluster.GetGatewayURL("north"), token, client.Options{}))
		defer teacher.Close()
		classes, teachers = append(classes, created), append(teachers, teacher)
	}
	for _, relay := range cluster.Config.GetNodes(config.RoleRelay) {
		startControlRelay(b, cluster.Config, relay, classes)
		time.Sleep(5 * time.Millisecond)
	}
	timeStrokes(b, teachers, 1)
	for index, outage := range []struct {
		unit       string
		begin, end func(link.NodeID) error
	}{{"s-after-pause", cluster.PauseNode, cluster.ResumeNode}, {"s-after-restart", cluster.KillNode, cluster.StartNode}} {
		time.Sleep(5 * time.Second)
		for _, floor := range cluster.Config.GetNodeIDs(config.RoleFloor) {
			requireValue(0, outage.begin(floor))
		}
		time.Sleep(floorOutageDuration)
		for _, floor := range cluster.Config.GetNodeIDs(config.RoleFloor) {
			requireValue(0, outage.end(floor))
		}
		duration := timeStrokes(b, teachers, uint64(index+2))
		b.ReportMetric(duration.Seconds(), outage.unit)
		if outage.unit == "s-after-pause" && duration > maxDelayAfterPause {
			b.Errorf("writes resumed %v after the pause, expected at most %v", duration, maxDelayAfterPause)
		}
	}
}
