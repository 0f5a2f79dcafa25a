package quality

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// modelRecord is the longest measurement of one minute of one student, who has one session.
type modelRecord struct {
	classID class.ID
	labels  map[string]string
	api.QualityMinute
}

func drawMeasurement(random *rand.Rand) api.QualityMeasurement {
	m := api.QualityMeasurement{
		DurationMs: 1 + random.Int64N(60_000), RoundTripMs: random.Int64N(300), Layer: random.Int64N(4) - 1, Bytes: random.Int64N(1e7),
		FailedConnectionCount: random.Int64N(3),
	}
	switch random.IntN(5) {
	case 0:
		m.ConnectingMs = m.DurationMs
	case 1:
		m.SilenceMs, m.FreezeMs, m.LossPermille = random.Int64N(m.DurationMs), random.Int64N(m.DurationMs), random.Int64N(400)
	}
	return m
}

// sumRecordsDirectly restates the manual's definitions, without the sums of the store.
func sumRecordsDirectly(records []*modelRecord) (totals api.QualityTotals) {
	var connectedMs int64
	for _, r := range records {
		totals.RecordCount++
		totals.LayerCounts[r.Layer+1]++
		totals.DurationMs, totals.Bytes = totals.DurationMs+r.DurationMs, totals.Bytes+r.Bytes
		totals.SilenceMs, totals.FreezeMs = totals.SilenceMs+r.SilenceMs, totals.FreezeMs+r.FreezeMs
		totals.FailedConnectionCount += r.FailedConnectionCount
		if duration := float64(r.DurationMs); float64(r.SilenceMs) > duration/100 || float64(r.FreezeMs) > duration/20 ||
			r.LossPermille > 50 || r.ConnectingMs > 5000 {
			totals.PoorCount++
		}
		weight := r.DurationMs - r.ConnectingMs - r.SilenceMs
		if connectedMs += weight; weight == 0 {
			totals.UnconnectedCount++
		}
		totals.LossPermille, totals.RoundTripMs = totals.LossPermille+weight*r.LossPermille, totals.RoundTripMs+weight*r.RoundTripMs
	}
	totals.LossPermille /= max(connectedMs, 1)
	totals.RoundTripMs /= max(connectedMs, 1)
	return totals
}

// reportRandomly has students repeat minutes through any gateway and from several networks, across midnight.
func reportRandomly(f *fixture, random *rand.Rand) map[string]*modelRecord {
	model := map[string]*modelRecord{}
	for round := range 6 {
		f.setTime(eveningStart.Add(110*time.Minute + time.Duration(round)*7*time.Minute))
		var reports sync.WaitGroup
		for student := range 40 {
			classID, network, subnet := class.ID(1+student%2), random.IntN(4), random.IntN(3)
			report := &api.QualityReport{Session: uint64(1 + student%3), SentAt: f.getTime().Unix()}
			for _, age := range random.Perm(25)[:8] {
				relay := random.IntN(3)
				added := &modelRecord{classID, map[string]string{
					"carrier": fmt.Sprintf("10.%d.0.0/16", network), "city": fmt.Sprintf("10.%d.%d.0/24", network, subnet),
					"browser": "unknown", "relay": fmt.Sprint("relay-", relay),
				}, api.QualityMinute{Minute: report.SentAt/60 - int64(age), Node: relayID + link.NodeID(relay)}}
				added.QualityMeasurement = drawMeasurement(random)
				report.Minutes = append(report.Minutes, added.QualityMinute)
				if key := fmt.Sprint(student, "/", added.Minute); model[key] == nil || model[key].DurationMs < added.DurationMs {
					model[key] = added
				}
			}
			reporter := newReporter(classID, class.UserID(fmt.Sprint(student)), fmt.Sprintf("10.%d.%d.9", network, subnet))
			for range 2 {
				gateway := link.NodeID(1 + random.IntN(3))
				reports.Go(func() { f.requireReport(gateway, reporter, report) })
			}
		}
		reports.Wait()
		if round == 3 {
			f.stopGateway(2)
			f.startGateway(2)
		}
	}
	return model
}

func TestSummariesEqualTheSumsOfTheRecords(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t, 3), rand.New(rand.NewPCG(1, 0))
	model := reportRandomly(f, random)
	for range 200 {
		query := Query{Class: class.ID(random.IntN(3)), By: Dimension(random.IntN(4)), Limit: 100}
		query.From = eveningStart.Add(time.Duration(80+random.IntN(65)) * time.Minute)
		query.Until = query.From.Add(time.Duration(1+random.IntN(60)) * time.Minute)
		byName := map[string][]*modelRecord{}
		for _, r := range model {
			if (query.Class == 0 || query.Class == r.classID) && r.Minute >= query.From.Unix()/60 && r.Minute < query.Until.Unix()/60 {
				name := r.labels[dimensionNames[query.By]]
				byName[name], byName["all"] = append(byName[name], r), append(byName["all"], r)
			}
		}
		summary := f.getService(link.NodeID(1+random.IntN(3))).Summarize(t.Context(), &query)
		if expected := max(len(byName)-1, 0); len(summary.Groups) != expected || summary.GroupCount != expected || len(summary.Gaps) > 0 {
			t.Fatalf("query %+v has %d groups and the gaps %q, expected %d and none", query, len(summary.Groups), summary.Gaps, expected)
		}
		for _, group := range append(summary.Groups, summary.Total) {
			if expected := sumRecordsDirectly(byName[group.Name]); group.QualityTotals != expected {
				t.Fatalf("query %+v, group %s:\n%+v, expected\n%+v", query, group.Name, group.QualityTotals, expected)
			}
			for _, point := range group.Series {
				records := slices.DeleteFunc(slices.Clone(byName[group.Name]), func(r *modelRecord) bool {
					return r.Minute != point.Time.Unix()/60
				})
				if expected := sumRecordsDirectly(records); point.QualityTotals != expected {
					t.Fatalf("query %+v, group %s at %v:\n%+v, expected\n%+v", query, group.Name, point.Time, point.QualityTotals, expected)
				}
			}
		}
	}
}

func TestBadCarrierPrecedesTheLargestOneAndASingleBadLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	var reports sync.WaitGroup
	for network, counts := range []struct{ students, poor int }{{300, 30}, {1, 1}, {40, 20}, {100, 12}} {
		for student := range counts.students {
			report := f.newReport(api.QualityMeasurement{})
			if student < counts.poor {
				report.Minutes[0].SilenceMs = 3000
			}
			reporter := newReporter(1, class.UserID(fmt.Sprint(network, "/", student)), fmt.Sprintf("10.%d.0.1", network))
			reports.Go(func() { f.requireReport(1, reporter, report) })
		}
	}
	reports.Wait()
	var actual []string
	for _, group := range f.summarize(1).Groups {
		actual = append(actual, fmt.Sprint(group.Name, " ", group.PeakSessionCount, " ", group.IsOutlier))
	}
	expected := []string{"10.2.0.0/16 40 true", "10.1.0.0/16 1 false", "10.0.0.0/16 300 false", "10.3.0.0/16 100 false"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the groups are %q, expected %q", actual, expected)
	}
}

func TestRecordsOfADeadGatewayAreAMarkedGap(t *testing.T) {
	t.Parallel()
	f, reporter := newFixture(t, 2), newReporter(1, "u1", "10.1.0.1")
	requireRecords := func(expectedCount int, expectedGap string) {
		t.Helper()
		summary, student := f.summarize(2), f.readStudent(2, 1, "u1")
		for _, gaps := range [][]string{summary.Gaps, student.Gaps} {
			if actual := strings.Join(gaps, " "); actual != expectedGap {
				t.Errorf("the gaps are %q, expected %q", actual, expectedGap)
			}
		}
		if summary.Total.RecordCount != int64(expectedCount) || len(student.Records) != expectedCount {
			t.Errorf("the summary has %d records and the student %d, expected %d",
				summary.Total.RecordCount, len(student.Records), expectedCount)
		}
	}
	f.requireReport(2, reporter, f.newReport(api.QualityMeasurement{}))
	f.stopGateway(1)
	f.setTime(eveningStart.Add(time.Minute))
	f.requireReport(2, reporter, f.newReport(api.QualityMeasurement{}))
	requireRecords(1, "The records of gateway-1 cannot be read, because it does not answer.")
	f.startGateway(1)
	requireRecords(2, "gateway-1 was down between 2027-01-06T22:00:00Z and 2027-01-06T22:01:00Z, so students who left then may lack "+
		"their last minutes.")
	later := Query{From: eveningStart.Add(2 * time.Minute), Until: eveningStart.Add(time.Hour)}
	if gaps := f.getService(2).Summarize(t.Context(), &later).Gaps; len(gaps) > 0 {
		t.Errorf("a later period has the gaps %q, expected none", gaps)
	}
	f.stopGateway(1)
	requireValue(0, os.RemoveAll(f.getStorePath(1)))
	f.startGateway(1)
	requireRecords(1, "The records from before 2027-01-06T22:01:00Z may be missing at gateway-1.")
}

func TestLongPeriodHasABoundedSeries(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	submitted := &submission{Class: newClass(1)}
	for index := range 3 * minutesPerDay {
		submitted.Records = append(submitted.Records,
			record{Minute: getMinute(eveningStart) + index, QualityMeasurement: api.QualityMeasurement{DurationMs: 1}})
	}
	requireValue(0, f.getStore(1).addRecords(0, []*submission{submitted}))
	f.setTime(eveningStart.Add(72 * time.Hour))
	var count int64
	total := f.summarize(1).Total
	for _, point := range total.Series {
		count += point.RecordCount
	}
	if len(total.Series) > maxPointCount || count != int64(len(submitted.Records)) || total.PeakSessionCount != 1 {
		t.Errorf("%d points have %d records and a peak of %d, expected at most %d with %d and 1", len(total.Series), count,
			total.PeakSessionCount, maxPointCount, len(submitted.Records))
	}
}

func TestUsageIsSummedByClassAndQuarterOfAnHour(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	for quarter := range 4 {
		f.setTime(eveningStart.Add(time.Duration(quarter)*15*time.Minute + time.Minute))
		f.getService(1).AddUsage(1, Usage{Name: "physics", SentBytes: 1 << quarter, ViewerMs: 60_000})
		f.getService(2).AddUsage(1, Usage{SentBytes: 100})
		f.getService(2).AddUsage(class.ID(2+quarter), Usage{Name: "old", ReplayBytes: 7, ReplayMs: 30_000})
	}
	f.stopGateway(1)
	f.startGateway(1)
	usage := f.getService(1).GetUsage(t.Context(), eveningStart.Add(time.Second), eveningStart.Add(45*time.Minute))
	expected := "[{{physics 1}  {206 2 0 0}} {{old 3}  {0 0 7 0.5}} {{old 4}  {0 0 7 0.5}}] {206 2 14 1} 22:15 22:45 []"
	if actual := fmt.Sprint(usage.Classes, " ", usage.Total, " ", usage.From.Format("15:04 "), usage.Until.Format("15:04 "),
		usage.Gaps); actual != expected {
		t.Errorf("the usage is\n%s, expected\n%s", actual, expected)
	}
}
