package quality

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

var (
	eveningViewerCount  = flag.Int("evening-viewers", 400_000, "the audience of BenchmarkEvening")
	eveningMinuteCount  = flag.Int("evening-minutes", 180, "the duration of BenchmarkEvening")
	eveningGatewayCount = flag.Int("evening-gateways", 3, "the gateways of BenchmarkEvening")
	eveningCityCount    = flag.Uint64("evening-cities", 5000, "the cities of BenchmarkEvening; without a database, a tenth of the audience")
	eveningSeed         = flag.Uint64("evening-seed", 1, "the seed of BenchmarkEvening")
)

const (
	badCarrier     = "carrier-7"
	reportedPeriod = 5
)

// eveningViewer is one student of BenchmarkEvening.
type eveningViewer struct {
	class   Class
	student studentKey
	labels  labels
}

// drawViewers puts five eighths of the viewers in one class, and the others in 39. Every dimension has a few large groups and many small.
func drawViewers(random *rand.Rand, firstIndex, count int) (viewers []eveningViewer) {
	newDraw := func(prefix string, count uint64) func() string {
		distribution := rand.NewZipf(random, 1.1, 2, count-1)
		return func() string { return fmt.Sprint(prefix, distribution.Uint64()) }
	}
	drawCarrier, drawBrowser := newDraw("carrier-", 2000), newDraw("Chrome ", 300)
	drawCity := newDraw("A City, Its State, IN ", *eveningCityCount)
	for index := range count {
		id := class.ID(1)
		if random.IntN(8) >= 5 {
			id = class.ID(2 + random.IntN(39))
		}
		viewers = append(viewers, eveningViewer{newClass(id), computeStudentKey(class.UserID(fmt.Sprint(firstIndex + index))),
			labels{drawCarrier(), drawCity(), drawBrowser(), fmt.Sprint("relay-", random.IntN(228))}})
	}
	return viewers
}

// reportEvening stores the reports of viewers in batches of the size that gatherDuration gives. Like a page's, each report completes the
// minute that the previous one has begun.
func reportEvening(st *store, random *rand.Rand, viewers []eveningViewer) {
	batchLength := max(len(viewers)/int(reportedPeriod*time.Minute/gatherDuration), 1)
	for first := 0; first < *eveningMinuteCount; first += reportedPeriod {
		for batch := range slices.Chunk(viewers, batchLength) {
			var submissions []*submission
			for _, viewer := range batch {
				submitted := &submission{Class: viewer.class, Student: viewer.student}
				for offset := first; offset <= first+reportedPeriod && offset < *eveningMinuteCount; offset++ {
					m := api.QualityMeasurement{DurationMs: 60_000, RoundTripMs: 20 + random.Int64N(100), Bytes: random.Int64N(1e7)}
					if offset == first+reportedPeriod {
						m.DurationMs = 1 + random.Int64N(59_999)
					}
					if random.IntN(20) == 0 || viewer.labels[DimensionCarrier] == badCarrier && random.IntN(3) == 0 {
						m.SilenceMs, m.LossPermille = random.Int64N(m.DurationMs), random.Int64N(400)
					}
					submitted.Records = append(submitted.Records,
						record{getMinute(eveningStart) + minute(offset), 1 << 50, viewer.labels, m})
				}
				submissions = append(submissions, submitted)
			}
			requireValue(0, st.addRecords(getMinute(eveningStart)+minute(first), submissions))
		}
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	requireValue(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkEvening stores an evening's records in gateways that share this process, and then checks and times each kind of query.
func BenchmarkEvening(b *testing.B) {
	f, startCPUTime := newFixture(b, *eveningGatewayCount), readCPUTime()
	var gateways sync.WaitGroup
	viewerCount := *eveningViewerCount / *eveningGatewayCount
	for index := range *eveningGatewayCount {
		gateways.Go(func() {
			random := rand.New(rand.NewPCG(*eveningSeed, uint64(index)))
			reportEvening(f.getStore(link.NodeID(index+1)), random, drawViewers(random, index*viewerCount, viewerCount))
		})
	}
	gateways.Wait()
	recordCount := int64(viewerCount * *eveningGatewayCount * *eveningMinuteCount)
	var diskSize uint64
	for index := range *eveningGatewayCount {
		diskSize += f.getStore(link.NodeID(index + 1)).database.Metrics().DiskSpaceUsage()
	}
	b.ReportMetric(float64((readCPUTime()-startCPUTime).Microseconds())/float64(recordCount), "cpu-µs/record")
	b.ReportMetric(float64(diskSize)/float64(recordCount), "disk-B/record")

	// Neither end of the period is that of a quarter of an hour.
	query := Query{From: eveningStart.Add(time.Minute), Limit: 20}
	query.Until = eveningStart.Add(time.Duration(*eveningMinuteCount-1) * time.Minute)
	for by, name := range dimensionNames {
		query.By = Dimension(by)
		startedAt := time.Now()
		summary := f.getService(1).Summarize(b.Context(), &query)
		b.ReportMetric(time.Since(startedAt).Seconds(), "s/"+name)
		expected := recordCount - 2*recordCount/int64(*eveningMinuteCount)
		if summary.Total.RecordCount != expected || len(summary.Gaps) > 0 {
			b.Errorf("by %s: %d records with the gaps %q, expected %d", name, summary.Total.RecordCount, summary.Gaps, expected)
		}
		if first := summary.Groups[0]; query.By == DimensionCarrier && (first.Name != badCarrier || !first.IsOutlier) {
			b.Errorf("the first carrier is %s, expected the outlier %s", first.Name, badCarrier)
		}
	}
	f.setTime(query.Until)
	startedAt := time.Now()
	if count := len(f.readStudent(1, 0, "12").Records); count != *eveningMinuteCount {
		b.Errorf("a student has %d records, expected %d", count, *eveningMinuteCount)
	}
	b.ReportMetric(time.Since(startedAt).Seconds(), "s/student")
	f.eraseStudent("12", f.getService(1).FindClasses(b.Context(), "12", "")[0].ID)
	startedAt = time.Now()
	unconfirmed := f.getService(1).ConfirmRemovals(b.Context())
	if len(unconfirmed)+len(f.getService(1).FindClasses(b.Context(), "12", "")) > 0 {
		b.Errorf("the erasure is incomplete: %q", unconfirmed)
	}
	b.ReportMetric(time.Since(startedAt).Seconds(), "s/erasure")
}
