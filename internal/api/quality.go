package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// QualityPath serves a QualitySummary of all classes.
	QualityPath = "/v1/quality"
	// UsagePath serves a Usage.
	UsagePath = "/v1/usage"

	// MaxQualityMinuteCount bounds QualityReport.Minutes. A client that cannot report keeps that many of its newest minutes.
	MaxQualityMinuteCount = 30
	// MaxQualityTextSize bounds QualityMinute.Failure, in bytes.
	MaxQualityTextSize = 100

	// SilentGatewayText is part of each gap that a gateway causes by not answering. Another gateway may reach that one.
	SilentGatewayText = "does not answer"
)

// QualityReport is the body of POST CLASS/quality, with which a student's client says what it has played.
type QualityReport struct {
	// Session is Identity.Session. A client without one chooses a random number.
	Session uint64 `json:"session,string"`
	// SentAt is the client's clock in Unix seconds. The gateway shifts each minute by the error of that clock.
	SentAt  int64           `json:"sent_at"`
	Minutes []QualityMinute `json:"minutes"`
}

// QualityMinute is what one session has measured in one minute. A report can repeat a minute, and the longer measurement counts.
type QualityMinute struct {
	// Minute is the client's Unix time divided by 60.
	Minute int64 `json:"minute"`
	// Node is the last relay or core that the client has played from, or 0.
	Node link.NodeID `json:"node"`
	QualityMeasurement
}

// QualityMeasurement holds the values of a minute that only the client knows.
type QualityMeasurement struct {
	// DurationMs is the measured part of the minute, which includes the three other durations.
	DurationMs int64 `json:"duration_ms"`
	// ConnectingMs is the time before the session first received the class. SilenceMs is the later time without a connection or
	// without the teacher's audio, and FreezeMs the time for which the teacher's picture stood still.
	ConnectingMs int64 `json:"connecting_ms"`
	SilenceMs    int64 `json:"silence_ms"`
	FreezeMs     int64 `json:"freeze_ms"`
	// LossPermille and RoundTripMs are means over the time with a connection.
	LossPermille int64 `json:"loss_permille"`
	RoundTripMs  int64 `json:"round_trip_ms"`
	// Layer is the layer of the teacher's video that was shown longest, or -1 if the client mostly showed none.
	Layer int64 `json:"layer"`
	// Bytes counts the traffic in both directions.
	Bytes                 int64 `json:"bytes"`
	FailedConnectionCount int64 `json:"failed_connection_count"`
	// Failure describes the last of those failures. It is the client's own text.
	Failure string `json:"failure,omitempty"`
}

// QualityReceipt says that a gateway has stored a QualityReport.
type QualityReceipt struct {
	// NextReportSeconds is the time after which the client sends its next report. It grows with the gateway's audience.
	NextReportSeconds int `json:"next_report_seconds"`
}

// QualityRecord is one minute of one session of a student.
type QualityRecord struct {
	Time    time.Time `json:"time"`
	Class   class.ID  `json:"class_id"`
	Session uint64    `json:"session,string"`
	Carrier string    `json:"carrier"`
	City    string    `json:"city"`
	Browser string    `json:"browser"`
	Relay   string    `json:"relay"`
	IsPoor  bool      `json:"is_poor"`
	QualityMeasurement
}

// StudentQuality is the reply to GET CLASS/people/USER/quality.
type StudentQuality struct {
	// Diagnosis describes the requested minute, or else all of Records.
	Diagnosis string          `json:"diagnosis"`
	Records   []QualityRecord `json:"records"`
	// Gaps describes each reason why records may be missing.
	Gaps []string `json:"gaps"`
}

// QualityTotals sums a set of records.
type QualityTotals struct {
	// RecordCount counts the minutes of all sessions, PoorCount the poor ones, and UnconnectedCount those without any connection.
	RecordCount      int64 `json:"record_count"`
	PoorCount        int64 `json:"poor_count"`
	UnconnectedCount int64 `json:"unconnected_count"`
	DurationMs       int64 `json:"duration_ms"`
	SilenceMs        int64 `json:"silence_ms"`
	FreezeMs         int64 `json:"freeze_ms"`
	// LossPermille and RoundTripMs are means over the time with a connection.
	LossPermille          int64 `json:"loss_permille"`
	RoundTripMs           int64 `json:"round_trip_ms"`
	Bytes                 int64 `json:"bytes"`
	FailedConnectionCount int64 `json:"failed_connection_count"`
	// LayerCounts counts the records without video, and then those of each layer from the lowest.
	LayerCounts [wire.LayerCount + 1]int64 `json:"layer_counts"`
}

// QualityPoint sums the records of the QualitySummary.StepMinutes that start at Time.
type QualityPoint struct {
	Time time.Time `json:"time"`
	QualityTotals
}

// QualityGroup sums the records that have one carrier, city, browser or relay.
type QualityGroup struct {
	Name string `json:"name"`
	// PeakSessionCount is the highest number of records in one minute.
	PeakSessionCount int64 `json:"peak_session_count"`
	// IsOutlier says that the group has a much higher share of poor minutes than all other records together.
	IsOutlier bool `json:"is_outlier"`
	QualityTotals
	// Series omits the steps without a record.
	Series []QualityPoint `json:"series"`
}

// QualitySummary is the reply to GET CLASS/quality and GET /v1/quality.
type QualitySummary struct {
	By          string       `json:"by"`
	StepMinutes int64        `json:"step_minutes"`
	Total       QualityGroup `json:"total"`
	// Groups starts with the group that has the most poor minutes beyond the share of Total. GroupCount also counts the omitted ones.
	Groups     []QualityGroup `json:"groups"`
	GroupCount int            `json:"group_count"`
	// Gaps describes each reason why records may be missing.
	Gaps []string `json:"gaps"`
}

// QualityQuery selects the records of a QualitySummary. Every field is optional.
type QualityQuery struct {
	// ClassName and ID select one class. Without a name, the summary covers all classes.
	ClassName string
	ID        class.ID
	// By is "carrier", "city", "browser" or "relay".
	By          string
	From, Until time.Time
	// Limit bounds QualitySummary.Groups.
	Limit int
}

// UsageTotals is what the cluster has spent on the people of some classes.
type UsageTotals struct {
	// SentBytes and ViewerMinutes are those of the cores and relays.
	SentBytes     uint64  `json:"sent_bytes"`
	ViewerMinutes float64 `json:"viewer_minutes"`
	// ReplayBytes counts the recordings' files that gateways have served. ReplayMinutes is what the students' players have reported.
	ReplayBytes   uint64  `json:"replay_bytes"`
	ReplayMinutes float64 `json:"replay_minutes"`
}

// UsageRow is one class's part of a Usage.
type UsageRow struct {
	ClassReference
	Course string `json:"course,omitempty"`
	UsageTotals
}

// Usage is the reply to GET /v1/usage.
type Usage struct {
	// From and Until are the requested times, each rounded up to a quarter of an hour.
	From    time.Time   `json:"from"`
	Until   time.Time   `json:"until"`
	Total   UsageTotals `json:"total"`
	Classes []UsageRow  `json:"classes"`
	// Gaps describes each reason why usage may be missing.
	Gaps []string `json:"gaps"`
}

// encodeSetParameters returns a query with those of parameters that do not have their type's zero value.
func encodeSetParameters(parameters map[string]any) string {
	query := url.Values{}
	for name, value := range parameters {
		if instant, isTime := value.(time.Time); isTime {
			if !instant.IsZero() {
				query.Set(name, instant.Format(time.RFC3339))
			}
		} else if value != "" && value != 0 && value != class.ID(0) {
			query.Set(name, fmt.Sprint(value))
		}
	}
	return "?" + query.Encode()
}

// ReportQuality needs a student's token or session token as c.AdminToken.
func (c *Client) ReportQuality(ctx context.Context, name string, id class.ID, report QualityReport) (receipt QualityReceipt, err error) {
	err = c.sendRequest(ctx, http.MethodPost, fmt.Sprintf("%s/%s/quality?id=%d", ClassesPath, escapeSegment(name), id), report, &receipt)
	return receipt, err
}

// GetQuality groups the records that query selects.
func (c *Client) GetQuality(ctx context.Context, query QualityQuery) (summary QualitySummary, err error) {
	path := QualityPath
	if query.ClassName != "" {
		path = ClassesPath + "/" + escapeSegment(query.ClassName) + "/quality"
	}
	path += encodeSetParameters(map[string]any{
		"id": query.ID, "by": query.By, "from": query.From, "until": query.Until, "limit": query.Limit,
	})
	err = c.sendRequest(ctx, http.MethodGet, path, nil, &summary)
	return summary, err
}

// GetStudentQuality returns the records of user around the time at, in any class with name. Without at, it returns all records of the
// newest class with name. An id other than 0 selects that class in either case.
func (c *Client) GetStudentQuality(
	ctx context.Context, name string, id class.ID, user class.UserID, at time.Time,
) (quality StudentQuality, err error) {
	path := fmt.Sprintf("%s/%s/people/%s/quality", ClassesPath, escapeSegment(name), escapeSegment(string(user)))
	err = c.sendRequest(ctx, http.MethodGet, path+encodeSetParameters(map[string]any{"id": id, "at": at}), nil, &quality)
	return quality, err
}

// GetUsage returns the usage of every class between two times. A zero until stands for the present.
func (c *Client) GetUsage(ctx context.Context, from, until time.Time) (usage Usage, err error) {
	err = c.sendRequest(ctx, http.MethodGet, UsagePath+encodeSetParameters(map[string]any{"from": from, "until": until}), nil, &usage)
	return usage, err
}
