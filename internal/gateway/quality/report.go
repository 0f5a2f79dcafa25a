package quality

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"
	"unicode"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// This file takes the reports of clients, which are untrusted.

const (
	// maxReportAge covers the minutes that a client keeps, and its longest wait. Older minutes are ignored.
	maxReportAge minute = 2 * api.MaxQualityMinuteCount

	// A gateway asks for one report in each reportSpacing, as long as that gives each client an interval between these two. Beyond
	// that, each client reports every maxReportInterval on average.
	reportSpacing     = 50 * time.Millisecond
	minReportInterval = 15 * time.Second
	maxReportInterval = 5 * time.Minute
	// A connection is kept for a report within maxIdleDuration. Idle connections of a large audience would fill the gateway's memory.
	maxIdleDuration = time.Minute

	// These limits exceed what any client can measure. The last allows for 100 Mbit/s.
	maxRoundTripMs           = 60_000
	maxFailedConnectionCount = 1000
	maxBytes                 = 750_000_000
	// maxUnixSeconds keeps the arithmetic on a client's clock from overflowing.
	maxUnixSeconds = 1 << 40
)

// Reporter describes the request that has brought a report.
type Reporter struct {
	Class     Class
	User      class.UserID
	Address   netip.Addr
	UserAgent string
}

// reportSchedule spreads the clients' reports over time. The zero value is empty.
type reportSchedule struct {
	// lastSlot is the latest time that a client has been given.
	lastSlot time.Time
}

// takeSlot returns the time after which a client that reports at now is to report again.
func (s *reportSchedule) takeSlot(now time.Time) time.Duration {
	interval := max(s.lastSlot.Add(reportSpacing).Sub(now), minReportInterval)
	if interval > maxReportInterval {
		// The jitter dissolves the wave of a class's start.
		return maxReportInterval*4/5 + rand.N(maxReportInterval*2/5)
	}
	s.lastSlot = now.Add(interval)
	return interval
}

func newRequestError(format string, values ...any) error {
	return httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, format, values...)
}

// validateMinute checks the element of the field "minutes" with index.
func validateMinute(index int, m *api.QualityMinute) error {
	for _, field := range []struct {
		name                   string
		value, lowest, highest int64
	}{
		{"minute", m.Minute, 0, maxUnixSeconds / 60},
		{"duration_ms", m.DurationMs, 1, 60_000},
		{"connecting_ms", m.ConnectingMs, 0, m.DurationMs},
		{"silence_ms", m.SilenceMs, 0, m.DurationMs - m.ConnectingMs},
		{"freeze_ms", m.FreezeMs, 0, m.DurationMs},
		{"loss_permille", m.LossPermille, 0, 1000},
		{"round_trip_ms", m.RoundTripMs, 0, maxRoundTripMs},
		{"layer", m.Layer, -1, wire.LayerCount - 1},
		{"bytes", m.Bytes, 0, maxBytes},
		{"failed_connection_count", m.FailedConnectionCount, 0, maxFailedConnectionCount},
	} {
		if field.value < field.lowest || field.value > field.highest {
			return newRequestError(`field "minutes[%d].%s" is %d, expected %d to %d`, index, field.name, field.value, field.lowest,
				field.highest)
		}
	}
	if len(m.Failure) > api.MaxQualityTextSize || strings.ContainsFunc(m.Failure, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return newRequestError(`field "minutes[%d].failure" has %d bytes, expected at most %d bytes of printable characters`, index,
			len(m.Failure), api.MaxQualityTextSize)
	}
	return nil
}

func validateReport(report *api.QualityReport) error {
	if len(report.Minutes) == 0 || len(report.Minutes) > api.MaxQualityMinuteCount {
		return newRequestError(`field "minutes" has %d elements, expected 1 to %d`, len(report.Minutes), api.MaxQualityMinuteCount)
	}
	if report.SentAt <= 0 || report.SentAt > maxUnixSeconds {
		return newRequestError(`field "sent_at" is %d, expected the client's time in Unix seconds`, report.SentAt)
	}
	for index := range report.Minutes {
		if err := validateMinute(index, &report.Minutes[index]); err != nil {
			return err
		}
	}
	return nil
}

// newSubmission labels the minutes of a valid report. It omits those that lie in the future, or are older than maxReportAge.
func (s *Service) newSubmission(reporter *Reporter, report *api.QualityReport, cluster *config.Cluster) *submission {
	now := s.config.GetTime()
	// Whole minutes keep a repeated minute at the same time, although the delay of each request differs.
	shift := int64(math.Round(float64(now.Unix()-report.SentAt) / 60))
	var shared labels
	shared[DimensionCarrier], shared[DimensionCity] = s.labeler.describeAddress(reporter.Address)
	shared[DimensionBrowser] = describeBrowser(reporter.UserAgent)
	submitted := &submission{Class: reporter.Class, Student: computeStudentKey(reporter.User)}
	for _, measured := range report.Minutes {
		if age := int64(getMinute(now)) - (measured.Minute + shift); age < -1 || age > int64(maxReportAge) {
			continue
		}
		added := record{minute(measured.Minute + shift), report.Session, shared, measured.QualityMeasurement}
		added.Labels[DimensionRelay] = describeNode(cluster, &measured)
		submitted.Records = append(submitted.Records, added)
	}
	return submitted
}

// describeNode returns the label of the relay of measured. Only a page that watches over WHEP receives the class without naming a node.
func describeNode(cluster *config.Cluster, measured *api.QualityMinute) string {
	switch node := cluster.GetNode(measured.Node); {
	case node != nil:
		return node.Name
	case measured.Node != 0:
		return unknownLabel
	case isUnconnected(&measured.QualityMeasurement):
		return "none"
	default:
		return "WHEP"
	}
}

// AddReport returns once report is on a disk. isConnectionIdle says that the client's next report is too far off to keep its connection.
//
// A session's number ends with the ID of the gateway that admitted it. That gateway stores the records, whichever one the client has
// reached, and so recognizes a repeated minute. While it does not answer, this gateway stores them.
func (s *Service) AddReport(
	ctx context.Context, reporter *Reporter, report *api.QualityReport,
) (receipt api.QualityReceipt, isConnectionIdle bool, err error) {
	if err := validateReport(report); err != nil {
		return receipt, false, err
	}
	cluster := s.config.GetCluster()
	addition := &request{Operation: operationAdd, Submission: s.newSubmission(reporter, report, cluster)}
	holders := []*config.Node{s.config.Self}
	owner := cluster.GetNode(link.NodeID(report.Session))
	if owner != nil && owner.Role == config.RoleGateway && owner.ID != s.config.Self.ID && !s.hasBeenSilent(owner.ID) {
		holders = slices.Insert(holders, 0, owner)
	}
	var result *reply
	for _, holder := range holders {
		if result = s.callGateway(ctx, holder, addition); result.Error == "" {
			var interval time.Duration
			s.runLocked(func() {
				interval = s.schedule.takeSlot(time.Now())
				s.stats.StoredReports++
			})
			return api.QualityReceipt{NextReportSeconds: int(interval.Seconds())}, interval > maxIdleDuration, nil
		}
	}
	s.runLocked(func() { s.stats.UnstoredReports++ })
	return receipt, true, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable, "%s %s", result.gatewayName, result.Error)
}
