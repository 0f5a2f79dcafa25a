package system

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/lecture"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// BenchmarkReplays reports the replays of audio, board and lowest layer that one CPU core of the gateway and the recorders serves,
// over HTTP without TLS. The first pass reads each file from the recorders, and later ones from the gateway's cache.
func BenchmarkReplays(b *testing.B) {
	const duration, requestCount = 2 * time.Hour, 16
	nodes := append(localcluster.GetDefaultNodes(), localcluster.GetRecorderNodes()...)
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: b.TempDir(), Binary: binaryPath, Nodes: nodes}))
	b.Cleanup(func() { requireValue(0, cluster.Stop()) })
	ctx, apiClient := b.Context(), cluster.GetAdminClient()
	requireValue(0, cluster.Start(ctx))
	created := requireValue(apiClient.CreateClass(ctx, api.CreateClassRequest{Name: className, Schedule: api.Schedule{IsRecorded: true}}))
	objects, servers := requireValue(
		lecture.GenerateObjects(link.ClassRoute{ID: created.ID}, duration),
	), cluster.Config.GetNodes(
		config.RoleRecorder,
	)
	for _, node := range servers {
		requireValue(0, lecture.WriteObjects(cluster.Config.GetDataDirectory(node), objects))
	}
	servers = append(servers, cluster.Config.GetNodes(config.RoleGateway)...)
	requireValue(0, apiClient.EndClass(ctx, className))
	claims := auth.Claims{Class: className, Role: auth.RoleStudent, User: "student", Expiry: time.Now().Add(time.Hour)}
	student := api.RecordingClient{ClassName: className, ClassID: created.ID, Client: &api.Client{
		GatewayURL: apiClient.GatewayURL, AdminToken: requireValue(signToken(cluster.Config, claims)),
		HTTPClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: requestCount}},
	}}
	for !requireValue(student.GetManifest(ctx)).IsFinal {
		time.Sleep(time.Second)
	}
	student.AdminToken = requireValue(student.GetManifest(ctx)).SessionToken
	readCPUSeconds := func() (seconds float64) {
		for _, node := range servers {
			seconds += requireValue(requireValue(procfs.NewProc(cluster.GetPID(node.ID))).Stat()).CPUTime()
		}
		return seconds
	}
	playLecture := func() (cpuSeconds float64) {
		var requests errgroup.Group
		requests.SetLimit(requestCount)
		start := readCPUSeconds()
		for index := range uint32(duration / recording.SegmentDuration) {
			for _, kind := range []string{api.FileMain, "video0"} {
				requests.Go(func() error {
					_, err := student.ReadFile(ctx, api.GetRecordingFileName(0, lecture.FirstSegment+index, kind))
					return err
				})
			}
		}
		requireValue(0, requests.Wait())
		return readCPUSeconds() - start
	}
	uncachedSeconds, cachedSeconds := playLecture(), 0.0
	for b.Loop() {
		cachedSeconds += playLecture()
	}
	b.ReportMetric(duration.Seconds()/uncachedSeconds, "uncached-replays/core")
	b.ReportMetric(duration.Seconds()*float64(b.N)/cachedSeconds, "cached-replays/core")
}
