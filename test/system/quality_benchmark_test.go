package system

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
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
	reportingViewerCount = flag.Int("reporting-viewers", 400_000, "the audience of BenchmarkQualityReports")
	reportingDuration    = flag.Duration("reporting-duration", time.Minute, "the duration of BenchmarkQualityReports")
)

// readLoopbackBytes counts every packet of the network namespace once, with its headers.
func readLoopbackBytes() uint64 {
	return requireValue(requireValue(procfs.NewDefaultFS()).NetDev())["lo"].TxBytes
}

// sendQualityReport does what a page of a large audience does: it opens a connection with a full TLS handshake, and reports 6 minutes.
func sendQualityReport(ctx context.Context, url, token string, session uint64) error {
	report := api.QualityReport{Session: session, SentAt: time.Now().Unix()}
	for age := range int64(6) {
		m := api.QualityMeasurement{DurationMs: 60_000, SilenceMs: rand.Int64N(650), RoundTripMs: rand.Int64N(200), Bytes: rand.Int64N(1e7)}
		report.Minutes = append(report.Minutes, api.QualityMinute{Minute: report.SentAt/60 - age, Node: 9, QualityMeasurement: m})
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, byte(rand.IntN(250)), byte(rand.IntN(20)), byte(1 + rand.IntN(250))}}}
	transport := &http.Transport{
		DialContext: dialer.DialContext, ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
	}
	defer transport.CloseIdleConnections()
	request := requireValue(http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(requireValue(json.Marshal(report)))))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("User-Agent", fmt.Sprintf("Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) "+
		"Chrome/%d.0.0.0 Mobile Safari/537.36", 100+rand.IntN(50)))
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d, reply %q, error %w", response.StatusCode, body, err)
	}
	return nil
}

// BenchmarkQualityReports sends an audience's reports, one in five minutes for each viewer, to two gateways behind one name. So half of
// the reports are forwarded. Run it in a network namespace that nothing else uses.
func BenchmarkQualityReports(b *testing.B) {
	const reportInterval = 5 * time.Minute
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: b.TempDir(), Binary: binaryPath}))
	b.Cleanup(func() { requireValue(0, cluster.Stop()) })
	gateways := cluster.Config.GetNodes(config.RoleGateway)
	for _, gateway := range gateways {
		// Only a gateway with a certificate serves HTTPS on loopback.
		gateway.TLSCertificate, gateway.TLSKey = gateway.Name+".pem", gateway.Name+".pem"
	}
	requireValue(0, cluster.Config.Save(cluster.ConfigPath))
	requireValue(0, cluster.Start(b.Context()))
	admin := cluster.GetAdminClient()
	created := requireValue(admin.CreateClass(b.Context(), api.CreateClassRequest{Name: className}))
	tokens := make([]string, time.Duration(*reportingViewerCount)**reportingDuration/reportInterval)
	for index := range tokens {
		tokens[index] = requireValue(cluster.IssueToken(className, auth.RoleStudent, class.UserID(fmt.Sprint("student-", index)), ""))
	}
	readCPUSeconds := func() (seconds float64) {
		for _, gateway := range gateways {
			seconds += requireValue(requireValue(procfs.NewProc(cluster.GetPID(gateway.ID))).Stat()).CPUTime()
		}
		return seconds
	}
	var reports sync.WaitGroup
	var failureCount atomic.Int64
	startedAt, startSeconds, startBytes := time.Now(), readCPUSeconds(), readLoopbackBytes()
	for index, token := range tokens {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * reportInterval / time.Duration(*reportingViewerCount))))
		reports.Go(func() {
			url := fmt.Sprintf("%s%s/%s/quality?id=%d", gateways[index%2].GetURL(), api.ClassesPath, className, created.ID)
			err := sendQualityReport(b.Context(), url, token, 1<<50+uint64(gateways[index/2%2].ID))
			if err != nil && failureCount.Add(1) == 1 {
				b.Error(err)
			}
		})
	}
	reports.Wait()
	viewerSeconds := float64(len(tokens)) * reportInterval.Seconds()
	b.ReportMetric(1e6*(readCPUSeconds()-startSeconds)/viewerSeconds, "cpu-µs/viewer-second")
	b.ReportMetric(float64(readLoopbackBytes()-startBytes)/viewerSeconds, "B/viewer-second")
	b.ReportMetric(float64(len(tokens))/time.Since(startedAt).Seconds(), "reports/s")
	summary := requireValue(admin.GetQuality(b.Context(), api.QualityQuery{From: startedAt.Add(-time.Hour)}))
	if expected := 6 * int64(len(tokens)); summary.Total.RecordCount != expected {
		b.Errorf("%d records are stored after %d failed reports, expected %d", summary.Total.RecordCount, failureCount.Load(), expected)
	}
}
