package system

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"image"
	"image/png"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/floor/attendance"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/mesh"
	"zuhra.academy/classroom/internal/transport/udp"
)

var (
	fullClassCount = flag.Int("full-classes", 0, "classes that TestFullClassesUnderAMemoryCap fills to their limits")
	floorMemoryMiB = flag.Int("floor-memory-mib", 4096, "cap on each floor node's resident memory in that test")
)

const (
	fullStrokeCount, fullStrokeLength = 50_000, 175
	fullStudentCount                  = 30_000
	catchUpTimeout                    = 10 * time.Minute
)

// cappedCluster has three floor nodes that must stay within floorMemoryMiB, and a last relay that the test plays.
type cappedCluster struct {
	*localcluster.Cluster
	t *testing.T
	// refusalCount counts the slides, strokes and classes that floor control has refused for being full.
	refusalCount atomic.Int64
}

func startCappedCluster(t *testing.T) *cappedCluster {
	directory := t.TempDir()
	// A node derives the same GOMEMLIMIT from the limit of a cgroup, which only root can create.
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = floor ]; then export GOMEMLIMIT=%dMiB; fi\nexec %q \"$@\"\n",
		*floorMemoryMiB*9/10, binaryPath)
	launcher := filepath.Join(directory, "launch")
	requireSuccess(t, os.WriteFile(launcher, []byte(script), 0o700))
	var nodes []localcluster.NodeSpec
	for _, role := range []config.Role{
		config.RoleGateway, config.RoleFloor, config.RoleFloor, config.RoleFloor, config.RoleCore, config.RoleRelay, config.RoleRelay,
	} {
		nodes = append(nodes, localcluster.NodeSpec{Role: role, Region: "north"})
	}
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: directory, Binary: launcher, Nodes: nodes, ShardCount: 4}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	requireSuccess(t, cluster.KillNode(link.NodeID(len(nodes))))
	return &cappedCluster{Cluster: cluster, t: t}
}

func (c *cappedCluster) logMemory(phase string, start time.Time) {
	for _, node := range c.Config.GetNodes(config.RoleFloor) {
		requireSuccess(c.t, c.GetFailures())
		status := requireValue(requireValue(procfs.NewProc(c.GetPID(node.ID))).NewStatus())
		liveSize := int(readMetric(c.t, node, "classroom_floor_capacity_live_heap_bytes"))
		c.t.Logf("%s (%.0f s, %d refusals): %s has %d MiB live and a peak RSS of %d MiB",
			phase, time.Since(start).Seconds(), c.refusalCount.Load(), node.Name, liveSize>>20, status.VmHWM>>20)
		if status.VmHWM>>20 > uint64(*floorMemoryMiB) {
			c.t.Errorf("%s has exceeded the cap of %d MiB", node.Name, *floorMemoryMiB)
		}
	}
}

// countRefusal returns err unless it is the refusal of a full floor control.
func (c *cappedCluster) countRefusal(err error) error {
	gatewayErr, isGatewayErr := errors.AsType[*api.Error](err)
	refused, isRefused := errors.AsType[*client.RefusedError](err)
	if isGatewayErr && gatewayErr.Status == http.StatusInsufficientStorage || isRefused && refused.Refusal == client.RefusalStorageFull {
		c.refusalCount.Add(1)
		return nil
	}
	return err
}

func (c *cappedCluster) runForEachClass(classes []api.Class, limit int, fill func(ctx context.Context, running api.Class) error) {
	group, ctx := errgroup.WithContext(c.t.Context())
	group.SetLimit(limit)
	for _, running := range classes {
		group.Go(func() error { return c.countRefusal(fill(ctx, running)) })
	}
	requireSuccess(c.t, errors.Join(group.Wait(), c.GetFailures()))
}

func (c *cappedCluster) uploadSlides(ctx context.Context, running api.Class) error {
	noise, random := image.NewGray(image.Rect(0, 0, 1000, 520)), rand.NewChaCha8([32]byte{byte(running.ID)})
	for page := range uint16(class.MaxTotalSlideSize / class.MaxSlideSize) {
		var file bytes.Buffer
		requireValue(random.Read(noise.Pix))
		requireValue(0, (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&file, noise))
		if _, err := c.GetAdminClient().SetSlide(ctx, running.Name, page, file.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

func (c *cappedCluster) drawStrokes(ctx context.Context, running api.Class) error {
	token := requireValue(c.IssueToken(running.Name, auth.RoleTeacher, "teacher", ""))
	teacher, err := client.Join(ctx, c.GetGatewayURL("north"), token, client.Options{})
	if err != nil {
		return err
	}
	defer teacher.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for id := uint64(1); id <= fullStrokeCount && ctx.Err() == nil; id++ {
		draw := client.BoardOperation{
			Kind:     client.BoardDraw,
			Page:     uint16(id / 200),
			StrokeID: id,
			Points:   make([]client.Point, fullStrokeLength),
		}
		if id%200 == 0 {
			if _, err := teacher.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardShowPage, Page: draw.Page}); err != nil {
				return errors.Join(group.Wait(), err)
			}
		}
		for index := range draw.Points {
			draw.Points[index] = client.Point{X: uint16(rand.Uint32()), Y: uint16(rand.Uint32()), Pressure: uint8(rand.Uint32())}
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 3*testTimeout)
			defer cancel()
			_, err := teacher.UpdateBoard(ctx, draw)
			return err
		})
	}
	return group.Wait()
}

// answerCounter counts the committed reports of visits.
type answerCounter struct {
	floorclient.Sink
	count int
}

func (a *answerCounter) HandleAnswer(timeline.Instant, link.ConnID, *class.Answer) { a.count++ }

// recordStudents reports the visits of each class in the name of the last relay.
func (c *cappedCluster) recordStudents(classes []api.Class) {
	self, peers := &c.Config.Nodes[len(c.Config.Nodes)-1], make(map[link.NodeID]netip.AddrPort)
	for _, node := range c.Config.Nodes {
		peers[node.ID] = node.ControlAddress
	}
	secrets := requireValue(c.Config.LoadSecrets(self))
	network := requireValue(mesh.Listen(mesh.Config{
		ListenAddress: self.ControlAddress, Peers: peers, Authority: secrets.Authority, Certificate: secrets.Certificate,
		Logger: slog.New(slog.DiscardHandler),
	}))
	defer network.Close()
	answers, replies := &answerCounter{}, make(chan func(), 1<<12)
	settings := floorclient.Config{Shards: c.Config.Floor.Shards, Sign: secrets.Tickets.SignMessage, IsRelay: true}
	relay := floorclient.New(settings, network.GetPort(0), answers)
	network.Start(func(from link.Address, _ uint8, message []byte) bool {
		replies <- func() { relay.HandleMessage(udp.Now(), from, message) }
		return true
	})
	var clock timeline.Clock
	clock.Adjust(udp.Now(), timeline.ClassOrigin.Sub(timeline.ClassTime(udp.Now())))
	for _, running := range classes {
		for index := range fullStudentCount {
			user := class.UserID(fmt.Sprintf("%016x-%019d", rand.Uint64(), index))
			student := link.Identity{
				Class:   running.GetRoute(),
				Role:    link.RoleStudent,
				User:    user,
				Name:    fmt.Sprint("Дилноза Рахимова ", index),
				Session: rand.Uint64(),
			}
			student.Class.Proof = secrets.Tickets.GetProofKey().RouteKey.ProveRoute(student.Class)
			student.SessionProof = secrets.Tickets.GetProofKey().ProveSession(student.GetSessionClaim())
			relay.StartVisit(udp.Now(), link.ConnID(index), &student, &clock)
		}
	}
	for lastCount, idleAt := 0, time.Now().Add(attendance.VisitCheckpointInterval/2); time.Now().Before(idleAt); {
		relay.Advance(udp.Now())
		select {
		case handleReply := <-replies:
			handleReply()
		case <-time.After(10 * time.Millisecond):
		}
		if answers.count != lastCount {
			lastCount, idleAt = answers.count, time.Now().Add(attendance.VisitCheckpointInterval/2)
		}
	}
}

// Run it with -full-classes 40 -timeout 0. That takes 40 GB of disk. Below 100 MiB a class, refusals are allowed and crashes are not.
func TestFullClassesUnderAMemoryCap(t *testing.T) {
	t.Parallel()
	if *fullClassCount == 0 {
		t.Skip("needs -full-classes")
	}
	c, start := startCappedCluster(t), time.Now()
	classes := make([]api.Class, *fullClassCount)
	for index := range classes {
		classes[index] = requireValue(c.GetAdminClient().CreateClass(t.Context(),
			api.CreateClassRequest{Name: fmt.Sprint("class ", index)}))
	}
	c.recordStudents(classes)
	c.logMemory("students", start)
	c.runForEachClass(classes, 8, c.uploadSlides)
	c.logMemory("slides", start)
	c.runForEachClass(classes, 8, c.drawStrokes)
	c.logMemory("strokes", start)

	floors := c.Config.GetNodes(config.RoleFloor)
	for index, phase := range []string{"restart", "catch-up from an empty disk"} {
		start, node := time.Now(), floors[index]
		requireSuccess(t, c.KillNode(node.ID))
		if index == 1 {
			requireSuccess(t, os.RemoveAll(c.Config.GetDataDirectory(node)))
		}
		requireSuccess(t, c.StartNode(node.ID))
		// One wait is too short for the transfer of gigabytes.
		for err := c.WaitUntilReady(t.Context(), node.ID); err != nil; err = c.WaitUntilReady(t.Context(), node.ID) {
			if c.GetFailures() != nil || time.Since(start) > catchUpTimeout {
				t.Fatal(err)
			}
		}
		c.logMemory(phase, start)
	}
	start = time.Now()
	backupPath := filepath.Join(t.TempDir(), "backup")
	backup := exec.CommandContext(t.Context(), binaryPath, "replica", "backup", floors[1].Name, backupPath, "--config", c.ConfigPath)
	if output, err := backup.CombinedOutput(); err != nil {
		t.Fatalf("backup: %v\n%s", err, output)
	}
	usage, _ := backup.ProcessState.SysUsage().(*syscall.Rusage)
	c.logMemory(fmt.Sprintf("backup of %d MiB in %d MiB", requireValue(os.Stat(backupPath)).Size()>>20, usage.Maxrss>>10), start)
	for _, running := range classes {
		report := requireValue(c.GetAdminClient().GetAttendance(t.Context(), running.Name, 0))
		if len(report.Students) != fullStudentCount {
			t.Errorf("%s has %d students, expected %d", running.Name, len(report.Students), fullStudentCount)
		}
	}
	if *floorMemoryMiB >= 100**fullClassCount && c.refusalCount.Load() > 0 {
		t.Errorf("%d refusals with 100 MiB for each class", c.refusalCount.Load())
	}
}
