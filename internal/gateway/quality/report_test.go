package quality

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"zuhra.academy/classroom/internal/api"
)

func TestReportBeyondALimitIsRefusedWithItsField(t *testing.T) {
	for field, text := range map[string]string{
		"duration_ms": "60001", "connecting_ms": "60001", "silence_ms": "59001", "freeze_ms": "-1", "loss_permille": "1001",
		"round_trip_ms": "60001", "layer": "3", "bytes": "750000001", "failed_connection_count": "1001", "minute": "-1",
		"failure": `"\u001b[2J"`,
	} {
		var report api.QualityReport
		body := fmt.Sprintf(`{"sent_at": 1, "minutes": [{"duration_ms": 60000, "connecting_ms": 1000, %q: %s}]}`, field, text)
		requireValue(0, json.Unmarshal([]byte(body), &report))
		if err := validateReport(&report); err == nil || !strings.Contains(err.Error(), "minutes[0]."+field) {
			t.Errorf("%s of %s has the error %v", field, text, err)
		}
	}
	valid := api.QualityMinute{QualityMeasurement: api.QualityMeasurement{DurationMs: 1}}
	long := valid
	long.Failure = strings.Repeat("a", api.MaxQualityTextSize+1)
	for expected, report := range map[string]api.QualityReport{
		"has 31 elements": {SentAt: 1, Minutes: make([]api.QualityMinute, 31)}, "has 0 elements": {SentAt: 1},
		"sent_at": {Minutes: []api.QualityMinute{valid}}, "has 101 bytes": {SentAt: 1, Minutes: []api.QualityMinute{long}},
	} {
		if err := validateReport(&report); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestMinutesFollowTheGatewaysClock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.setTime(eveningStart.Add(90 * time.Minute))
	report := f.newReport(api.QualityMeasurement{})
	// The client's clock is a year behind, and the request has taken 3 s.
	const yearSeconds = 365 * 24 * 3600
	present := report.Minutes[0]
	report.SentAt, report.Minutes = report.SentAt-yearSeconds-3, nil
	for _, age := range []int64{61, 60, 0, -2} {
		report.Minutes = append(report.Minutes, present)
		report.Minutes[len(report.Minutes)-1].Minute -= yearSeconds/60 + age
	}
	f.requireReport(1, newReporter(1, "u1", "10.1.0.1"), report)
	var actual string
	for _, r := range f.readStudent(1, 1, "u1").Records {
		actual += r.Time.Format("15:04 ")
	}
	if actual != "22:30 23:30 " {
		t.Errorf("the records have the times %q, expected those of an hour ago and of the present", actual)
	}
}

func TestOneStudentCannotAddRecordsOrGroupsWithoutBound(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	var reports sync.WaitGroup
	for session := range uint64(50) {
		report := f.newReport(api.QualityMeasurement{})
		report.Session = session << 16
		reports.Go(func() { f.requireReport(1, newReporter(1, "u1", "10.1.0.1"), report) })
	}
	reports.Wait()
	if count := f.summarize(1).Total.RecordCount; count != maxSessionCount {
		t.Errorf("one student has %d records in a minute, expected %d", count, maxSessionCount)
	}
	// Each record is replaced by a longer one after a restart, and must leave the group that it was added to.
	for _, durationMs := range []int64{1, 2} {
		var submissions []*submission
		for index := range maxLabelCount + 10 {
			added := record{Minute: getMinute(eveningStart), QualityMeasurement: api.QualityMeasurement{DurationMs: durationMs}}
			added.Labels[DimensionCarrier] = fmt.Sprint(index)
			submissions = append(submissions, &submission{newClass(2), studentKey{byte(index), byte(index >> 8)}, []record{added}})
		}
		requireValue(0, f.getStore(1).addRecords(0, submissions))
		f.stopGateway(1)
		f.startGateway(1)
	}
	summary := f.getService(1).Summarize(t.Context(), &Query{Class: 2, From: eveningStart, Until: eveningStart.Add(time.Hour), Limit: 1})
	if first := summary.Groups[0]; summary.GroupCount != maxLabelCount+1 || first.Name != overflowLabel || first.DurationMs != 20 {
		t.Errorf("%d groups start with %+v, expected %d with ten records in %q", summary.GroupCount, first, maxLabelCount+1, overflowLabel)
	}
}

func TestScheduleBoundsTheRateOfReports(t *testing.T) {
	for _, test := range []struct {
		clientCount      int
		expectedInterval time.Duration
	}{{10, minReportInterval}, {2000, 100 * time.Second}, {130_000, maxReportInterval}} {
		// Every client sends its first report in the same minute. due counts the clients by the second of their next one.
		var schedule reportSchedule
		due, busiestCount, lateCount := map[int]int{}, 0, 0
		for client := range test.clientCount {
			due[client%60]++
		}
		const secondCount, lateSecondCount = 7200, 3000
		for second := range secondCount {
			for range due[second] {
				due[second+int(schedule.takeSlot(eveningStart.Add(time.Duration(second)*time.Second)).Seconds())]++
			}
			if second >= secondCount-lateSecondCount {
				busiestCount, lateCount = max(busiestCount, due[second]), lateCount+due[second]
			}
		}
		interval := time.Duration(test.clientCount*lateSecondCount) * time.Second / time.Duration(lateCount)
		if (interval-test.expectedInterval).Abs() > test.expectedInterval/10 || busiestCount > 20+3*lateCount/lateSecondCount/2 {
			t.Errorf("%d clients report every %v and up to %d in a second, expected every %v and evenly", test.clientCount, interval,
				busiestCount, test.expectedInterval)
		}
	}
}

func writeDatabase(t testing.TB, path string, entries map[string]mmdbtype.Map) {
	tree := requireValue(mmdbwriter.New(mmdbwriter.Options{DatabaseType: "test", IncludeReservedNetworks: true}))
	for prefix, entry := range entries {
		_, network, _ := net.ParseCIDR(prefix)
		requireValue(0, tree.Insert(network, entry))
	}
	file := requireValue(os.Create(path))
	requireValue(tree.WriteTo(file))
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
}

func newPlace(name string) mmdbtype.Map {
	return mmdbtype.Map{"names": mmdbtype.Map{"en": mmdbtype.String(name)}}
}

func TestAddressesGetNamesFromTheDatabasesOrElsePrefixes(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "asn.mmdb"), filepath.Join(t.TempDir(), "city.mmdb")}
	writeDatabase(t, paths[0], map[string]mmdbtype.Map{
		"10.1.0.0/16": {"autonomous_system_organization": mmdbtype.String("North\tTel")}, "10.3.0.0/16": {"city": mmdbtype.String("flat")},
		"2001:db8::/32": {"isp": mmdbtype.String("Six"), "autonomous_system_organization": mmdbtype.String("Owner")},
	})
	writeDatabase(t, paths[1], map[string]mmdbtype.Map{"10.1.2.0/24": {
		"city": newPlace("Pune"), "subdivisions": mmdbtype.Slice{newPlace("Maharashtra")},
		"country": mmdbtype.Map{"iso_code": mmdbtype.String("IN")},
	}})
	var l labeler
	requireLabels := func(expectedByAddress map[string]string) {
		t.Helper()
		for address, expected := range expectedByAddress {
			parsed, _ := netip.ParseAddr(address)
			if carrier, city := l.describeAddress(parsed); carrier+"|"+city != expected {
				t.Errorf("%s has the labels %q and %q, expected %q", address, carrier, city, expected)
			}
		}
	}
	requireValue(0, l.loadDatabases(paths))
	requireLabels(map[string]string{
		"10.1.2.3": "NorthTel|Pune, Maharashtra, IN", "::ffff:10.1.3.3": "NorthTel|10.1.3.0/24", "10.3.4.5": "10.3.0.0/16|10.3.4.0/24",
		"2001:db8:1:2::3": "Six|2001:db8:1::/48", "fd00:1:2:3::4": "fd00:1::/32|fd00:1:2::/48", "": "unknown|unknown",
	})
	writeDatabase(t, paths[0], map[string]mmdbtype.Map{"10.1.0.0/16": {"isp": mmdbtype.String("Renamed")}})
	requireValue(0, os.WriteFile(paths[1], []byte("an interrupted download"), 0o600))
	for _, path := range paths {
		requireValue(0, os.Chtimes(path, time.Time{}, eveningStart))
	}
	if err := l.loadDatabases(paths); err == nil || !strings.Contains(err.Error(), "city.mmdb") {
		t.Errorf("error = %v, expected one that names the damaged file", err)
	}
	requireLabels(map[string]string{"10.1.2.3": "Renamed|Pune, Maharashtra, IN"})
}

const chromeOnAndroid = "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.0.0 Mobile Safari/537.36"

func TestBrowserLabelHasNoTextOfTheHeader(t *testing.T) {
	for userAgent, expected := range map[string]string{
		chromeOnAndroid: "Chrome 120 on Android",
		"Mozilla/5.0 (iPhone; CPU iPhone OS 17_4 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/17.4 Mobile/15E148 " +
			"Safari/604.1": "Safari 17 on iOS",
		"Mozilla/5.0 (Windows NT 10.0; Win64; x64; rv:130.0) Gecko/20100101 Firefox/130.0": "Firefox 130 on Windows",
		strings.Replace(chromeOnAndroid, "120", "99999", 1):                                "Chrome on Android",
		"<script>": "unknown", "": "unknown", "Go-http-client/2.0": "Go client",
	} {
		if actual := describeBrowser(userAgent); actual != expected {
			t.Errorf("%q has the label %q, expected %q", userAgent, actual, expected)
		}
	}
}

func TestOnlyAProxysOwnElementOfXForwardedForCounts(t *testing.T) {
	request := &http.Request{RemoteAddr: "127.0.0.1:5", Header: http.Header{"X-Forwarded-For": {"10.9.9.9", "10.8.8.8, 2001:db8::1"}}}
	for isBehindProxy, expected := range map[bool]string{false: "127.0.0.1", true: "2001:db8::1"} {
		if actual := getClientAddress(request, isBehindProxy).String(); actual != expected {
			t.Errorf("with isBehindProxy %t, the address is %s, expected %s", isBehindProxy, actual, expected)
		}
	}
}

func TestStoredValuesSurviveARoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 1000 {
		var quarter quarterSums
		original := record{Labels: labels{"a", "", strings.Repeat("é", random.IntN(100))}, QualityMeasurement: drawMeasurement(random)}
		for range random.IntN(20) {
			quarter[random.IntN(len(quarter))].addRecord(new(drawMeasurement(random)), 1)
		}
		if decoded, err := decodeRecord(appendRecord(nil, &original)); err != nil || decoded != original {
			t.Fatalf("%+v is decoded as %+v with the error %v", original, decoded, err)
		}
		if decoded, err := decodeQuarter(appendQuarter(nil, &quarter)); err != nil || decoded != quarter {
			t.Fatalf("%v is decoded as %v with the error %v", quarter, decoded, err)
		}
	}
}

func FuzzStoredValue(f *testing.F) {
	f.Add(appendRecord(nil, &record{Labels: labels{"a"}}))
	f.Add(appendQuarter(nil, &quarterSums{{1, 2, 3}}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if decoded, err := decodeRecord(data); err == nil {
			new(sums).addRecord(&decoded.QualityMeasurement, 1)
		}
		_, _ = decodeQuarter(data)
	})
}

func FuzzReport(f *testing.F) {
	cluster := newFixture(f, 1)
	f.Add(requireValue(json.Marshal(cluster.newReport(api.QualityMeasurement{SilenceMs: 5}))), chromeOnAndroid)
	f.Fuzz(func(t *testing.T, body []byte, userAgent string) {
		var report api.QualityReport
		if json.Unmarshal(body, &report) != nil || validateReport(&report) != nil {
			report = *cluster.newReport(api.QualityMeasurement{})
		}
		submitted := cluster.getService(1).newSubmission(&Reporter{Class: newClass(1), UserAgent: userAgent}, &report, cluster.cluster)
		for _, r := range submitted.Records {
			new(sums).addRecord(&r.QualityMeasurement, 1)
			if label := r.Labels[DimensionBrowser]; label != cleanLabel(label) || eveningStart.Sub(r.Minute.getTime()).Abs() > time.Hour {
				t.Errorf("the record is %+v", r)
			}
		}
	})
}
